package call

import (
	"cmp"
	"net/netip"

	"stayline/internal/base/ident"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// Each leg has its own offer and answer (RFC 3264). Only the codecs pass from one end to the other.

// hear takes an end's description. One that aims our audio at the cluster itself, or at an address that the
// end cannot have, is not refused, because a phone behind NAT may innocently share a private address with a
// server. Its audio goes only to where its own packets come from.
func (s *step) hear(l *leg, d sdp.Description) {
	ip := d.RTP.Addr()
	possible := ip.IsGlobalUnicast() || ip.IsLoopback() && l.Flow.Remote.Addr().IsLoopback()
	l.Heard, l.Misaimed = d, d.RTP.IsValid() && (!possible || s.inside(d.RTP) || s.inside(d.RTCP()))
}

// inside reports whether an address and port are the cluster's own.
func (s *step) inside(to netip.AddrPort) bool {
	if _, service := s.View.Addresses[to.Addr()]; service {
		return true
	}
	serves := func(e ident.Endpoint) bool {
		return e.Addr() == to.Addr() && to.Port()-e.Port() < uint16(ident.PortCount)
	}
	for _, address := range s.View.Addresses {
		if address.Public == to.Addr() {
			return true
		}
	}
	for _, server := range s.View.Servers {
		if serves(server.Endpoint) {
			return true
		}
	}
	for _, member := range s.View.Members.List {
		if serves(member.Endpoint) {
			return true
		}
	}
	return false
}

// takeAnswer completes an offer of ours, and reports whether the answer fits it.
func (s *step) takeAnswer(l *leg, offer sdp.Description, version uint32, answer sdp.Description) bool {
	if answer.Codecs.Shared(offer.Codecs) == nil || offer.Profile == sdp.Secure && answer.Crypto.Suite != offer.Crypto.Suite {
		return false
	}
	if answer.Crypto.Suite != offer.Crypto.Suite {
		answer.Crypto = sdp.Crypto{}
	}
	answer.Direction |= offer.Direction.Mirror()
	l.Told, l.Origin.Version, l.Holding = offer, version, l.Holding && !answer.Direction.Receives()
	s.hear(l, answer)
	return true
}

// accepts returns the codecs on which the end and we agree, under the end's numbers.
func (l *leg) accepts() sdp.Codecs {
	if !l.Told.Known() {
		return l.Heard.Codecs
	}
	return l.Heard.Codecs.Shared(l.Told.Codecs)
}

// wants returns the codecs that the end's peer must fit: those of its waiting offer, if it has one.
func (l *leg) wants() sdp.Codecs {
	if l.In != nil && l.In.Offer.Known() {
		return l.In.Offer.Codecs
	}
	return l.accepts()
}

// describe fills a frame, which says how the audio is carried, with our anchor, our key and the codecs.
func (s *step) describe(l *leg, frame sdp.Description, codecs sdp.Codecs, ptime int) sdp.Description {
	frame.RTP, frame.RTCPPort, frame.Codecs, frame.Ptime = s.advertised(l.Anchor), 0, codecs, ptime
	if suite := frame.Crypto.Suite; suite != "" {
		if l.Key == "" || l.Told.Known() && l.Told.Crypto.Suite != suite {
			l.Key = sdp.NewKey(suite, s.Rand)
		}
		frame.Crypto.Key = l.Key
	}
	return frame
}

// version returns the version under which to send a description: a new one unless it repeats the last.
func (s *step) version(l *leg, d *sdp.Description) uint32 {
	if !l.Origin.Address.IsValid() {
		l.Origin.Session, l.Origin.Address = s.Rand.Uint32()>>1, d.RTP.Addr()
	}
	if l.Version != l.Origin.Version || !d.Equal(&l.Told) {
		l.Version++
	}
	return l.Version
}

func (s *step) tell(l *leg, d sdp.Description) {
	version := s.version(l, &d)
	l.Told, l.Origin.Version = d, version
}

// answerTo returns our answer to an offer, if its peer can take one of the codecs. Audio passes unchanged,
// so each end is given the other's payload numbers.
func (s *step) answerTo(l *leg, offer sdp.Description) (sdp.Description, bool) {
	codecs, ptime := offer.Codecs, offer.Ptime
	if peer := s.peer(l); peer != nil && peer.Heard.Known() {
		codecs, ptime = peer.accepts().Shared(offer.Codecs), peer.Heard.Ptime
	} else if inUse := l.Told.Codecs.Shared(offer.Codecs); inUse != nil {
		codecs = inUse
	}
	if codecs == nil {
		return sdp.Description{}, false
	}
	offer.Direction = offer.Direction.Mirror()
	return s.describe(l, offer, codecs, ptime), true
}

// renewKey is for a new address (RFC 4568 §7.1.4), and for a new dialog, in which the end starts its counters afresh.
func (s *step) renewKey(l *leg) {
	if l.Key != "" {
		l.Key = sdp.NewKey(cmp.Or(l.Heard.Crypto.Suite, sdp.DefaultSuite), s.Rand)
	}
}

func (l *leg) body(fields txn.Fields, d *sdp.Description, version uint32) txn.Content {
	if !d.Known() {
		return txn.Content{Fields: fields}
	}
	origin := l.Origin
	origin.Version = version
	return txn.Content{Fields: fields, Type: sdp.ContentType, Body: d.Write(origin)}
}

// firstOffer returns the frame of our first offer to an end.
func (s *step) firstOffer(l *leg) sdp.Description {
	if s.encryptionOf(l).offered {
		return sdp.Description{Profile: sdp.Secure, Crypto: sdp.Crypto{Tag: 1, Suite: sdp.DefaultSuite}}
	}
	return sdp.Description{}
}

// displaced reports whether the end sends its audio to an anchor, or with a key, that we no longer have.
func (s *step) displaced(l *leg) bool {
	return l.Told.RTP != s.advertised(l.Anchor) || l.Told.Crypto.Suite != "" && l.Told.Crypto.Key != l.Key
}

// misfit reports whether the end may send a codec that its peer cannot take.
func (s *step) misfit(l *leg) bool {
	peer := s.peer(l)
	if peer == nil || peer.State != up || peer.wants() == nil || l.Stubborn {
		return false
	}
	return !peer.wants().Understands(l.Told.Codecs.Shared(l.Heard.Codecs))
}

// reoffer returns the last accepted description, at the present anchor and with codecs that suit the peer.
func (s *step) reoffer(l *leg) sdp.Description {
	codecs := l.Told.Codecs
	if inUse := codecs.Shared(l.Heard.Codecs); inUse != nil {
		codecs = inUse
	}
	if s.misfit(l) {
		codecs = s.peer(l).wants()
		if shared := codecs.Shared(l.accepts()); shared != nil {
			codecs = shared
		}
	}
	return s.describe(l, l.Told, codecs, l.Told.Ptime)
}
