package admin

import (
	"context"
	"net"
	"net/http"
	"syscall"

	"stayline/internal/base/rawconn"
)

// socketListener lets a request reach its socket, through the local address that its context has.
type socketListener struct{ net.Listener }

type socketConn struct{ *net.TCPConn }

type socketAddr struct {
	net.Addr
	syscall.Conn
}

func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return socketConn{conn.(*net.TCPConn)}, nil
}

func (c socketConn) LocalAddr() net.Addr { return socketAddr{c.TCPConn.LocalAddr(), c.TCPConn} }

// endWithReader has the kernel end a stream whose reader has vanished. Its beats never fill a buffer, so no write would fail
// for 15 minutes, and it would keep its place among its token's requests. A download is left alone, since its reader may pause.
func endWithReader(ctx context.Context) {
	if local, is := ctx.Value(http.LocalAddrContextKey).(socketAddr); is {
		if raw, err := local.SyscallConn(); err == nil {
			_ = rawconn.GiveUpAfter(raw, slowReader) // It fails only for a closed socket.
		}
	}
}
