package link

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster"
)

// Where a cut between sites replaces nobody, servers connect by way of a member or a third site's server. That only passes
// bytes, and the servers shake hands through it.

// directAgain is how often the direct way is tried meanwhile.
const directAgain = 5 * time.Second

var errDirect = errors.New("the direct way is open again")

// dialAround returns the first connection that any of the members makes.
func (o *outbox) dialAround(ctx context.Context, members []ident.Endpoint) (*tls.Conn, error) {
	var (
		tries sync.WaitGroup
		first = make(chan *tls.Conn, 1)
	)
	ctx, cancel := context.WithTimeout(ctx, 2*dialTime)
	defer cancel()
	for _, member := range members {
		tries.Go(func() {
			if conn, err := o.dialThrough(ctx, member); err == nil {
				select {
				case first <- conn:
					cancel()
				default:
					socketOf(conn).Close()
				}
			}
		})
	}
	if tries.Wait(); len(first) == 0 {
		return nil, errors.New("no member reaches it either")
	}
	return <-first, nil
}

func (o *outbox) dialThrough(ctx context.Context, member ident.Endpoint) (*tls.Conn, error) {
	tunnel, err := o.connect(ctx, member)
	if err != nil {
		return nil, err
	}
	config := o.link.cfg.TLS.Clone()
	if config.ServerName == "" {
		config.ServerName = o.to.Endpoint.Addr().String()
	}
	conn := tls.Client(tunnel, config)
	if _, err = tunnel.Write(appendFrame(nil, hello{To: o.to.Incarnation})); err == nil {
		err = conn.HandshakeContext(ctx)
	}
	if err != nil {
		socketOf(conn).Close()
	}
	return conn, err
}

// awaitDirect reports whether the direct way has opened before ctx ended.
func (o *outbox) awaitDirect(ctx context.Context) bool {
	for clock.Pause(ctx, directAgain) {
		if conn, err := o.connect(ctx, o.to.Endpoint); err == nil {
			socketOf(conn).Close()
			return true
		}
	}
	return false
}

func socketOf(conn net.Conn) *net.TCPConn {
	if secure, is := conn.(*tls.Conn); is {
		return socketOf(secure.NetConn())
	}
	return conn.(*net.TCPConn) //nolint:errcheck // Dialled as tcp4.
}

// dialerAt makes connections that break once they have been stuck for stuckTime.
func dialerAt(own netip.Addr, mark func(fd uintptr) error) *net.Dialer {
	return &net.Dialer{
		Timeout: dialTime, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(own, 0)),
		Control: func(network, address string, raw syscall.RawConn) error {
			return errors.Join(rawconn.BetweenNodes(network, address, raw), rawconn.Control(raw, func(fd int) error {
				return errors.Join(mark(uintptr(fd)), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stuckTime.Milliseconds())))
			}))
		},
	}
}

// PassOn is the part of a member that runs no server. It joins servers to those that they name, until ctx ends.
func PassOn(ctx context.Context, at ident.Endpoint, secure *tls.Config, view func() *cluster.View) error {
	listener, err := (&net.ListenConfig{Control: rawconn.BetweenNodes}).Listen(ctx, "tcp4", at.For(ident.PeerLink).String())
	if err != nil {
		return err
	}
	accept(ctx, listener, func(conn net.Conn) {
		from := tls.Server(conn, secure)
		_ = conn.SetDeadline(time.Now().Add(dialTime))
		if greeting, err := readFrame[hello](from, nil); err == nil {
			_ = join(ctx, at, from, from, view(), greeting.To) // Most members cannot reach it.
		}
	})
	return nil
}

// join passes the rest of a connection, which is read from unread, on to a server, until either side ends it.
func join(ctx context.Context, at ident.Endpoint, conn net.Conn, unread io.Reader, view *cluster.View, server ident.Incarnation) error {
	to, known := view.Servers[server]
	if !known {
		return errors.New("it is meant for an unknown server")
	}
	onward, err := dialerAt(at.Addr(), func(uintptr) error { return nil }).DialContext(ctx, "tcp4", to.Endpoint.For(ident.PeerLink).String())
	if err != nil {
		return err
	}
	_, _ = conn.SetDeadline(time.Time{}), socketOf(onward).SetLinger(0)
	pass := func(to io.Writer, from io.Reader) {
		_, _ = io.Copy(to, from)
		_, _ = socketOf(conn).Close(), onward.Close()
	}
	var back sync.WaitGroup
	back.Go(func() { pass(conn, onward) })
	pass(onward, unread)
	back.Wait()
	return nil
}
