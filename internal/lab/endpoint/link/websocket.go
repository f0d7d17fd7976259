package link

import (
	"bytes"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// webSocket sends each write as one message (RFC 7118).
type webSocket struct{ net.Conn }

func (w webSocket) open(server netip.AddrPort) error {
	_ = w.SetDeadline(time.Now().Add(connectTimeout))
	defer func() { _ = w.SetDeadline(time.Time{}) }()
	_, _, err := ws.Dialer{Protocols: []string{"sip"}}.Upgrade(w.Conn, &url.URL{Host: server.String(), Path: "/"})
	return err
}

func (w webSocket) Write(message []byte) (int, error) {
	if _, err := w.Conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame(message)))); err != nil {
		return 0, err
	}
	return len(message), nil
}

// next returns nil for a keep-alive's answer.
func (w webSocket) next() ([]byte, error) {
	message, _, err := wsutil.ReadServerData(w.Conn)
	if len(bytes.TrimSpace(message)) == 0 {
		return nil, err
	}
	return message, err
}
