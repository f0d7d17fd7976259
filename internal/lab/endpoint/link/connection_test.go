package link

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFraming(t *testing.T) {
	messages := []string{"SIP/2.0 200 OK\r\nl: 4\r\n\r\n\r\n\r\n", "", "BYE sip:a SIP/2.0\r\ncontent-length : 0\r\n\r\n"}
	reader := bufio.NewReader(iotest.OneByteReader(strings.NewReader(messages[0] + "\r\n" + messages[2])))
	for _, want := range messages {
		if got, err := readMessage(reader); err != nil || string(got) != want {
			t.Fatalf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestLongMessageBreaksConnection(t *testing.T) {
	_, err := readMessage(bufio.NewReader(strings.NewReader("BYE sip:a SIP/2.0\r\nContent-Length: 60000\r\n\r\n")))
	if !errors.Is(err, errTooLong) {
		t.Errorf("got %v", err)
	}
}

// A server that answers no handshake must not keep a phone from another server.
func TestWaitingHandshakeHoldsNoTurn(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
	config.RootCAs.AddCert(server.Certificate())
	one := &turns{taken: make(chan struct{}, 1)}

	phone, silent := net.Pipe()
	stuck := make(chan error)
	go func() {
		_, err := one.handshake(t.Context(), phone, config)
		stuck <- err
	}()
	if _, err := silent.Read(make([]byte, 1<<16)); err != nil {
		t.Fatal(err)
	}
	tcp, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	if _, err := one.handshake(t.Context(), tcp, config); err != nil {
		t.Error(err)
	}
	_ = silent.Close()
	if err := <-stuck; !errors.Is(err, io.EOF) || len(one.taken) != 0 {
		t.Errorf("the first handshake ended with %v, and %d turns are taken", err, len(one.taken))
	}
}
