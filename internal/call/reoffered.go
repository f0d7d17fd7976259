package call

import (
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// crossPatience is how long a re-INVITE waits for the end of one of ours that it crossed.
const crossPatience = 2 * time.Second

// refreshable is what a re-INVITE changes beside the session.
type refreshable struct {
	Target  string       `cbor:"1,keyasint"`
	Session sessionTimer `cbor:"2,keyasint,omitzero"`
}

// reinvited takes an end's re-INVITE. We answer it ourselves, and the peer hears of it only if its codec must change.
func (s *step) reinvited(l *leg, req *sipgo.Request, server txn.Server) {
	offer, refusal := readOffer(req)
	if refusal.Status == 0 {
		refusal = s.mayOffer(l, offer, true)
	}
	if refusal.Status != 0 {
		s.reply(l, server, refusal)
		return
	}
	s.takeReinvite(l, req, server, offer)
}

func (s *step) takeReinvite(l *leg, req *sipgo.Request, server txn.Server, offer sdp.Description) {
	l.In = &incoming{Server: server, Offer: offer, Late: !offer.Known(), Before: &refreshable{l.Target, l.Session}}
	if l.Out != nil {
		l.In.crossed = s.Now.Add(crossPatience)
		if !l.Out.Proceeding { // Ours or its refusal may be lost, and this may be the end's last copy.
			s.sendInvite(l)
		}
	}
	l.Astray, l.Callback = false, "" // Our 200 has the new Contact.
	s.refreshed(l, req)
	if peer := s.peer(l); peer != nil {
		peer.Stubborn = false
	}
}

// mayOffer returns the refusal of a re-INVITE or UPDATE that comes at a bad time (RFC 3261 §14.2, RFC 3311 §5.2).
// A re-INVITE that crosses ours waits until the end has refused ours. With 491, linphone and pjsua would drop a
// hold, and an end that needs a new anchor would be silent through the back-off.
func (s *step) mayOffer(l *leg, offer sdp.Description, invite bool) reply {
	in, mayWait := l.In, invite && l.State == up && !l.Out.replacing()
	switch {
	case !invite && !offer.Known():
		return reply{}
	case l.Out != nil && !mayWait && (invite || l.State == up || !l.Heard.Known()) || l.Ack.Waiting:
		return reply{Status: sipgo.StatusRequestPending}
	case in != nil && (!in.Final() && (invite || !in.Described) || in.Accepted() && !l.Heard.Known()), !invite && !l.Anchor.IsValid():
		return reply{Status: sipgo.StatusInternalServerError, Fields: txn.Fields("").With("Retry-After", strconv.Itoa(s.Rand.IntN(3)))}
	case l.downgrades(offer):
		return reply{Status: sipgo.StatusNotAcceptableHere}
	}
	return reply{}
}

// downgrades reports whether an offer would take the encryption from a leg, which keeps it for life.
func (l *leg) downgrades(offer sdp.Description) bool {
	return offer.Known() && l.Heard.Crypto.Suite != "" && offer.Crypto.Suite == ""
}

// refreshed takes the target and the session timer of a re-INVITE or UPDATE.
func (s *step) refreshed(l *leg, req *sipgo.Request) {
	target, session := l.Target, l.Session
	l.Refresh(&req.MessageData)
	s.followDialog(l)
	if l.State == up {
		l.Session.renew(requestedSession(req), s.Now)
	}
	s.out.SaveSoon = true
	s.out.Save = s.out.Save || l.Target != target || l.Session.Seconds != session.Seconds || l.Session.Ours != session.Ours
}

func (s *step) answerReinvite(l *leg) {
	in, peer := l.In, s.peer(l)
	switch {
	case in.Late:
		offer := s.reoffer(l)
		offer.Direction = sdp.SendRecv // RFC 6337 §5.3.
		s.tell(l, offer)
		s.out.Save = true
	case s.takeOffer(l, in.Offer):
	case peer.Stubborn || peer.State != up:
		s.out.Save = true
		s.finish(l, sipgo.StatusNotAcceptableHere)
		return
	default:
		return
	}
	in.Described = true
	s.finish(l, sipgo.StatusOK)
}

// takeOffer answers an offer made in mid-call, if it can. A mere refresh changes nothing and needs no save.
func (s *step) takeOffer(l *leg, offer sdp.Description) bool {
	answer, ok := s.answerTo(l, offer)
	if !ok {
		return false
	}
	s.out.Save = s.out.Save || !offer.Equal(&l.Heard) || !answer.Equal(&l.Told)
	s.hear(l, offer)
	s.tell(l, answer)
	l.Holding, l.Stubborn = l.State == up && !offer.Direction.Receives(), false
	return true
}

func (s *step) updated(l *leg, req *sipgo.Request) reply {
	offer, refusal := readOffer(req)
	if refusal.Status == 0 {
		refusal = s.mayOffer(l, offer, false)
	}
	if refusal.Status != 0 {
		return refusal
	}
	if offer.Known() && !s.takeOffer(l, offer) {
		return reply{Status: sipgo.StatusNotAcceptableHere}
	}
	s.refreshed(l, req)
	return reply{Status: sipgo.StatusOK, Refreshes: true, Described: offer.Known()}
}
