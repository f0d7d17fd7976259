package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/sdp"
)

// Two ends that talk may change to T.38 and back, just as they change codecs.

// readDescription is readAudioOrFax for a message in which T.38 has no place.
func readDescription(m *sipgo.MessageData) (sdp.Description, error) {
	d, err := readAudioOrFax(m)
	if d.Codecs.Fax() {
		return sdp.Description{}, sdp.ErrNoAudio
	}
	return d, err
}

// readLaterOffer is ReadOffer for a call that has begun. UDPTL has no encryption, so a call that has any stays with audio.
func (s Side) readLaterOffer(req *sipgo.Request) (sdp.Description, Reply) {
	if s.State != Up || s.Session.Key != "" {
		return s.ReadOffer(req)
	}
	offer, refusal := s.readOffer(req, readAudioOrFax)
	if offer.Codecs.Fax() && !s.Faxing() {
		if far := s.far(); far.Source != OtherEnd || !far.Session.Remote.Known() || far.Session.Key != "" {
			return sdp.Description{}, Reply{Status: sipgo.StatusNotAcceptableHere}
		}
	}
	return offer, refusal
}

// Faxing reports whether the end has agreed to T.38.
func (l *Leg) Faxing() bool { return l.Session.Remote.Codecs.Fax() }
