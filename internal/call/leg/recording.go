package leg

import (
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/coding"
	"stayline/internal/media"
	"stayline/internal/sip"
)

// Undecodable reports whether the end speaks in a codec that cannot be recorded.
func (l *Leg) Undecodable() bool {
	agreed := l.Session.Local.Codecs.Shared(l.Session.Remote.Codecs)
	return agreed != nil && !coding.Decodable(agreed, l.Audio.Codec)
}

// NumberCodecs gives the end's Track the payload types of what it sends and of what it is sent.
func (l *Leg) NumberCodecs(track *media.Track) {
	for _, codec := range l.Session.Local.Codecs {
		track.Add(track.Channel, codec.Type, codec.Format())
	}
	for _, codec := range l.Session.Remote.Codecs {
		track.Add(1-track.Channel, codec.Type, codec.Format())
	}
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
