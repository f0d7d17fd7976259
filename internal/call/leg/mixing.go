package leg

import (
	"net/netip"
	"slices"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

// Mixable reports whether the end talks in a codec that a mixer has.
func (l *Leg) Mixable() bool {
	codecs := l.Session.Codecs()
	if sent := l.Audio.Codec; sent != nil && codecs.Has(*sent) {
		return PlayerOffer.Has(*sent)
	}
	first := slices.IndexFunc(codecs, sdp.Codec.Voice)
	return first >= 0 && PlayerOffer.Has(codecs[first])
}

// MayConvert reports whether the cluster can take on another conversion.
func MayConvert(view *cluster.View) bool {
	return view.Level >= level.Two && media.MixID{}.Place(view, netip.Addr{}).IsValid()
}

// NeedConversion reports whether two ends share no codec, and a mixer could convert between theirs.
func NeedConversion(view *cluster.View, a, b *session.Session) bool {
	return convertible(a, b) && MayConvert(view)
}

func convertible(a, b *session.Session) bool {
	ours, theirs := a.Codecs(), b.Codecs()
	return ours.Shared(theirs) == nil && Playable(ours) != nil && Playable(theirs) != nil
}

// Converted reports whether a mixer converts between the end's codec and the other's.
func (l *Leg) Converted(other *Leg) bool {
	ours, theirs := l.Audio.Conversion, other.Audio.Conversion
	return ours != nil && theirs != nil && *ours == *theirs && convertible(&l.Session, &other.Session)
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

// widen adds to the codecs of a first INVITE those to which a mixer can convert them.
func (o *Outgoing) widen(s Side, codecs sdp.Codecs) sdp.Codecs {
	if (o.WithOpus || !codecs.Has(sdp.PCMU) && !codecs.Has(sdp.PCMA)) && Playable(codecs) != nil && MayConvert(s.View) {
		return codecs.WithRenumbered(PlayerOffer)
	}
	return codecs
}
