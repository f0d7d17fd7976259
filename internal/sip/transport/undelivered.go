package transport

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip/connection"
)

// claimLimit is how long a peer may keep a call from being claimed. It allows TCP three tries, and a call with
// SRTP cannot send for much longer without an owner (journal/bugs/old-request-reaches-an-end-late.md).
const claimLimit = 4 * time.Second

// Undelivered calls done with those of a lost owner's calls that have messages, queued or inherited, which a peer at the
// address has not acknowledged. Such a message can be withdrawn only with its connection, so that is reset once it has
// been asked about for claimLimit, in which the delay was the peer's or the address could not be drawn.
// Undelivered waits for the last holder's marks. It never calls done for an address that
// is not held, or is leaving.
func (t *Transport) Undelivered(ip netip.Addr, of []ident.CallID, done func(calls map[ident.CallID]bool)) {
	s := t.site(ip)
	if s == nil {
		return
	}
	t.group.Go(func() {
		if !finished(s.ctx, s.arrivals.decided) {
			return
		}
		s.mu.Lock()
		streams := s.streams.all()
		s.mu.Unlock()
		calls := map[ident.CallID]bool{}
		for _, c := range streams {
			for _, call := range c.undelivered() {
				if !slices.Contains(of, call) {
					continue
				}
				stuck := s.stranded() || s.reaches() && c.isOpen() && !ask(c, (*connection.Machine).AwaitsBackup)
				if calls[call] = true; stuck && s.claims.waited(call, time.Now()) >= claimLimit {
					t.cfg.Log.Info("resetting a connection that holds a lost owner's message", "remote", c.flow.Remote, "call", call)
					c.end(connection.Abandoned)
				}
			}
		}
		s.mu.Lock()
		stays := !s.leaving && s.ctx.Err() == nil
		s.mu.Unlock()
		if stays {
			done(calls)
		}
	})
}

func (c *stream) undelivered() []ident.CallID {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteAcknowledged()
	return c.state.Undelivered()
}

// claims are the calls that wait for a site's connections.
type claims struct {
	mu    sync.Mutex
	asked map[ident.CallID]span
}

// waited notes a question about a call, and returns for how long they have kept coming.
func (c *claims) waited(call ident.CallID, now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.asked, func(_ ident.CallID, asked span) bool { return now.Sub(asked.last) > connection.WatchEvery })
	asked, known := c.asked[call]
	if asked.last = now; !known {
		asked.first = now
	}
	c.asked[call] = asked
	return now.Sub(asked.first)
}

type span struct{ first, last time.Time }
