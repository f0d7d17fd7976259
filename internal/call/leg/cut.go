package leg

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/liveness"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
)

// A server may be cut from one carrier. Its probes find that if SIP is cut too, and the view then says that the trunk is
// missed there. If only audio is cut, nothing tells that from an end that has been muted, except to try another server.
// The same is done for a carrier whose RTCP says that it gets none of our audio.

const (
	// maxTrials bounds the silences for which one end is moved.
	maxTrials = 3
	// cutNoticed is about how long a server has been cut from a carrier when the view says so.
	cutNoticed = 4 * time.Second
)

// Trial is how far a silent carrier has been moved to find out whether its server is cut from it. Since that is a guess, its
// former anchor goes on receiving until the end is heard at its present one. Some ends do not follow a new description.
type Trial uint8

// The values are stored.
const (
	NoTrial Trial = iota
	Away          // It has been offered an anchor at another server.
	Back          // It was silent there too, and that server may be the deaf one. So it has been offered its old anchor again.
)

// trials is what a new owner can do without.
type trials struct {
	// silenced is what the present anchor has reported, and stayed says that the former one has audio.
	silenced, stayed bool
	made             int
	deaf             []netip.Addr // It has left these, and was then heard.
}

// reportTrial takes a report of the end's present anchor. An end that has never been heard is tried only while another is,
// since some calls have no audio at all.
func (a *Audio) reportTrial(s Side, r *media.Report) {
	heard := a.Quality.Packets > 0 || slices.ContainsFunc(s.Call.Legs(), func(l *Leg) bool { return l.Audio.Learnt.Source.IsValid() })
	a.trials.silenced = min(r.Silenced, r.Listened) >= media.SilencedAfter && heard || r.Unreceived
	if a.Trial == NoTrial || r.Packets == 0 || a.Onward.IsValid() {
		return
	}
	if a.Trial == Away {
		a.trials.deaf = append(a.trials.deaf, a.Former.Anchor.Addr())
	}
	a.Trial, a.Former = NoTrial, leaving(a.Former.Anchor, s.Now)
	s.Note(Learnt)
}

// settleTrial offers an end its old anchor again, if it sends there, or was heard there and is silent at the new one.
func (a *Audio) settleTrial(s Side) {
	old := a.Former.Anchor
	switch {
	case a.Onward.IsValid():
	case !old.IsValid():
		a.Trial = NoTrial
	case a.Trial == Away && (a.trials.stayed || a.trials.silenced && a.Quality.Packets > 0) && s.mayBeTried() && s.Route().mayLeave() &&
		!s.View.Leaving(old.Addr()) && !s.missedAt(old.Addr()):
		a.Trial, a.Onward = Back, old
		s.Note(Granted)
	}
}

// beginTrial follows the allocation of an onward anchor, unless its address is known to be lost.
func (a *Audio) beginTrial(s Side) {
	if a.Trial = NoTrial; !s.View.Leaving(a.Anchor.Addr()) && !s.missedAt(a.Anchor.Addr()) {
		a.Trial = Away
		a.trials.made++
	}
}

func (s Side) mayBeTried() bool {
	return s.View.Level >= level.Four && s.awaited() && s.Out == nil && s.Life.Touch() == liveness.InTouch
}

// awaited reports whether the end is a carrier that should be sending audio to its anchor.
func (l *Leg) awaited() bool {
	told := l.Session.Local.RTP.Port() == l.Audio.Anchor.Port() // The description may have the address's public name.
	return told && l.Trunk != "" && l.State == Up && l.Session.Remote.Known() && l.Session.Remote.Direction == sdp.SendRecv && !l.Faxing()
}

func (s Side) missedAt(ip netip.Addr) bool {
	return s.Trunk != "" && s.View.Level >= level.Four && s.View.MissedAt(ip, s.Trunk)
}

// refuge returns the address to which a carrier's anchor should move, if there is one. The end must be within reach to be told.
// Silence alone moves no caller in a message, since a stalled link's backlog would come where nothing records it.
// It waits for an announcement too, which each move would begin again.
func (a *Audio) refuge(s Side) netip.Addr {
	switch at := a.Anchor.Addr(); {
	case s.missedAt(s.Path.Flow.Local.Addr()):
	case s.missedAt(at):
		return s.View.AnchorAwayFrom(s.Trunk, at)
	case a.trials.silenced && a.Trial == NoTrial && a.trials.made < maxTrials && s.mayBeTried() && !s.Call.Status().TakesMessage && !s.Call.Status().Announcing:
		return s.View.AnchorAwayFrom(s.Trunk, at, a.trials.deaf...)
	}
	return netip.Addr{}
}

// cutFromCarrier reports whether the leg's signalling must leave its address for its trunk's.
func (s Recovery) cutFromCarrier() bool {
	if s.State != Up && s.State != Clearing || !s.missedAt(s.Path.Flow.Local.Addr()) {
		return false
	}
	way, found := s.Route().trunkWay(s.Path.Flow.Remote)
	return found && !s.missedAt(way.Flow.Local.Addr())
}
