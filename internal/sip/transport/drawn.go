package transport

import (
	"context"
	"time"

	"stayline/internal/base/clock"
)

// An heir may have an address well before the network delivers it there. What it sent meanwhile would get no ACK, and its
// kernel would still be backing off when the address came. So it writes nothing until then, and times its questions from then.
const (
	drawnPoll = 2 * time.Millisecond
	// answerWait is how long a peer has to answer a probe. A Linux peer answers no more than one in 500 ms.
	answerWait = 550 * time.Millisecond
)

// awaitDrawn returns a context that ends when the network has followed the address, or the site is closed.
func (s *site) awaitDrawn(inherits bool) context.Context {
	ctx, arrive := context.WithCancel(s.ctx)
	if !inherits || s.drawn() {
		arrive()
		return ctx
	}
	s.t.group.Go(func() {
		defer arrive()
		for !s.drawn() && clock.Pause(ctx, drawnPoll) {
			continue
		}
	})
	return ctx
}

// catchUp has an adopted peer say how much it has of a backlog that counts as sent, which the kernel would ask only after 3 s.
// Later it finds out whether the last holder's loss took bytes of the peer's that have still not come. The peer is then
// backing off, for however long nobody heard it, and all that it sends waits behind them.
func catchUp(c *stream, adopted clock.Boot, backlog bool) {
	context.AfterFunc(c.site.travelling, func() {
		if backlog {
			c.wire.missesBytes()
		}
		time.AfterFunc(answerWait, func() { c.wire.missesBytes() })
		time.AfterFunc(2*answerWait, func() {
			if c.wire.missesBytes() {
				c.mu.Lock()
				c.state.Suspect(adopted)
				c.mu.Unlock()
				hasten(c, 0)
			}
		})
	})
}
