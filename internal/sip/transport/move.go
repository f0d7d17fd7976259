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
	// maxBacklog is for the queues in all of an address's last marks, since its other connections wait for those too.
	maxBacklog = 2 << 20
)

// Movable reports whether the flow's connection, if it has one, would go on after Leave.
func (t *Transport) Movable(flow sip.Flow) bool {
	c := t.streamOf(flow)
	return c == nil || c.movable()
}

// Count returns how many connections an address has.
func (t *Transport) Count(ip netip.Addr) int {
	s := t.site(ip)
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.streams)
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

// Overhear lets an address that has been left take datagrams for deafTime after its release. Nothing is sent from it.
func (t *Transport) Overhear(ip netip.Addr) {
	if s := t.site(ip); s != nil {
		s.overhears.Store(true)
	}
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
	room := maxBacklog
	for _, c := range byBacklog(streams) {
		if backlog := c.comeToRest(flushing); backlog > room {
			s.t.cfg.Log.Warn("resetting a connection that is too far behind to move", "remote", c.flow.Remote, "bytes", backlog)
			c.close()
		} else {
			waits, room = append(waits, c.leave()), room-backlog
		}
	}
	moved.WithLabelValues("packed").Add(float64(len(waits)))
	confirming, confirmed := context.WithTimeout(s.ctx, patience)
	s.t.group.Go(func() {
		defer confirmed()
		for _, wait := range waits {
			wait()
		}
	})
	<-confirming.Done()
}

// byBacklog puts those last that are furthest behind, so that they use up no other's time or room.
func byBacklog(streams []*stream) []*stream {
	backlogs := map[*stream]int{}
	for _, c := range streams {
		backlogs[c] = ask(c, (*connection.Machine).Backlog)
	}
	slices.SortFunc(streams, func(a, b *stream) int { return backlogs[a] - backlogs[b] })
	return streams
}

// comeToRest waits until a frozen stream is still or ctx has ended, and returns the size of what is left in its queue.
func (c *stream) comeToRest(ctx context.Context) (backlog int) {
	finished(ctx, c.reader.done)
	c.mu.Lock()
	c.state.Leave()
	c.writer.hurry()
	written := c.writer.done
	c.mu.Unlock()
	if written != nil {
		finished(ctx, written)
	}
	return ask(c, (*connection.Machine).Backlog)
}

// leave makes the last mark.
func (c *stream) leave() (wait func() bool) {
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
