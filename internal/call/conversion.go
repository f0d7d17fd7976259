package call

import (
	"fmt"

	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
)

// A mixer converts between Opus and G.711 for two ends that cannot be brought to share a codec.

// convert has that done for two legs, if they need it and a server has room, and reports whether it is done.
func (s *step) convert(a, b *leg.Leg) bool {
	if !a.Converted(b) && leg.NeedConversion(s.View, &a.Session, &b.Session) {
		id := media.NewMixID(string(s.Record.ID), fmt.Sprint(a.ID, b.ID, s.Now.UnixNano()))
		mix := new(id.Start(s.View, id.Place(s.View, a.Audio.Anchor.Addr())))
		a.Audio.Conversion, b.Audio.Conversion = mix, mix
		s.Note(leg.Agreed)
	}
	return a.Converted(b)
}

// settleConversion is for a caller that has named none of its callee's codecs, and for two ends that have each refused the other's.
func (s *step) settleConversion() {
	a, b := s.leg(s.Pair[0]), s.leg(s.Pair[1])
	switch {
	case a == nil || b == nil:
	case a.Session.RefusesChange && b.Session.RefusesChange, a.In.Unanswered() && a.Session.Named().Shared(b.Session.Codecs()) == nil:
		s.convert(a, b)
	}
}

// matchCodecs is pairing.MatchCodecs, with conversion as its last resort.
func (s *step) matchCodecs(waiting, target *leg.Leg) pairing.Match {
	if waiting.Converted(target) {
		return pairing.Matched
	}
	match := pairing.MatchCodecs(waiting, target, s.Now, s.Now.Add(JoinTime))
	if match == pairing.Unmatchable && s.convert(waiting, target) {
		return pairing.Matched
	}
	return match
}

// offerOpus rings a phone once more that has refused an offer without Opus, and reports whether it does. The first offer
// has only the caller's codecs, or a phone that prefers Opus would take a mixer's time for nothing.
func (d *dialler) offerOpus(s *step, l *leg.Leg) bool {
	offered := l.Out.Offer.Codecs
	if d.WithOpus || !l.IsPhone() || offered.Has(sdp.Opus) || leg.Playable(s.leg(d.For).Session.Codecs()) == nil || !leg.MayConvert(s.View) {
		return false
	}
	d.WithOpus = true
	bridge{s}.Redial(l)
	return true
}
