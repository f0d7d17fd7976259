package leg

import (
	"stayline/internal/call/coding"
	"stayline/internal/cluster"
	"stayline/internal/media"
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

func (l *Leg) asCallee(view *cluster.View) coding.Callee {
	return coding.Callee{Phone: l.IsPhone(), Browser: l.isBrowser(), Emergency: l.Place.Emergency, Convertible: mayConvert(view, l.Place.Emergency)}
}

// MayBeOfferedMore reports whether a mixer could convert to a codec that the first INVITE lacked.
func (l *Leg) MayBeOfferedMore(view *cluster.View) bool {
	return l.asCallee(view).MayBeOfferedMore(l.Out.Offer.Codecs)
}
