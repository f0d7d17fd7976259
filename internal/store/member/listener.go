package member

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

// stuckAfter is how long TCP has repeated a segment without an answer for a connection to count as stuck, in milliseconds.
// Its next try may be as far away again.
const stuckAfter = 1000

// portListener frees its port when it is closed. A child process that is being started shares the socket until it has
// called exec, and would keep the port from the member's next run.
type portListener struct{ *net.TCPListener }

func listen(address netip.AddrPort) (portListener, error) {
	config := net.ListenConfig{Control: rawconn.BetweenNodes} // Its connections inherit that.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return portListener{}, err
	}
	return portListener{listener.(*net.TCPListener)}, nil
}

func (l portListener) Close() error {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) }) // It fails if it is closed already.
	}
	return l.TCPListener.Close()
}

// peerListener accepts the other members' connections. After a partition TCP waits for up to as long again before
// it sends on them, and etcd's reader at the other end has no timeout. Only a reset makes that dial anew, and it
// must be sent when the network works again.
type peerListener struct {
	portListener

	mu    sync.Mutex
	conns map[*peerConn]struct{}
}

func listenForPeers(address netip.AddrPort) (*peerListener, error) {
	listener, err := listen(address)
	return &peerListener{portListener: listener, conns: map[*peerConn]struct{}{}}, err
}

func (l *peerListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c := &peerConn{Conn: socket, socket: socket, bbr: rawconn.ChooseBBR(socket), listener: l, from: socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c] = struct{}{}
	return c, nil
}

// resetStuck is called when a member has just answered on another connection.
func (l *peerListener) resetStuck(from netip.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.conns {
		if c.from == from && c.stuck() {
			delete(l.conns, c)
			_, _ = c.socket.SetLinger(0), c.socket.Close()
		}
	}
}

// peerConn bounds each read and write, as etcd's own listener does.
type peerConn struct {
	net.Conn
	socket   *net.TCPConn
	bbr      *rawconn.BBR
	listener *peerListener
	from     netip.Addr
}

func (c *peerConn) Read(data []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout)) // It fails only if the read will.
	return c.Conn.Read(data)
}

func (c *peerConn) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout))
	c.bbr.SkipProbe()
	return c.Conn.Write(data)
}

func (c *peerConn) Close() error {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	delete(c.listener.conns, c)
	return c.Conn.Close()
}

func (c *peerConn) stuck() (stuck bool) {
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed one is not stuck.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			stuck = err == nil && info.Retransmits > 1 && info.Last_ack_recv >= stuckAfter
		})
	}
	return stuck
}
