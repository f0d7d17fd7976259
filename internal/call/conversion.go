package call

import (
	"cmp"
	"fmt"
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/coding"
	"stayline/internal/call/hunt"
	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/routing"
	"stayline/internal/media"
)

// A mixer converts between Opus and G.711 for two ends that cannot be brought to share a codec.

// convert has that done for two legs, if they need it and a server has room, and reports whether it is done.
func (s *step) convert(a, b *leg.Leg) bool {
	if !a.Converted(b) && leg.NeedConversion(s.View, &a.Session, &b.Session, s.seeksHelp()) {
		id := media.NewMixID(string(s.Record.ID), fmt.Sprint(a.ID, b.ID, s.Now.UnixNano()))
		mix := new(id.Start(s.View, cmp.Or(id.Place(s.View, a.Audio.Anchor.Addr()), a.Audio.Anchor.Addr())))
		a.Audio.Conversion, b.Audio.Conversion = mix, mix
		s.Note(leg.Agreed)
	}
	return a.Converted(b)
}

// settleConversion is for a caller that has named none of its callee's codecs, in its INVITE or its ACK, and for two ends that have each refused the other's.
func (s *step) settleConversion() {
	a, b := s.leg(s.Pair[0]), s.leg(s.Pair[1])
	switch {
	case a == nil || b == nil:
	case a.Session.RefusesChange && b.Session.RefusesChange, b.Ack.Waiting() && a.State == leg.Up,
		a.In.Unanswered() && a.Session.Named().Shared(b.Session.Codecs()) == nil:
		s.convert(a, b)
	}
}

// matchCodecs is pairing.MatchCodecs, with conversion as its last resort.
func (s *step) matchCodecs(waiting, target *leg.Leg) pairing.Match {
	if waiting.Converted(target) {
		return pairing.Matched
	}
	until := s.Now.Add(JoinTime)
	for _, l := range []*leg.Leg{waiting, target} {
		if slices.Equal(l.Session.Tried(s.Now), coding.Own) {
			if match := pairing.MatchPlayer(l, s.Now, until); match != pairing.Matched || s.convert(waiting, target) {
				return match
			}
		}
	}
	switch match := pairing.MatchCodecs(waiting, target, s.Now, until); {
	case match != pairing.Unmatchable:
		return match
	case s.convert(waiting, target):
		return pairing.Matched
	case waiting.Deaf() && !target.Deaf(): // It may have a codec that a mixer has, and that it was not asked for.
		return pairing.MatchPlayer(waiting, s.Now, until)
	case target.Deaf() && !waiting.Deaf() && !target.Ack.Waiting():
		return pairing.MatchPlayer(target, s.Now, until)
	}
	return pairing.Unmatchable
}

// offerMore rings an end that has refused our codecs once more, if a mixer has others, and reports whether it does. The first
// offer has only the caller's codecs, or an end that prefers another would take a mixer's time for nothing.
// A location is shed with that offer only if the refusal cannot have been for the codecs.
func (d *dialler) offerMore(s *step, l *leg.Leg) bool {
	shed := l.Place.Shed
	if l.Place.Emergency && l.Place.Refusal == sipgo.StatusUnsupportedMediaType {
		shed = cmp.Or(shed, routing.ShedDocument)
	}
	if coding.Playable(s.leg(d.For).Session.Codecs()) == nil || !s.On(l).MayBeOfferedMore(s.leg(d.For)) {
		return false
	}
	if d.Widened = true; l.IsPhone() {
		huntLegs{s}.ringDevice(l.Place.Branch, l.Phone(), l.Out.URI, l.Path)
	} else {
		d.branchOf(l).Retry(hunt.Attempt{Trunk: l.Trunk, Flow: l.Path.Flow, Shed: shed})
	}
	s.leave(l)
	return true
}

// learnsCodecs reports whether a queue's caller is still being asked for a common codec, before any agent is offered what it has
// named. That is for one that has only answered, since an answer often names just one of an end's codecs.
func (s *step) learnsCodecs(waiting *leg.Leg) bool {
	if !s.offering() || !waiting.Ours || !waiting.Deaf() {
		return false
	}
	s.widenCaller()
	return waiting.Session.Tried(s.Now) != nil && !waiting.Session.RefusesChange
}
