package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/sip/siptest"
)

const patience = 30 * time.Second

// serverConfig has a certificate of each kind.
func serverConfig(t *testing.T) *tls.Config {
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	siptest.WriteCertificate(t, certFile, keyFile, "server.test")
	elliptic, err := tls.LoadX509KeyPair(certFile, keyFile)
	nettest.Must(t, err)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	nettest.Must(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	nettest.Must(t, err)
	return &tls.Config{Certificates: []tls.Certificate{elliptic, {Certificate: [][]byte{certificate}, PrivateKey: key}}}
}

func listen(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	nettest.Must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	nettest.Must(t, listener.SetDeadline(time.Now().Add(patience)))
	return listener
}

func bounded(t *testing.T, conn net.Conn, err error) net.Conn {
	nettest.Must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	nettest.Must(t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

func pair(t *testing.T) (near, far net.Conn) {
	listener := listen(t)
	conn, err := net.Dial("tcp4", listener.Addr().String())
	far = bounded(t, conn, err)
	conn, err = listener.Accept()
	return bounded(t, conn, err), far
}

// moved passes a connection through its stored form.
func moved(t *testing.T, conn net.Conn) *Conn {
	c := conn.(*Conn)
	state := c.Input()
	state.Out = c.Output()
	state, err := codec.Decode[State](codec.Encode(state))
	nettest.Must(t, err)
	c, err = Resume(c.Conn, state)
	nettest.Must(t, err)
	return c
}

// against returns our side of a connection whose other side is crypto/tls and echoes. Suite 0 is TLS 1.3.
func against(t *testing.T, server *tls.Config, suite uint16, asClient bool) net.Conn {
	client := &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	if suite != 0 {
		client.MaxVersion, client.CipherSuites = tls.VersionTLS12, []uint16{suite}
	}
	near, far := pair(t)
	ours, config, peer := Server, server, tls.Client(far, client)
	if asClient {
		ours, config, peer = Client, client, tls.Server(far, server)
	}
	go func() { _, _ = io.Copy(peer, peer) }()
	conn, err := ours(near, config)
	nettest.Must(t, err)
	return conn
}

func TestEverySuiteMovesBetweenAnyTwoReads(t *testing.T) {
	server := serverConfig(t)
	tried := []uint16{0}
	for _, suite := range tls.CipherSuites() {
		if slices.Contains(suite.SupportedVersions, tls.VersionTLS12) {
			tried = append(tried, suite.ID)
		}
	}
	for _, suite := range tried {
		for _, asClient := range []bool{false, true} {
			conn := against(t, server, suite, asClient)
			for _, size := range []int{1, 700, 2*maxContent + 1} {
				sent, got := make([]byte, size), make([]byte, size)
				_, _ = rand.Read(sent)
				_, err := conn.Write(sent)
				nettest.Must(t, err)
				for part := range slices.Chunk(got, 5000) {
					conn = moved(t, conn)
					_, err = io.ReadFull(conn, part)
					nettest.Must(t, err)
				}
				if !bytes.Equal(got, sent) {
					t.Fatalf("%s, as client %t: %d bytes came back changed", tls.CipherSuiteName(suite), asClient, size)
				}
			}
		}
	}
}

func TestKeysAreChangedBeforeTheirLimit(t *testing.T) {
	a, b, wire := twins(tls.VersionTLS13, tls.TLS_AES_128_GCM_SHA256)
	a.out.Sequence, b.in.Sequence = rekeyAfter, rekeyAfter
	_, err := a.Write([]byte("x"))
	nettest.Must(t, err)
	if got, _ := io.ReadAll(b); string(got) != "x" || a.out.Sequence != 1 || wire.Len() > 0 {
		t.Errorf("%q, and record %d is next", got, a.out.Sequence)
	}
}

// TestOpenSSL covers what crypto/tls never does as a peer: other TLS 1.3 ciphers, padding, and asking for new keys.
func TestOpenSSL(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		nettest.Lacks(t, "openssl is not installed")
	}
	server := serverConfig(t)
	for _, suite := range []string{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"} {
		listener := listen(t)
		client := exec.CommandContext(t.Context(), "openssl", "s_client", "-connect", listener.Addr().String(), "-ciphersuites", suite, "-record_padding", "512", "-brief")
		keyboard, err := client.StdinPipe()
		nettest.Must(t, err)
		screen, err := client.StdoutPipe()
		nettest.Must(t, err)
		client.Stderr = client.Stdout
		nettest.Must(t, client.Start())
		t.Cleanup(func() { _ = client.Wait() })
		accepted, err := listener.Accept()
		conn, err := Server(bounded(t, accepted, err), server)
		nettest.Must(t, err)
		lines := bufio.NewScanner(screen)
		awaitLine := func(want string) {
			for lines.Scan() {
				if strings.Contains(lines.Text(), want) {
					return
				}
			}
			t.Fatalf("%s: openssl never printed %q", suite, want)
		}
		for round := range 3 {
			_, _ = io.WriteString(keyboard, "K\n")
			awaitLine("KEYUPDATE")
			line := fmt.Sprintf("line %d\n", round)
			_, _ = io.WriteString(keyboard, line)
			got := make([]byte, len(line))
			_, err = io.ReadFull(conn, got)
			nettest.Must(t, err)
			conn = moved(t, conn)
			_, err = conn.Write(got)
			nettest.Must(t, err)
			if awaitLine(strings.TrimSpace(line)); conn.out.Sequence != 1 {
				t.Errorf("%s: our keys were not changed", suite)
			}
		}
	}
}

// buffered is a byte stream in memory.
type buffered struct {
	net.Conn
	io.ReadWriter
}

func (b buffered) Read(p []byte) (int, error)  { return b.ReadWriter.Read(p) }
func (b buffered) Write(p []byte) (int, error) { return b.ReadWriter.Write(p) }

// twins returns a sender, its receiver and the bytes between them.
func twins(version, suite uint16) (a, b *Conn, wire *bytes.Buffer) {
	keys := Keys{Secret: make([]byte, 32)}
	if version == tls.VersionTLS12 {
		keys = Keys{Key: make([]byte, 16), IV: make([]byte, 4), MAC: make([]byte, macSize)}
	}
	wire = &bytes.Buffer{}
	state := State{Version: version, Suite: suite, In: keys, Out: keys}
	a, _ = Resume(buffered{ReadWriter: wire}, state)
	b, _ = Resume(buffered{ReadWriter: wire}, state)
	return a, b, wire
}

// oneOfEach has a suite of each kind, with its version.
var oneOfEach = map[uint16]uint16{
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256: tls.VersionTLS12, tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA: tls.VersionTLS12, tls.TLS_AES_128_GCM_SHA256: tls.VersionTLS13,
}

func TestAChangedOrRepeatedRecordIsRefused(t *testing.T) {
	for suite, version := range oneOfEach {
		a, _, wire := twins(version, suite)
		_, _ = a.Write([]byte("once"))
		record := wire.Bytes()
		for bit := range 8 * len(record) {
			_, b, wire := twins(version, suite)
			wire.Write(record)
			wire.Bytes()[bit/8] ^= 1 << (bit % 8)
			if got, _ := io.ReadAll(b); len(got) > 0 {
				t.Errorf("%x: with bit %d changed it read %q", version, bit, got)
			}
		}
		_, b, wire := twins(version, suite)
		wire.Write(slices.Concat(record, record))
		if got, err := io.ReadAll(b); string(got) != "once" || !errors.Is(err, errBadRecord) {
			t.Errorf("%x: a repeated record gave %q, %v", version, got, err)
		}
	}
}

func TestCBCTakesPaddingOfAnyLengthButOnlyIfItIsSound(t *testing.T) {
	a, _, _ := twins(tls.VersionTLS12, tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA)
	c, additional := a.out.cbc, func(size int) []byte { return make([]byte, 13+size%2) }
	for padding := range maxPadding + 1 {
		content := make([]byte, 2*aes.BlockSize-(macSize+padding+1)%aes.BlockSize)
		for wrong := -1; wrong < padding; wrong++ {
			text := slices.Concat(content, c.sign(additional(len(content)), content), bytes.Repeat([]byte{byte(padding)}, padding+1))
			if wrong >= 0 {
				text[len(content)+macSize+wrong]++
			}
			iv := make([]byte, aes.BlockSize)
			cipher.NewCBCEncrypter(c.block, iv).CryptBlocks(text, text)
			if got, err := c.open(slices.Concat(iv, text), additional); (err == nil) != (wrong < 0) || err == nil && !bytes.Equal(got, content) {
				t.Fatalf("%d bytes of padding, of which number %d is wrong: %x, %v", padding, wrong, got, err)
			}
		}
	}
}

func TestARecordMayBeHalfReadWhenItMoves(t *testing.T) {
	a, b, wire := twins(tls.VersionTLS13, tls.TLS_AES_128_GCM_SHA256)
	_, _ = a.Write([]byte("whole"))
	rest := bytes.Clone(wire.Bytes()[9:])
	wire.Truncate(9)
	if n, err := b.Read(make([]byte, 5)); n > 0 || err == nil {
		t.Fatal(n, err)
	}
	wire.Write(rest)
	nettest.Must(t, iotest.TestReader(moved(t, b), []byte("whole")))
}

// FuzzRecords plays a peer that has the keys.
func FuzzRecords(f *testing.F) {
	f.Add(byte(typeHandshake), []byte{keyUpdate, 0, 0, 1, 1}, []byte{23, 3, 3, 0, 0})
	f.Add(byte(typeHandshake), []byte{newSessionTicket, 0, 0, 1, 0, newSessionTicket, 0xff}, []byte{})
	f.Add(byte(typeAlert), []byte{1}, []byte{23, 3, 3, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, kind byte, content, junk []byte) {
		for suite, version := range oneOfEach {
			a, b, wire := twins(version, suite)
			wire.Write(append(a.seal(nil, kind, content[:min(len(content), maxContent)]), junk...))
			if got, _ := io.ReadAll(b); len(got) > 0 && !bytes.HasPrefix(content, got) {
				t.Fatalf("%x: read %q", version, got)
			}
		}
	})
}
