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
	// maxTrials bounds the silences for which one end is moved.
	maxTrials = 3
	// cutNoticed is about how long a server has been cut from a carrier when the view says so.
	cutNoticed = 4 * time.Second
)

// trials are a carrier's moves to find out whether it is silent or its server is cut from it. A new owner may begin afresh.
type trials struct {
	silenced bool
	made     int
	// left are the addresses at which it was silent, the last inVain of them since it was last heard.
	left   []netip.Addr
	inVain int
	// home is where it was last heard. It returns there if the trial shows nothing, since the other server may be the deaf one.
	home netip.Addr
	over bool // It has returned.
}

// report takes one of the end's present anchor. An end that has never been heard is tried only while another is, since
// some calls have no audio at all.
func (t *trials) report(s Side, r *media.Report) {
	if r.Packets > 0 {
		t.inVain, t.home, t.over = 0, r.Anchor.Addr(), false
	}
	heard := slices.ContainsFunc(s.Call.Legs(), func(l *Leg) bool { return l.Audio.Learnt.Source.IsValid() })
	t.silenced = min(r.Silenced, r.Listened) >= media.SilencedAfter && (heard || t.home.IsValid())
}

// next returns where an end that is silent at the given address should go, if anywhere. An emergency call tries two servers.
func (t *trials) next(s Side, at netip.Addr) netip.Addr {
	var away netip.Addr
	switch {
	case !t.silenced || t.over:
		return away
	case t.inVain == 0 && t.made < maxTrials, t.inVain == 1 && s.Call.Status().Emergency:
		away = s.View.AnchorAwayFrom(s.Trunk, at, t.left...)
	}
	if !away.IsValid() && t.inVain > 0 && t.home != at && s.View.Reachable(t.home) && !s.View.Leaving(t.home) && !s.missedAt(t.home) {
		return t.home
	}
	return away
}

// begin notes that a silent end is being offered another address.
func (t *trials) begin(from, to netip.Addr) {
	switch {
	case !t.silenced:
	case t.inVain > 0 && to == t.home:
		t.left, t.over = t.left[:len(t.left)-t.inVain], true
		t.inVain = 0
	default:
		if t.inVain == 0 {
			t.made++
		}
		t.left, t.inVain = append(t.left, from), t.inVain+1
	}
	t.silenced = false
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
	switch at := a.Anchor.Addr(); {
	case s.missedAt(s.Path.Flow.Local.Addr()):
	case s.missedAt(at):
		return s.View.AnchorAwayFrom(s.Trunk, at)
	case s.View.Level >= level.Four && s.awaited() && s.Out == nil && s.Life.Touch() == liveness.InTouch:
		return a.trials.next(s, at)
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
