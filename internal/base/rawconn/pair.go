package rawconn

import (
	"context"
	"errors"
	"net"
	"time"
)

// pairPatience bounds everything that is done with a Pair.
const pairPatience = 5 * time.Second

// Pair is both ends of a TCP connection over the loopback interface, on which to try what the kernel can do.
type Pair struct{ Near, Far *net.TCPConn }

// NewPair returns a connection that is good for a few seconds.
func NewPair(ctx context.Context) (Pair, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp4", "127.0.0.1:0")
	if err != nil {
		return Pair{}, err
	}
	defer listener.Close()
	accepting, deadline := listener.(*net.TCPListener), time.Now().Add(pairPatience)
	far, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp4", listener.Addr().String())
	if err != nil {
		return Pair{}, err
	}
	_ = accepting.SetDeadline(deadline) // It is open.
	near, err := accepting.AcceptTCP()
	if err != nil {
		return Pair{}, errors.Join(err, far.Close())
	}
	return Pair{near, far.(*net.TCPConn)}, errors.Join(near.SetDeadline(deadline), far.SetDeadline(deadline))
}

// Close closes the ends that are still open.
func (p Pair) Close() { _, _ = p.Near.Close(), p.Far.Close() }
