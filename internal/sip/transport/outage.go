package transport

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/sip/connection"
)

const (
	// longestBackOff is the most that TCP waits between two tries.
	longestBackOff = 2 * time.Minute
	backOffPoll    = 250 * time.Millisecond
	// After an outage of less than backOffMatters a peer tries again as soon as it could be made to.
	backOffMatters = 2 * answerWait
	// backOffChecks outlast a router's search for an address that it has given up.
	backOffChecks = 6
)

// lastOutage returns the last time in which nothing could leave, because the gate was shut or the process paused.
func (t *Transport) lastOutage() (from, to clock.Boot, over bool) {
	if !t.cfg.Gate.Open() {
		return 0, 0, false
	}
	from, to = t.outages.last(clock.BootNow())
	return from, to, true
}

// excusesPeers reports whether a peer's delay may be our own doing. No ACK leaves in an outage, and both kernels then
// back off for up to as long again.
func (t *Transport) excusesPeers() bool {
	from, to, over := t.lastOutage()
	return !over || mayBackOff(from, to, clock.BootNow())
}

func mayBackOff(from, to, now clock.Boot) bool {
	return to != 0 && now.Sub(to) < min(to.Sub(from), longestBackOff)+messageTimeout
}

// arrived follows a read of bytes that came at the given time.
func (c *stream) arrived(at clock.Boot) {
	from, to, over := c.site.t.lastOutage()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Arrived(at, connection.Outage{From: from, To: to, Lasts: !over})
}

// takeoverTime is how soon after an outage the addresses of a server that was lost in it are taken over.
const takeoverTime = 5 * time.Second

// unservedSince returns the start of the outage that a takeover follows so soon, or 0. A new incarnation must assume one before
// its start, unless the peer has been heard since then.
func (t *Transport) unservedSince(now, heard clock.Boot, soon time.Duration) clock.Boot {
	switch from, to, _ := t.lastOutage(); {
	case to != 0 && now.Sub(to) < soon:
		return from
	case now.Sub(t.started) < soon && heard < t.started:
		return t.started.Add(-connection.LongestHeld)
	}
	return 0
}

// watchForBackOff finds out whether a peer holds bytes back, once it has been sent something beyond an offset.
// That acknowledges what the last holder had, and so releases whatever waited only for that.
func watchForBackOff(c *stream, offset uint32) {
	time.AfterFunc(backOffPoll, func() {
		answered := c.wire.written.Load() > offset && c.wire.waiting() == 0
		switch {
		case !c.isOpen() || c.wire.info().Bytes_received > 0:
		case c.wire.missesBytes():
			stall(c, 0)
		case answered && c.site.open():
			c.decide(false)
		default:
			watchForBackOff(c, offset)
		}
	})
}

// findBackOffs does the same for the connections that this server has kept through an outage, which began at the given time.
func (t *Transport) findBackOffs(since clock.Boot) {
	t.mu.RLock()
	sites := slices.Collect(maps.Values(t.sites))
	t.mu.RUnlock()
	var unheard []*stream
	for _, s := range sites {
		s.mu.Lock()
		unheard = append(unheard, s.streams.all()...)
		s.mu.Unlock()
	}
	began := time.Now()
	for range backOffChecks {
		unheard = slices.DeleteFunc(unheard, func(c *stream) bool {
			if !c.isOpen() {
				return true
			}
			heard := time.Duration(c.wire.info().Last_ack_recv)*time.Millisecond < time.Since(began)
			return c.stallIfPast(since) || heard
		})
		if !clock.Pause(t.ctx, answerWait) {
			return
		}
	}
}

// stallIfPast reports whether the peer has shown that it sent bytes which have not come, and has it show that for the next call.
func (c *stream) stallIfPast(since clock.Boot) bool {
	read := c.wire.read.Load()
	if !c.wire.missesAfter(read) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wire.read.Load() == read {
		c.state.Suspect(since)
		c.site.t.group.Go(func() { stall(c, read) })
	}
	return true
}

func (c *stream) decide(holdsBack bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Decide(holdsBack)
}
