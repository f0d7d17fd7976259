package call

import (
	"net/netip"
	"slices"

	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

// A drain with fixed addresses takes its addresses with it. While they still work, each end on them is offered
// an Onward anchor and keeps its old one until it accepts, so that a slow phone loses no more audio than a quick one.

// mayLeave reports whether an end should be moved off a leaving address now.
func (s *step) mayLeave(l *leg) bool {
	return l.State == up && !l.Stubborn && !s.View.Leaving(s.Home.Addr())
}

func (s *step) needsOnward(l *leg) bool {
	return !l.Onward.IsValid() && s.View.Leaving(l.Anchor.Addr()) && s.mayLeave(l)
}

// redirected reports whether our Contact names this server in place of the flow's address. The re-INVITE itself
// keeps to the old flow, which a NAT admits.
func (s *step) redirected(l *leg) bool {
	return l.Flow.Transport == sip.UDP && s.View.Leaving(l.Flow.Local.Addr()) && s.mayLeave(l)
}

func (s *step) settleLeaving(l *leg) {
	if l.Out != nil || l.requesting() || s.needsOnward(l) { // A request on the new flow could overtake one on the old.
		return
	}
	if s.View.Leaving(l.Flow.Local.Addr()) && s.mayLeave(l) {
		l.Spare = slices.DeleteFunc(l.Spare, func(f sip.Flow) bool { return s.View.Leaving(f.Local.Addr()) })
		from := l.Flow.Local
		if s.takeSpare(l) || l.Trunk != "" && s.takeTrunkFlow(l) {
			l.Owed = l.Owed || l.Flow.Local != from
		}
	}
	l.Owed = l.Owed || l.Onward.IsValid() && s.mayLeave(l) || s.redirected(l)
}

// offerOnward turns an offer into one of the onward anchor, if there is one.
func (s *step) offerOnward(l *leg, offer *sdp.Description) {
	if !l.Onward.IsValid() {
		return
	}
	if offer.RTP = s.advertised(l.Onward); offer.Crypto.Suite != "" {
		offer.Crypto.Key = sdp.NewKey(offer.Crypto.Suite, s.Rand)
	}
}

// moveOnward follows an end that has accepted an offer, and reports whether that was of its onward anchor.
func (s *step) moveOnward(l *leg, offer sdp.Description) bool {
	moved := l.Onward.IsValid() && offer.RTP == s.advertised(l.Onward)
	if moved {
		l.Anchor, l.Onward, l.Key, l.Learnt = l.Onward, netip.AddrPort{}, offer.Crypto.Key, media.Learnt{}
	}
	if s.redirected(l) {
		s.sendFromHome(l)
		l.Life.Reroute()
	}
	return moved
}

// hurryOnward replaces an anchor that is gone by the onward one, if there is one, since the end may be sending there already.
func (s *step) hurryOnward(l *leg) {
	onward := l.Onward
	s.dropAnchor(l)
	switch l.Anchor = onward; {
	case !onward.IsValid():
	case l.Out != nil && l.Out.Offer.RTP == s.advertised(onward):
		l.Key = l.Out.Offer.Crypto.Key
	default:
		s.renewKey(l)
	}
}
