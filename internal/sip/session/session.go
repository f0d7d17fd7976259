// Package session holds one dialog's offers and answers (RFC 3264), its session timer (RFC 4028) and the schedule of
// its re-INVITEs, all as plain data. It sends nothing, and knows the other end of the call only by its codecs.
package session

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"

	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// Exchange is how far the offer and answer of one INVITE have come (RFC 6337 §2.2).
//
//	the end's INVITE has an offer, or its 200 to ours has:  OfferReceived  -> AnswerSent
//	the end's INVITE has none:                              OfferRequested -> OfferSent, answered in the ACK
type Exchange uint8

// The states of an Exchange.
const (
	NoExchange Exchange = iota
	OfferReceived
	AnswerSent
	OfferRequested
	OfferSent
)

// Begin returns the state after an INVITE with the given description, which is unknown if it has none.
func Begin(offer sdp.Description) Exchange {
	if offer.Known() {
		return OfferReceived
	}
	return OfferRequested
}

// Sent returns the state once our description has been given.
func (e Exchange) Sent() Exchange {
	if e.Delayed() {
		return OfferSent
	}
	return AnswerSent
}

// Delayed reports whether the offer is ours to make, because the INVITE had none.
func (e Exchange) Delayed() bool { return e == OfferRequested || e == OfferSent }

// Described reports whether our messages in this exchange carry the session's Local description.
func (e Exchange) Described() bool { return e == AnswerSent || e == OfferSent }

// Session is what has been agreed with one end.
type Session struct {
	// Local and Remote are the last descriptions that were accepted: ours and the end's.
	Local  sdp.Description `cbor:"1,keyasint,omitzero"`
	Remote sdp.Description `cbor:"2,keyasint,omitzero"`
	// Origin goes with Local. Version is the highest ever used, which a refused offer leaves ahead of Origin's.
	Origin  sdp.Origin `cbor:"3,keyasint,omitzero"`
	Version uint32     `cbor:"4,keyasint"`
	// Key is our SRTP key. It is ahead of Local's while the end has not accepted a new one.
	Key string `cbor:"5,keyasint,omitempty"`
	// Holding says that the end has put the call on hold.
	Holding bool `cbor:"6,keyasint,omitempty"`
	// RefusesChange says that the end has refused an offer, and is not asked again until something else changes.
	RefusesChange bool `cbor:"7,keyasint,omitempty"`
	// Unoffered are the codecs of the end's last offer that its answers have left out only because our offers did.
	Unoffered sdp.Codecs `cbor:"8,keyasint,omitempty"`
	// Leads says that the end has changed to codecs that its peer does not use yet, so the peer is asked to follow.
	Leads bool  `cbor:"9,keyasint,omitempty"`
	Trial Trial `cbor:"20,keyasint,omitzero"`
}

// Site is where our descriptions tell the end to send, and the source of their keys and identifiers.
type Site struct {
	RTP  netip.AddrPort
	Rand *rand.Rand
	// Codecs, if set, names those to which the descriptions keep where they can.
	Codecs []string
}

// Codecs returns those on which the end and we agree, under the end's numbers.
func (s *Session) Codecs() sdp.Codecs {
	if !s.Local.Known() {
		return s.Remote.Codecs
	}
	return s.Remote.Codecs.Shared(s.Local.Codecs)
}

// Named returns all the codecs that the end is known to have.
func (s *Session) Named() sdp.Codecs { return s.Remote.Codecs.With(s.Unoffered) }

// Wants returns the codecs that the end's peer should use: those agreed, and DTMF if the end has that at all.
func (s *Session) Wants() sdp.Codecs {
	codecs := s.Codecs()
	if codecs == nil || codecs.Fax() || len(codecs.Keypad()) > 0 {
		return codecs
	}
	return codecs.With(s.Named().Keypad())
}

// Describe fills a frame, which says how the audio is carried, with our address, our key and the codecs.
func (s *Session) Describe(at Site, frame sdp.Description, codecs sdp.Codecs, ptime int) sdp.Description {
	frame.RTP, frame.Named, frame.RTCPPort, frame.RTCPHost = at.RTP, sdp.Named{}, 0, netip.Addr{}
	frame.Codecs, frame.Ptime = codecs.Only(at.Codecs).InOneStream(), ptime
	if suite := frame.Crypto.Suite; suite != "" {
		if s.Key == "" || s.Local.Known() && s.Local.Crypto.Suite != suite {
			s.Key = sdp.NewKey(suite, at.Rand)
		}
		frame.Crypto.Key = s.Key
	}
	if frame.WebRTC != nil {
		frame.WebRTC, frame.Codecs = s.offerWebRTC(frame.WebRTC), frame.Codecs.ForWebRTC()
	}
	return frame
}

// Number returns the version under which to send a description: a new one unless it repeats the last.
func (s *Session) Number(d *sdp.Description, random *rand.Rand) uint32 {
	if !s.Origin.Address.IsValid() {
		s.Origin.Session, s.Origin.Address = random.Uint32()>>1, d.RTP.Addr()
	}
	if s.Version != s.Origin.Version || !d.Equal(&s.Local) {
		s.Version++
	}
	return s.Version
}

// SetLocal takes a description that the end cannot refuse: an answer, or an offer in a 200.
func (s *Session) SetLocal(d sdp.Description, random *rand.Rand) {
	version := s.Number(&d, random)
	s.Local, s.Origin.Version = d, version
}

// TakeAnswer completes an offer of ours, and reports whether the answer fits it. We offer a key only where we want
// nothing but SRTP, even under the RTP/AVP of an end that began with optional SRTP (RFC 8643).
func (s *Session) TakeAnswer(offer sdp.Description, version uint32, answer sdp.Description) bool {
	if answer.Codecs.Shared(offer.Codecs) == nil || (offer.Crypto.Suite != "" || answer.WebRTC != nil) && answer.Crypto.Suite != offer.Crypto.Suite {
		return false
	}
	if answer.Crypto.Suite != offer.Crypto.Suite {
		answer.Crypto = sdp.Crypto{}
	}
	answer.Direction |= offer.Direction.Mirror()
	s.Unoffered, s.Leads = s.Named().Without(offer.Codecs).Without(answer.Codecs), false
	s.Local, s.Origin.Version, s.Remote = offer, version, answer
	return true
}

// NoteHold follows an exchange in an answered call, before which the end had the given description. An end holds from
// when it stops receiving. One that has never received is a one-way service, and goes on being heard.
func (s *Session) NoteHold(before sdp.Description) {
	s.Holding = !s.Remote.Direction.Receives() && (s.Holding || before.Known() && before.Direction.Receives())
}

// Peer is what a session knows of the other end of the call. The zero Peer is none, or one that has described nothing.
type Peer struct {
	Codecs sdp.Codecs
	Ptime  int
}

// Answer returns our answer to an offer, if the peer can take one of its codecs. Audio passes unchanged, so each end
// is given the other's payload numbers.
func (s *Session) Answer(at Site, offer sdp.Description, peer Peer) (sdp.Description, bool) {
	codecs, ptime := offer.Codecs, offer.Ptime
	if peer.Codecs != nil {
		codecs, ptime = peer.Codecs.Shared(offer.Codecs), peer.Ptime
	} else if inUse := s.Local.Codecs.Shared(offer.Codecs); inUse != nil {
		codecs = inUse
	}
	if codecs == nil {
		return sdp.Description{}, false
	}
	offer.Direction = offer.Direction.Mirror()
	answer := s.Describe(at, offer, codecs, ptime)
	if offer.WebRTC != nil {
		s.answerWebRTC(&answer, offer.WebRTC)
	}
	return answer, true
}

// Mismatches reports whether the end could be asked to change, and should be: it may send a codec that is not among
// those wanted, has other attributes of T.38, or may not send DTMF although both ends have it.
func (s *Session) Mismatches(wanted sdp.Codecs) bool {
	if wanted == nil || s.RefusesChange || wanted.Fax() && s.Key != "" {
		return false
	}
	if s.Local.WebRTC != nil {
		wanted = wanted.ClearOf(s.Remote.BoundForGood()).ForWebRTC()
	}
	lacksKeypad := len(s.Local.Codecs.Keypad()) == 0 && slices.ContainsFunc(wanted.Keypad(), s.Named().Has)
	return lacksKeypad || wanted.OtherFax(s.Local.Codecs) || !wanted.Understands(s.Local.Codecs.Shared(s.Remote.Codecs))
}

// Reoffer returns the last accepted description, at the present site and with codecs that suit those wanted, if any are.
func (s *Session) Reoffer(at Site, wanted sdp.Codecs) sdp.Description {
	codecs := s.Local.Codecs
	if inUse := codecs.Shared(s.Remote.Codecs); inUse != nil {
		codecs = inUse
	}
	if s.Mismatches(wanted) {
		codecs = wanted.ClearOf(s.Remote.BoundForGood())
		if shared := codecs.Shared(s.Wants()); shared != nil {
			codecs = shared
		}
	}
	if s.Local.WebRTC != nil {
		// Chromium's session fails for good at an offer that rebinds a number of its last description. The next offer may.
		codecs = codecs.ClearOf(s.Remote.Bound())
	}
	offer := s.Describe(at, s.Local, codecs, s.Local.Ptime)
	if s.Local.Codecs.Fax() {
		offer.LeaveFax()
	}
	return offer
}

// Outdated reports whether the end sends its audio to another address than the given one, or with a key that we no
// longer have.
func (s *Session) Outdated(rtp netip.AddrPort) bool {
	return s.Local.RTP != rtp || s.Local.Crypto.Suite != "" && s.Local.Crypto.Key != s.Key
}

// Downgrades reports whether an offer would take the encryption from the session, which keeps it for life.
func (s *Session) Downgrades(offer sdp.Description) bool {
	encrypted := s.Remote.Crypto.Suite != "" || !s.Remote.Known() && s.Local.Crypto.Suite != ""
	return encrypted && offer.Known() && offer.Crypto.Suite == ""
}

// RenewKey is for a new dialog, in which the end starts its counters afresh.
func (s *Session) RenewKey(random *rand.Rand) {
	if s.Key != "" {
		s.Key = sdp.NewKey(cmp.Or(s.Remote.Crypto.Suite, sdp.DefaultSuite), random)
	}
}

// Content returns a message's headers with a description of ours, if that is known.
func (s *Session) Content(fields txn.Fields, d *sdp.Description, version uint32) txn.Content {
	if !d.Known() {
		return txn.Content{Fields: fields}
	}
	origin := s.Origin
	origin.Version = version
	return txn.Content{Fields: fields, Type: sdp.ContentType, Body: d.Write(origin)}
}

// LocalContent is Content for the Local description.
func (s *Session) LocalContent(fields txn.Fields) txn.Content {
	return s.Content(fields, &s.Local, s.Origin.Version)
}
