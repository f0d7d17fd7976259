package tlsrecord

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"

	"stayline/internal/base/nettest"
)

// rewriter changes the first thing that is written.
type rewriter struct {
	net.Conn
	first func([]byte) []byte
}

func (r *rewriter) Write(p []byte) (int, error) {
	data := p
	if r.first != nil {
		data, r.first = r.first(p), nil
	}
	_, err := r.Conn.Write(data)
	return len(p), err
}

func TestTheServersHelloMayFollowAWarningOrComeInPieces(t *testing.T) {
	for name, rewrite := range map[string]func([]byte) []byte{
		"a warning": func(hello []byte) []byte { return slices.Concat([]byte{typeAlert, 3, 3, 0, 2, 1, 112}, hello) },
		"pieces": func(hello []byte) []byte {
			const first = 9
			rest := int(hello[3])<<8 + int(hello[4]) - first
			return slices.Concat(hello[:3], []byte{0, first}, hello[headerSize:][:first], hello[:3], []byte{byte(rest >> 8), byte(rest)}, hello[headerSize+first:])
		},
	} {
		near, far := pair(t)
		config := serverConfig(t)
		config.MaxVersion = tls.VersionTLS12
		go func() { _, _ = tls.Server(&rewriter{far, rewrite}, config).Write([]byte("hi")) }()
		conn, err := Client(near, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		got := make([]byte, 2)
		_, err = io.ReadFull(conn, got)
		if nettest.Must(t, err); string(got) != "hi" {
			t.Errorf("%s: %q", name, got)
		}
	}
}
