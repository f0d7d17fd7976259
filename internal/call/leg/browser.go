package leg

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/media"
	"stayline/internal/media/webrtc"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// maxHandshakes bounds the DTLS handshakes that may fail in a row.
const maxHandshakes = 3

// closingTime lets the BYE or the new offer arrive that usually follows close_notify.
const closingTime = 2 * time.Second

// DTLS is what has come of the handshakes with a browser. It spans all the end's anchors.
type DTLS struct {
	Saved    *media.Handshake `cbor:"1,keyasint,omitempty"`
	Failures int              `cbor:"2,keyasint,omitempty"`

	ClosedAt time.Time `cbor:"3,keyasint,omitzero" level:"3"` // Of the first report of close_notify.
	asked    bool      // The end has since been sent OPTIONS.
}

// isBrowser reports whether the end is to be offered WebRTC.
func (l *Leg) isBrowser() bool { return l.Path.Flow.Transport == sip.WSS }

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

// progress returns the zero Handshake if the saved one was between other certificates.
func (d *DTLS) progress(w *media.WebRTC) (h media.Handshake) {
	if d.Saved != nil && d.Saved.Association == w.Association() {
		return *d.Saved
	}
	return h
}

// key gives a Spec what has been saved of the handshake.
func (d *DTLS) key(spec *media.Spec) {
	saved := d.progress(&spec.WebRTC)
	spec.SRTP, spec.WebRTC.Hello, spec.WebRTC.LastFlight, spec.WebRTC.KeyBlock = saved.SRTP, saved.Hello, saved.LastFlight, saved.KeyBlock
}

// closed does not wait for an end to reconnect if it has closed both its audio and its connection, as a closed tab has.
// Only a request shows the second. The report is repeated.
func (d *DTLS) closed(s Side) {
	s.NoteIf(d.ClosedAt.IsZero(), Learnt)
	switch d.ClosedAt = cmp.Or(d.ClosedAt, s.Now); {
	case s.State != Up || s.Now.Sub(d.ClosedAt) < closingTime || s.Call.Status().Emergency:
	case s.Path.Lost():
		s.Presence().vanish()
	case !d.asked && s.Presence().mayProbe():
		d.asked = true
		s.Queue.Add(sipgo.OPTIONS, txn.Content{})
	}
}

// take acts on an anchor's news of a handshake. No holder can go on with one that another began as the client. The end
// is then offered a new certificate, at which it starts again.
func (d *DTLS) take(s Side, news *media.Handshake) {
	if news == nil && d.Saved != nil && !d.ClosedAt.IsZero() { // The anchor's new holder has not had the alert.
		news = &media.Handshake{Association: d.Saved.Association, Closed: true}
	}
	if news == nil || s.State == Clearing {
		return
	}
	expected := s.webRTC()
	switch saved := d.progress(&expected); {
	case news.Association != expected.Association():
	case news.Closed:
		d.closed(s)
	case saved.SRTP.Suite != "" || news.Hello != "" && saved.Hello != "":
	case news.Hello != "" || news.SRTP.Suite != "":
		*d = DTLS{Saved: news}
		s.Note(Granted)
	case s.State != Up: // It cannot be sent an offer or a BYE yet, and the report is repeated.
	case expected.Client && d.Failures+1 < maxHandshakes:
		d.Failures++
		s.Session.RenewKey(s.Rand)
		s.Audio.Learnt = media.Learnt{}
		s.Note(Granted)
	case !s.Call.Status().Emergency: // A silent call still tells the service who needs help.
		s.Call.Departed(s.Leg, routing.AudioLost, s.Departure())
	}
}
