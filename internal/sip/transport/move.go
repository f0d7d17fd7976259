package transport

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/connection"
)

const (
	// flushTime is how long Leave waits for connections to be read dry and for their queues to get into marks, and
	// then for the last marks to be confirmed. The backups' round trip adds to it.
	flushTime = 500 * time.Millisecond
	// deafTime is how long after its release an address that was left still draws no reset, while the network follows it.
	deafTime = 400 * time.Millisecond
)

// Movable reports whether the flow's connection, if it has one, would go on after Leave.
func (t *Transport) Movable(flow sip.Flow) bool {
	c := t.streamOf(flow)
	return c == nil || c.movable()
}

// Leave ends the use of an address's connections, and calls done once the backups have the last mark of each. The heir
// adopts them as after a crash. The address takes no new connection, and must be released.
func (t *Transport) Leave(ip netip.Addr, done func()) {
	s := t.site(ip)
	t.group.Go(func() {
		if s != nil && s.backup != nil {
			s.leave()
		}
		done()
	})
}

func (s *site) leave() {
	finished(s.ctx, s.arrivals.settled) // The address may only just have come.
	streams := slices.DeleteFunc(s.stopAccepting(), func(c *stream) bool { return !c.movable() })
	for _, c := range streams {
		c.wire.freeze()
	}
	patience := flushTime + s.backup.Allowance()
	flushing, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	var waits []func() bool
	for _, c := range streams {
		waits = append(waits, c.leave(flushing))
	}
	moved.WithLabelValues("packed").Add(float64(len(streams)))
	confirming, confirmed := context.WithTimeout(s.ctx, patience)
	s.t.group.Go(func() {
		defer confirmed()
		for _, wait := range waits {
			wait()
		}
	})
	<-confirming.Done()
}

// leave makes the last mark of a frozen stream, once that is still or ctx has ended.
func (c *stream) leave(ctx context.Context) (wait func() bool) {
	finished(ctx, c.reader.done)
	c.mu.Lock()
	c.state.Leave()
	written := c.writer.done
	c.mu.Unlock()
	if written != nil {
		finished(ctx, written)
	}
	c.mu.Lock()
	wait, left := c.marker.mark(c.state.LastMark), c.state.Phase() == connection.Left
	c.mu.Unlock()
	if left && !c.dialled { // The deaf listener stands in for the socket, whose place the heir needs on loopback.
		c.wire.abort(true)
	}
	return wait
}

// finished waits for done, and prefers it to the end of ctx.
func finished(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
	case <-ctx.Done():
	}
	select {
	case <-done:
		return true
	default:
		return false
	}
}
