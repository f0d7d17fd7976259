package transport

import (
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
	// longestHeld is enough to have an ordinary call refused, and too little for an emergency call, which may be new.
	longestHeld = 10 * time.Second
)

// backOff follows a connection's peer through an outage. Once its bytes go unacknowledged, its kernel holds back all
// that follows, and so a call that comes just afterwards may long have been given up.
type backOff struct {
	since clock.Boot    // The arrival of the last bytes that came in an outage.
	held  time.Duration // For how long those of the last read may have waited.
}

// note follows a read of bytes that arrived at the given time.
func (b *backOff) note(t *Transport, at clock.Boot) {
	switch from, to, over := t.lastOutage(); {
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
	if request, ok := message.(*sipgo.Request); ok && request.IsInvite() && !request.To().Params.Has("tag") {
		return at.Add(-b.held)
	}
	return at
}
