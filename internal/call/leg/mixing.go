package leg

import (
	"slices"

	"stayline/internal/call/coding"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

// Mixable reports whether the end talks in a codec that a mixer has.
func (l *Leg) Mixable() bool { return coding.Decodable(l.Session.Codecs(), l.Audio.Codec) }

// mayConvert reports whether the cluster can take on another conversion. Full mixers still take an emergency call's.
func mayConvert(view *cluster.View, emergency bool) bool {
	return emergency || media.RoomForMix(view)
}

// NeedConversion reports whether two ends share no codec, and a mixer could convert between theirs.
func NeedConversion(view *cluster.View, a, b *session.Session, emergency bool) bool {
	return coding.Convertible(a, b) && mayConvert(view, emergency)
}

// Converted reports whether a mixer converts between the end's codec and the other's.
func (l *Leg) Converted(other *Leg) bool {
	ours, theirs := l.Audio.Conversion, other.Audio.Conversion
	return ours != nil && theirs != nil && *ours == *theirs && coding.Convertible(&l.Session, &other.Session)
}

// Sees returns the other of its pair as the leg sees that. Behind a mixer, it has whatever codec suits the leg.
func (l *Leg) Sees(other *Leg) Far {
	far := other.AsFar()
	if l.Converted(other) {
		far.Source, far.Offered, far.Asked = Player, nil, false
		far.Session = session.Session{Remote: far.Session.Remote, Holding: far.Session.Holding}
		far.Session.Remote.Codecs, far.Session.Remote.Ptime = l.Player().Session.Remote.Codecs, 0
	}
	return far
}

func (s Side) asCallee() coding.Callee {
	help := s.Place.Emergency || s.Call.Status().Emergency
	return coding.Callee{Phone: s.IsPhone(), Browser: s.isBrowser(), Emergency: s.Place.Emergency, Convertible: mayConvert(s.View, help), Listed: s.TrunkOf(s.Leg).Codecs}
}

// MayBeOfferedMore reports whether a widened INVITE would have a speech codec that the first lacked.
func (s Side) MayBeOfferedMore(waiting *Leg) bool {
	widened := (&Outgoing{Widened: true}).firstOffer(s, waiting)
	return s.Out.Offer.Known() && slices.ContainsFunc(widened.Codecs.Without(s.Out.Offer.Codecs), sdp.Codec.Voice)
}

// refuseUnlisted answers for a carrier whose trunk rules out the codecs that it would be asked to take.
func (s offers) refuseUnlisted() {
	if wanted := s.wanted(); s.Session.Mismatches(wanted) && s.asCallee().Bars(s.Session.Codecs(), wanted) {
		s.Session.RefusesChange = true
		s.Note(Agreed) // The step after that save asks the other end, or converts.
	}
}
