package link

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"
)

// turns keeps TLS handshakes to a third of the processors. Go's scheduler has no priorities, so thousands of phones that
// boot at once would otherwise all queue ahead of the audio and the loop.
type turns struct {
	taken chan struct{}

	mu      sync.Mutex
	longest time.Duration // Of the waits since the last report.
}

func newTurns() *turns { return &turns{taken: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/3))} }

func (t *turns) take() {
	asked := time.Now()
	t.taken <- struct{}{}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.longest = max(t.longest, time.Since(asked))
}

func (t *turns) give() { <-t.taken }

// Late returns the longest that a TLS handshake has waited for the lab since the last call.
func (n *Network) Late() (late time.Duration) {
	n.turns.mu.Lock()
	defer n.turns.mu.Unlock()
	late, n.turns.longest = n.turns.longest, 0
	return late
}

// handshake computes only during a turn.
func (t *turns) handshake(ctx context.Context, tcp net.Conn, config *tls.Config) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn := &yielding{Conn: tcp, turns: t}
	secure := tls.Client(conn, config)
	t.take()
	err := secure.HandshakeContext(ctx)
	t.give()
	conn.turns = nil
	return secure, err
}

// yielding gives up its turn while it waits for the server.
type yielding struct {
	net.Conn
	turns *turns // Nil after the handshake.
}

func (c *yielding) Read(buffer []byte) (int, error) {
	if c.turns != nil {
		c.turns.give()
		defer c.turns.take()
	}
	return c.Conn.Read(buffer)
}
