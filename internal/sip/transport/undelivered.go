package transport

import (
	"net/netip"

	"stayline/internal/base/ident"
)

// Undelivered calls done with the calls that have messages, queued or inherited, which a peer at the address has not
// acknowledged. It waits for the last holder's marks. It never calls done for an address that is not held, or is leaving.
func (t *Transport) Undelivered(ip netip.Addr, done func(calls map[ident.CallID]bool)) {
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
			queued := c.writer.calls() // First, since a packet goes from the writer to the watch.
			sent, _ := c.watch.doubts()
			for _, call := range append(queued, sent...) {
				calls[call] = true
			}
		}
		s.mu.Lock()
		stays := !s.packed && s.ctx.Err() == nil
		s.mu.Unlock()
		if stays {
			done(calls)
		}
	})
}
