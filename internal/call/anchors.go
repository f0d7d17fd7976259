package call

import (
	"slices"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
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
		Anchor: l.Anchor, Call: c.Record.ID, Epoch: c.Epoch, SignalIP: l.Flow.Remote.Addr(), Learnt: l.Learnt, Carrier: l.Trunk != "",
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
	return !l.Heard.Known() && l.Life.Answered() && !l.Ours && l.Told.Crypto.Suite == ""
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
