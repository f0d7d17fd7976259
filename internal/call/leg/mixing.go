package leg

import (
	"net/netip"
	"slices"

	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

// opusKeypad has keys at the rate of Opus (RFC 4733 §2.1).
var opusKeypad = sdp.Codec{Type: 110, Name: "telephone-event/48000"}

// StandInOffer is for the first end of a call that nobody has dialled. It has keys for each of its codecs.
var StandInOffer = slices.Concat(PlayerOffer, sdp.Codecs{opusKeypad})

// Mixable reports whether the end talks in a codec that a mixer has.
func (l *Leg) Mixable() bool {
	codecs := l.Session.Codecs()
	if sent := l.Audio.Codec; sent != nil && codecs.Has(*sent) {
		return PlayerOffer.Has(*sent)
	}
	first := slices.IndexFunc(codecs, sdp.Codec.Voice)
	return first >= 0 && PlayerOffer.Has(codecs[first])
}

// mayConvert reports whether the cluster can take on another conversion. Full mixers still take an emergency call's.
func mayConvert(view *cluster.View, emergency bool) bool {
	return emergency || media.MixID{}.Place(view, netip.Addr{}).IsValid()
}

// NeedConversion reports whether two ends share no codec, and a mixer could convert between theirs.
func NeedConversion(view *cluster.View, a, b *session.Session, emergency bool) bool {
	return convertible(a, b) && mayConvert(view, emergency)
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
	byNumber := s.isBrowser() // Chromium knows G.711 only by its static numbers.
	has := func(g711 sdp.Codec) bool {
		return slices.ContainsFunc(codecs, func(c sdp.Codec) bool { return c.Is(g711) && (!byNumber || c.Type == g711.Type) })
	}
	if o.Widened || !has(sdp.PCMU) && !has(sdp.PCMA) {
		return s.widest(s.View, codecs)
	}
	return codecs
}

// widest leaves Opus out for a carrier, unless the call is an emergency.
func (l *Leg) widest(view *cluster.View, codecs sdp.Codecs) sdp.Codecs {
	switch {
	case Playable(codecs) == nil || !mayConvert(view, l.Place.Emergency):
		return codecs
	case l.IsPhone() && !codecs.Has(sdp.Opus):
		return codecs.WithRenumbered(PlayerOffer).WithRenumbered(sdp.Codecs{opusKeypad})
	case l.IsPhone() || l.Place.Emergency:
		return codecs.WithRenumbered(PlayerOffer)
	}
	return codecs.WithRenumbered(PlayerOffer.Without(sdp.Codecs{sdp.Opus}))
}

// MayBeOfferedMore reports whether a mixer could convert to a codec that the first INVITE lacked.
func (l *Leg) MayBeOfferedMore(view *cluster.View) bool {
	offered := l.Out.Offer.Codecs
	return slices.ContainsFunc(l.widest(view, offered).Without(offered), sdp.Codec.Voice)
}
