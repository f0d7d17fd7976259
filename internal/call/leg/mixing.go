package leg

import (
	"slices"

	"stayline/internal/sip/sdp"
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
