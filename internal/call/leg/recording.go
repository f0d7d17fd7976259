package leg

import (
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

// Undecodable reports whether the end speaks in a codec that cannot be recorded.
func (l *Leg) Undecodable() bool {
	agreed := l.Session.Local.Codecs.Shared(l.Session.Remote.Codecs)
	if sent := l.Audio.Codec; sent != nil && agreed.Has(*sent) {
		return !PlayerOffer.Has(*sent)
	}
	return agreed != nil && !PlayerOffer.Has(agreed[slices.IndexFunc(agreed, sdp.Codec.Voice)])
}

// OpusTypes returns that codec's payload types in what the end sends and what it is sent, or 0.
func (l *Leg) OpusTypes() (sent, received uint8) {
	of := func(all sdp.Codecs) uint8 {
		var codecs media.Codecs
		for _, codec := range all {
			codecs.Add(codec.Type, codec.Format())
		}
		return codecs.Opus
	}
	return of(l.Session.Local.Codecs), of(l.Session.Remote.Codecs)
}

// decodableFirst leaves out none of the codecs, since the end may have no other.
func decodableFirst(codecs sdp.Codecs) sdp.Codecs {
	first := codecs.Shared(PlayerOffer[:2])
	if first == nil {
		first = codecs.Shared(PlayerOffer[2:3])
	}
	return slices.Concat(first, codecs.Without(first))
}

// recordKey reads the INFO by which the Record key of a Snom or Yealink phone asks for a recording.
func recordKey(req *sipgo.Request) (on, is bool) {
	value := strings.ToLower(sip.Value(req, "Record"))
	return value == "on", value == "on" || value == "off"
}

// unstoredBody is stored in place of a digit that may be part of a card's number.
const unstoredBody = "\x00"

// KeepSecret has the key passed on without being stored. An heir refuses it, if it has not arrived by then.
func (k *Keypress) KeepSecret() { k.secret = true }

// body is what is sent.
func (r *request) body() []byte {
	if r.secret != nil {
		return r.secret
	}
	return r.Content.Body
}

// lostSecret reports whether only an earlier owner knew the digit.
func (r *request) lostSecret() bool { return r.secret == nil && string(r.Content.Body) == unstoredBody }
