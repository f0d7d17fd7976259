package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/sip/siptest"
)

// duplex reads from one buffer and writes to another.
type duplex struct {
	io.Reader
	io.Writer
}

// shake returns our server and a crypto/tls client after their handshake, and the bytes on their way to each.
func shake(t *testing.T, server *tls.Config, suite uint16) (ours *Conn, theirs *tls.Conn, toOurs, toTheirs *bytes.Buffer) {
	client := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
	if suite != 0 {
		client.MaxVersion, client.CipherSuites = tls.VersionTLS12, []uint16{suite}
	}
	near, far := net.Pipe()
	farEnd, done := &buffered{far, far}, make(chan error)
	theirs = tls.Client(farEnd, client)
	go func() { done <- theirs.Handshake() }()
	conn, err := Server(near, server)
	nettest.Must(t, err)
	nettest.Must(t, <-done)
	ours, toOurs, toTheirs = conn, &bytes.Buffer{}, &bytes.Buffer{}
	ours.Conn, farEnd.ReadWriter = buffered{near, duplex{toOurs, toTheirs}}, duplex{toTheirs, toOurs}
	return ours, theirs, toOurs, toTheirs
}

// play returns the records that a script of three bytes a step makes, sound and unsound.
func play(t *testing.T, c *Conn, script []byte) (stream []byte) {
	last := 0
	for step := range slices.Chunk(script[:len(script)/3*3], 3) {
		a, b, start := step[1], step[2], len(stream)
		switch step[0] % 9 {
		case 0:
			records, err := c.Seal(bytes.Repeat([]byte{a}, int(a)<<8|int(b)))
			nettest.Must(t, err)
			stream = append(stream, records...)
		case 1: // Around the limit on size.
			stream = c.seal(stream, typeData, bytes.Repeat([]byte{a | 1}, maxContent-2+int(b%5)))
		case 2: // Under TLS 1.3 the zeros are padding.
			stream = c.seal(stream, 0, slices.Concat([]byte{b, typeData}, make([]byte, a)))
		case 3:
			for part := range slices.Chunk([]byte{keyUpdate, 0, 0, 1, a % 3}, 1+int(b%5)) {
				stream = c.seal(stream, typeHandshake, part)
			}
			if c.version == tls.VersionTLS13 {
				nettest.Must(t, c.out.update())
			}
		case 4:
			stream = c.seal(stream, typeAlert, []byte{a % 3, b})
		case 5:
			stream = c.seal(stream, 20+a%5, nil)
		case 6:
			if len(stream) > last {
				stream[last+int(a)%(len(stream)-last)] ^= b
			}
		case 7:
			stream = append(stream, stream[last:]...)
		case 8:
			c = moved(t, c)
		}
		if len(stream) > start {
			last = start
		}
	}
	return stream
}

// receiveAll moves the connection after every step.
func receiveAll(t *testing.T, c *Conn) (text []byte) {
	for err := error(nil); err == nil; c = moved(t, c) {
		text, err = c.Receive(text)
	}
	return text
}

// FuzzAgainstCryptoTLS gives both the same records under the same keys, and they must read the same text.
func FuzzAgainstCryptoTLS(f *testing.F) {
	certFile, keyFile := filepath.Join(f.TempDir(), "cert"), filepath.Join(f.TempDir(), "key")
	siptest.WriteCertificate(f, certFile, keyFile, "server.test")
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	nettest.Must(f, err)
	server := &tls.Config{Certificates: []tls.Certificate{certificate}}
	suites := []uint16{
		0, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
		tls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA,
	}
	for suite := range byte(len(suites)) {
		for op := range byte(9) {
			f.Add(suite, []byte{0, 0, 9, op, 1, 90, 0, 70, 1})
		}
		f.Add(suite, []byte{5, 2, 0, 0, 0, 9})
	}
	f.Fuzz(func(t *testing.T, suite byte, script []byte) {
		ours, theirs, toOurs, toTheirs := shake(t, server, suites[int(suite)%len(suites)])
		// A longer script could pass the 16 records without text after which crypto/tls gives up.
		script = script[:min(len(script), 3*15)]
		twin, err := Resume(nil, State{Version: ours.version, Suite: ours.suite, In: ours.Output(), Out: ours.Input().In})
		nettest.Must(t, err)

		_, err = theirs.Write(script)
		nettest.Must(t, err)
		if got := receiveAll(t, moved(t, ours)); !bytes.Equal(got, script) {
			t.Fatalf("crypto/tls wrote %x, and we read %x", script, got)
		}
		toOurs.Reset()

		stream := play(t, ours, script)
		toTheirs.Write(stream)
		want, _ := io.ReadAll(theirs)
		twin.Conn = buffered{ReadWriter: bytes.NewBuffer(stream)}
		if got := receiveAll(t, twin); !bytes.Equal(got, want) {
			t.Fatalf("we read %d bytes, and crypto/tls %d", len(got), len(want))
		}
	})
}
