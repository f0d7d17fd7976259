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

const (
	// maxTrials bounds the moves of one end on the word of its silence alone.
	maxTrials = 3
	// cutNoticed is about how long a server has been cut from a carrier when the view says so.
	cutNoticed = 4 * time.Second
)

// trials are a carrier's moves to find out whether it is silent or its server is cut from it. A new owner may begin afresh.
type trials struct {
	due bool
	// made counts them, and inVain says that no audio has come since the last.
	made   int
	inVain bool
}

// report takes one of the end's present anchor. An end that has never been heard is tried only while another is, since
// some calls have no audio at all.
func (t *trials) report(s Side, r *media.Report) {
	t.inVain = t.inVain && r.Packets == 0
	heard := slices.ContainsFunc(s.Call.Legs(), func(l *Leg) bool { return l.Audio.Learnt.Source.IsValid() })
	t.due = min(r.Silenced, r.Listened) >= media.SilencedAfter && heard && t.made < maxTrials && (!t.inVain || s.Call.Status().Emergency)
}

func (t *trials) begin() {
	if t.due {
		*t = trials{made: t.made + 1, inVain: true}
	}
}

// awaited reports whether the end is a carrier that should be sending audio.
func (l *Leg) awaited() bool {
	return l.Trunk != "" && l.State == Up && l.Session.Remote.Known() && l.Session.Remote.Direction == sdp.SendRecv && !l.Faxing()
}

func (s Side) missedAt(ip netip.Addr) bool {
	return s.Trunk != "" && s.View.Level >= level.Four && s.View.MissedAt(ip, s.Trunk)
}

// refuge returns the address to which a carrier's anchor should move, if there is one. The end must be within reach to be told.
func (a *Audio) refuge(s Side) netip.Addr {
	at := a.Anchor.Addr()
	tries := a.trials.due && s.View.Level >= level.Four && s.awaited() && s.Out == nil && s.Life.Touch() == liveness.InTouch
	if !tries && !s.missedAt(at) || s.missedAt(s.Path.Flow.Local.Addr()) {
		return netip.Addr{}
	}
	return s.View.AnchorAwayFrom(s.Trunk, at)
}

// cutFromCarrier reports whether the leg's signalling must leave its address for its trunk's.
func (s Recovery) cutFromCarrier() bool {
	if s.State != Up && s.State != Clearing || !s.missedAt(s.Path.Flow.Local.Addr()) {
		return false
	}
	way, found := s.Route().trunkWay(s.Path.Flow.Remote)
	return found && !s.missedAt(way.Flow.Local.Addr())
}
