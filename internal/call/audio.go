package call

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/ident"
	"stayline/internal/media"
	"stayline/internal/routing"
	"stayline/internal/sdp"
	"stayline/internal/sip/txn"
)

// Anchors leaves Owner and Planned to the host.
func (c *call) Anchors() []media.Spec {
	if !c.Admitted {
		return nil
	}
	specs := make([]media.Spec, 0, len(c.Legs))
	for _, l := range c.Legs {
		if l.Anchor.IsValid() && (l.State != clearing || l.Heard.Known() || l.presumed()) {
			specs = append(specs, c.spec(l))
		}
	}
	return specs
}

func (c *call) spec(l *leg) media.Spec {
	spec := media.Spec{
		Anchor: l.Anchor, Call: c.Record.ID, Epoch: c.Epoch, SignalIP: l.Flow.Remote.Addr(), Learnt: l.Learnt,
		Mute: l.State == clearing || !l.Heard.Known() && !l.presumed() || !l.Heard.Direction.Receives(),
	}
	if l.Heard.RTP.IsValid() && !l.Misaimed {
		spec.Remote, spec.RemoteRTCP = l.Heard.RTP, l.Heard.RTCP()
	}
	if crypto := l.Heard.Crypto; crypto.Suite != "" {
		spec.SRTP = media.SRTP{Suite: crypto.Suite, RemoteKey: crypto.Key, LocalKey: l.Key}
	}
	// No audio passes to or from an end before we know whether it is encrypted, and with which keys.
	ready := func(l *leg) bool {
		return l.Heard.Known() && (l.Heard.Crypto.Suite == "" || l.Key != "") || l.presumed()
	}
	if !ready(l) {
		spec.Mute, spec.SRTP = true, media.SRTP{}
		return spec
	}
	peer, accepted := c.peer(l), l.accepts()
	if len(accepted) > 0 {
		spec.ClockRate = accepted[0].ClockRate()
	}
	if peer != nil && ready(peer) {
		spec.Peer = peer.Anchor
	}
	if waits := peer == nil || peer.Holding; waits && l.State == up && !spec.Mute {
		if i := slices.IndexFunc(accepted, func(c sdp.Codec) bool { return c.Type == sdp.PCMU.Type || c.Type == sdp.PCMA.Type }); i >= 0 {
			spec.Music = media.Music{On: true, Name: c.Music, PayloadType: accepted[i].Type}
		}
	}
	return spec
}

// presumed reports whether audio passes ahead of the caller's answer to the offer in our 200, to where its own packets
// come from. An ACK that is lost comes again only for the next copy of the 200, or on the end's next connection.
func (l *leg) presumed() bool {
	return !l.Heard.Known() && !l.AnsweredAt.IsZero() && !l.Ours && l.Told.Crypto.Suite == ""
}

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

// settleAnchors asks for the anchors that are missing. A phone's is at its own server, a carrier's at the owner.
func (s *step) settleAnchors() {
	for _, l := range s.Legs {
		if s.expired(&l.allocateAt); l.Anchor.IsValid() && !s.needsOnward(l) || l.State == clearing || !l.allocateAt.IsZero() {
			continue
		}
		allocation := Allocation{Leg: l.ID}
		if l.isPhone() {
			allocation.Near = l.Flow.Local.Addr()
		}
		s.out.Allocate, l.allocateAt = append(s.out.Allocate, allocation), s.Now.Add(askAgain)
	}
}

func (s *step) anchored(e Anchored) {
	switch l := s.leg(e.Leg); {
	case l == nil || l.State == clearing:
	case e.Err == nil && s.findLeg(func(l *leg) bool { return l.Anchor == e.Anchor || l.Onward == e.Anchor }) != nil:
		l.allocateAt = time.Time{} // An address's new holder cannot know what the last one gave out just before.
	case l.Anchor.IsValid():
		if e.Err == nil && s.needsOnward(l) && !s.View.Leaving(e.Anchor.Addr()) {
			l.Onward, l.allocateAt, s.out.Save = e.Anchor, time.Time{}, true
		}
	case e.Err == nil:
		l.Anchor, l.allocateAt = e.Anchor, time.Time{}
		s.renewKey(l)
		s.out.SaveSoon = s.Admitted
	case s.Record.AnsweredAt != nil || l.State == up:
		l.allocateAt = s.Now.Add(askAgain / 10)
	case l.Ours:
		s.legFailed(l, routing.Unavailable, false)
	default:
		s.end(routing.Unavailable, s.Now)
	}
}
