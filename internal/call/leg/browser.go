package leg

import (
	"stayline/internal/base/level"
	"stayline/internal/call/routing"
	"stayline/internal/media"
	"stayline/internal/media/webrtc"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

// maxHandshakes bounds the DTLS handshakes that may fail in a row.
const maxHandshakes = 3

// DTLS is what has come of the handshakes with a browser. It spans all the end's anchors.
type DTLS struct {
	Agreed   *media.Handshake `cbor:"1,keyasint,omitempty"`
	Failures int              `cbor:"2,keyasint,omitempty"`
}

// isBrowser reports whether the end is to be offered WebRTC.
func (s Side) isBrowser() bool { return s.Path.Flow.Transport == sip.WSS && s.View.Level >= level.Two }

// carries reports whether every server could carry the audio of an end with the description.
func (t *Turn) carries(d *sdp.Description) bool { return d.WebRTC == nil || t.View.Level >= level.Two }

// webRTC is set from our first description on, since a browser sends its checks before its answer.
func (l *Leg) webRTC() (w media.WebRTC) {
	session := &l.Session
	if session.Local.WebRTC == nil && (l.Out == nil || l.Out.Offer.WebRTC == nil) {
		return w
	}
	if w.Secret = webrtc.Secret(session.Key); session.Remote.WebRTC != nil && session.Local.Crypto.Key == session.Key {
		w.Fingerprint, w.Client = session.Remote.WebRTC.Fingerprint, session.BeginsHandshake()
	}
	return w
}

func (d *DTLS) holdsFor(w *media.WebRTC) bool {
	return d.Agreed != nil && d.Agreed.Association == w.Association()
}

// key gives a Spec the keys, if they have been agreed.
func (d *DTLS) key(spec *media.Spec) {
	if spec.SRTP = (media.SRTP{}); d.holdsFor(&spec.WebRTC) {
		spec.SRTP, spec.WebRTC.LastFlight = d.Agreed.SRTP, d.Agreed.LastFlight
	}
}

// take acts on the end of a handshake. No holder can go on with another's, so the end is then offered a new certificate,
// at which it starts again.
func (d *DTLS) take(s Side, ended *media.Handshake) {
	if ended == nil || s.State == Clearing {
		return
	}
	switch expected := s.webRTC(); {
	case ended.Association != expected.Association() || d.holdsFor(&expected):
	case ended.SRTP.Suite != "":
		*d = DTLS{Agreed: ended}
		s.Note(Granted)
	case s.State != Up: // It cannot be sent an offer yet, and the report is repeated.
	case d.Failures+1 < maxHandshakes:
		d.Failures++
		s.Session.RenewKey(s.Rand)
		s.Audio.Learnt = media.Learnt{}
		s.Note(Granted)
	case !s.Call.Status().Emergency: // A silent call still tells the service who needs help.
		s.Call.Departed(s.Leg, routing.AudioLost, s.Now)
	}
}
