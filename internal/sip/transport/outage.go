package transport

import (
	"sync/atomic"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
)

// longestBackOff is the most that TCP waits between two tries.
const longestBackOff = 2 * time.Minute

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
	return !over || to != 0 && clock.BootNow().Sub(to) < min(to.Sub(from), longestBackOff)+messageTimeout
}

const (
	// releaseTime is how long after an outage a peer's kernel takes to send what it has held back.
	releaseTime = time.Second
	// takeoverTime is how soon after an outage the addresses of a server that was lost in it are taken over.
	takeoverTime = 5 * time.Second
	// longestHeld is enough to have an ordinary call refused, and too little for an emergency call, which may be new.
	longestHeld = 10 * time.Second
)

// backOff follows a connection's peer through an outage. Once its bytes go unacknowledged, its kernel holds back all
// that follows, and so a call that comes just afterwards may long have been given up.
type backOff struct {
	since clock.Boot    // The arrival of the last bytes that came in an outage.
	held  time.Duration // For how long those of the last read may have waited.

	// A connection that is adopted after an outage has read nothing in it. unserved is when that began, and clear says
	// that the peer has since shown that it holds nothing back. Otherwise its first bytes are that old, as are all until released.
	unserved, released clock.Boot
	clear              atomic.Bool
	// inherited has the arrival of each message that came in the parcel and has yet to be passed on.
	inherited []time.Time
}

// unservedSince returns the start of the outage that a takeover follows, or 0. A new incarnation must assume one before
// its start, unless the peer has been heard since then.
func (t *Transport) unservedSince(now, heard clock.Boot) clock.Boot {
	switch from, to, _ := t.lastOutage(); {
	case to != 0 && now.Sub(to) < takeoverTime:
		return from
	case now.Sub(t.started) < takeoverTime && heard < t.started:
		return t.started.Add(-longestHeld)
	}
	return 0
}

// watchForBackOff finds out whether a peer holds bytes back, once it has been sent something beyond an offset.
// That acknowledges what the last holder had, and so releases whatever waited only for that.
func watchForBackOff(c *stream, offset uint32) {
	time.AfterFunc(backlogProbe, func() {
		answered := c.wire.written.Load() > offset && c.wire.waiting() == 0
		switch info, running := c.watch.state(); {
		case !running || info.Bytes_received > 0:
		case c.wire.missesBytes():
			stall(c)
		case answered && c.site.open():
			c.wire.backOff.clear.Store(true)
		default:
			watchForBackOff(c, offset)
		}
	})
}

// mayHoldBack reports whether the peer has been silent since an outage, and may have bytes from then.
func (w *wire) mayHoldBack() bool {
	return w.backOff.unserved != 0 && !w.backOff.clear.Load() && w.read.Load() == 0
}

// note follows a read of bytes that arrived at the given time.
func (b *backOff) note(t *Transport, at clock.Boot) {
	if b.unserved != 0 && b.released == 0 && !b.clear.Load() {
		b.released = at.Add(releaseTime)
	}
	switch from, to, over := t.lastOutage(); {
	case at < b.released:
		b.held = min(at.Sub(b.unserved), longestHeld)
	case !over || from <= at && at.Add(wakeEvery) < to:
		b.since, b.held = at, 0
	case b.since != 0 && b.since.Add(wakeEvery) >= from && at.Sub(to) < releaseTime:
		b.held = min(at.Sub(b.since), longestHeld)
	default:
		b.held = 0
	}
}

// date leaves any other message than a new call's as it is, since a call knows of the outage and judges those itself.
func (b *backOff) date(message sipgo.Message, at time.Time) time.Time {
	sent := at.Add(-b.held)
	if len(b.inherited) > 0 {
		sent, b.inherited = b.inherited[0], b.inherited[1:]
		if earliest := at.Add(-longestHeld); sent.Before(earliest) {
			sent = earliest
		}
	}
	if request, ok := message.(*sipgo.Request); ok && request.IsInvite() && !request.To().Params.Has("tag") {
		return sent
	}
	return at
}
