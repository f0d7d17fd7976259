package connection

import (
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
)

const (
	// LongestHeld is enough to have an ordinary call refused, and too little for an emergency call, which may be new.
	LongestHeld = 10 * time.Second
	// releaseTime is how long after an outage a peer's kernel takes to send what it has held back.
	releaseTime = time.Second
	// OutageError is how exactly the ends of an Outage are known.
	OutageError = 100 * time.Millisecond
)

// Outage is the last time in which nothing could leave the server.
type Outage struct {
	From, To clock.Boot
	Lasts    bool
}

// holding is what is known of a peer that was adopted after an outage, in which nothing of it was read.
type holding uint8

const (
	// flowing holds nothing back, or has begun to send it.
	flowing holding = iota
	doubtful
	// stalled has sent bytes that did not come when they were asked for.
	stalled
)

// backOff follows the peer through an outage. Once its bytes go unacknowledged, its kernel holds back all that follows,
// and so a call that comes just afterwards may long have been given up.
type backOff struct {
	peer holding
	// The first bytes of a peer that is not flowing are as old as unserved, and so are all until released.
	unserved, released clock.Boot
	since              clock.Boot    // The arrival of the last bytes that came in an outage.
	waited             time.Duration // For how long those of the last read may have.
	// inherited has the arrival of each message that came in the mark and has yet to be passed on.
	inherited []clock.Boot
}

// Heard returns when bytes last came, to any holder.
func (m *Machine) Heard() clock.Boot { return m.in.heard }

// Suspect says that an adopted peer may hold bytes back from an outage that began at the given time, unless that is 0.
func (m *Machine) Suspect(since clock.Boot) {
	if since != 0 && m.held.peer == flowing {
		m.held.peer, m.held.unserved = doubtful, since
	}
}

// Suspected reports whether it is still open whether the peer holds bytes back.
func (m *Machine) Suspected() bool { return m.held.peer == doubtful }

// Decide ends the suspicion.
func (m *Machine) Decide(holdsBack bool) {
	if m.Suspected() && holdsBack {
		m.held.peer = stalled
	} else if m.Suspected() {
		m.held.peer = flowing
	}
}

// Stalled reports whether the peer holds back all that it sends, behind bytes that were lost in an outage.
func (m *Machine) Stalled() bool { return m.held.peer == stalled && m.phase == Open }

// Arrived follows a read of bytes that came at the given time.
func (m *Machine) Arrived(at clock.Boot, last Outage) {
	b := &m.held
	if m.in.heard = at; b.peer != flowing {
		b.peer, b.released = flowing, at.Add(releaseTime)
	}
	switch inOutage := last.Lasts || last.From <= at && at.Add(OutageError) < last.To; {
	case at < b.released:
		if b.waited = at.Sub(b.unserved); inOutage { // A further outage holds the rest back again.
			b.since = at
		}
	case inOutage:
		b.since, b.waited = at, 0
	case b.since != 0 && b.since.Add(OutageError) >= last.From && at.Sub(last.To) < releaseTime:
		if b.waited = at.Sub(b.since); b.since < b.released {
			b.waited = max(b.waited, at.Sub(b.unserved))
		}
	default:
		b.waited = 0
	}
}

// Age returns how long before its arrival the next message may have been sent. It is 0 for any other than a new call's,
// since a call knows of the outage and judges those itself.
func (m *Machine) Age(now clock.Boot, label sip.Label) time.Duration {
	b := &m.held
	age := b.waited
	if len(b.inherited) > 0 {
		age, b.inherited = now.Sub(b.inherited[0]), b.inherited[1:]
	}
	if !label.OpensCall() {
		return 0
	}
	return min(age, LongestHeld)
}
