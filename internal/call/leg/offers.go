package leg

import (
	"net/netip"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

// crossPatience is how long a re-INVITE waits for the end of one of ours that it crossed.
const crossPatience = 2 * time.Second

// offers fits the leg's session to its anchor and its peer. Each leg has its own offer and answer, and only the codecs
// pass from one end to the other. This file takes the end's offers, and reinvite.go makes ours.
type offers struct{ Side }

func (s offers) site() session.Site {
	return session.Site{RTP: s.Advertised(s.Audio.Anchor), Rand: s.Rand, Codecs: s.TrunkOf(s.Leg).Codecs}
}

// firstFrame returns the frame of our first offer to the end.
func (s offers) firstFrame() sdp.Description {
	if s.isBrowser() {
		return sdp.ForBrowser()
	}
	if s.EncryptionOf(s.Leg).offered {
		return sdp.Description{Profile: sdp.Secure, Crypto: sdp.Crypto{Tag: 1, Suite: sdp.DefaultSuite}}
	}
	return sdp.Description{}
}

// setRemote takes the end's description. One that aims our audio at the cluster itself, or at an address that the
// end cannot have, is not refused, because a phone behind NAT may innocently share a private address with a
// server. Its audio goes only to where its own packets come from, or to an anchor of ours that names it in turn.
func (s offers) setRemote(d sdp.Description) {
	s.Session.Remote, s.Audio.Forbidden = d, d.RTP.IsValid() && s.forbids(&d)
}

func (s offers) forbids(d *sdp.Description) bool {
	ip := d.RTP.Addr()
	possible := ip.IsGlobalUnicast() || ip.IsLoopback() && s.Path.Flow.Remote.Addr().IsLoopback()
	return !possible || inside(s.View, d.RTP) || inside(s.View, d.RTCP())
}

func (s offers) takeAnswer(offer sdp.Description, version uint32, answer sdp.Description) bool {
	before := s.Session
	fits := s.Session.TakeAnswer(offer, version, answer)
	if fits {
		s.setRemote(s.Session.Remote)
		s.exchanged(&before)
		if s.Session.Codecs().Renumbers(before.Codecs()) {
			s.Call.Tell(s.Leg, WantsAnew) // It has not been asked for these numbers.
		}
	}
	return fits
}

// exchanged follows each offer and answer. At one that changes the session, the end may start its SRTP afresh.
func (s offers) exchanged(before *session.Session) {
	if s.State == Up {
		s.Session.NoteHold(before.Remote)
	}
	if before.Remote.Crypto.Suite != "" && (!before.Local.Equal(&s.Session.Local) || !before.Remote.Equal(&s.Session.Remote)) {
		s.Audio.Sending.Renegotiated()
	}
}

func (s offers) answerTo(offer sdp.Description) (sdp.Description, bool) {
	far := s.far()
	if offer.Codecs.OtherFax(s.Session.Remote.Codecs) && offer.Codecs.OtherFax(far.Session.Local.Codecs) {
		return sdp.Description{}, false
	}
	return s.Session.Answer(s.site(), offer, far.wish(offer))
}

// takeAhead answers an offer that fits none of the peer's codecs in use, with those of the given ones that it has.
// The peer then has to follow. Its own offer of T.38 is no answer, since that may have a higher version or rate.
func (s offers) takeAhead(offer sdp.Description, codecs sdp.Codecs) bool {
	if far := s.far(); far.waits() && offer.Codecs.OtherFax(far.Offered) {
		return false
	}
	answer, ok := s.Session.Answer(s.site(), offer, session.Peer{Codecs: codecs, Ptime: s.far().Session.Remote.Ptime})
	if ok {
		s.agree(offer, answer)
		s.Session.Leads = true
		s.Call.Tell(s.Leg, TakesLead)
	}
	return ok
}

// takeAtOnce is takeOffer for a request that cannot wait for the peer to be asked. A codec that the peer has named will do.
func (s offers) takeAtOnce(offer sdp.Description) bool {
	if s.takeOffer(offer) {
		return true
	}
	far := s.far()
	return s.takeAhead(offer, far.Session.Named()) || s.takeBehind(offer)
}

// takeBehind answers an end that has yet to follow its peer's change of codec, with the codecs that it still uses. No audio
// is lost by that, and it is asked to follow afterwards.
func (s offers) takeBehind(offer sdp.Description) bool {
	if far := s.far(); s.State != Up || s.Session.Codecs().Shared(far.Session.Wants()) != nil {
		return false
	}
	answer, ok := s.Session.Answer(s.site(), offer, session.Peer{Codecs: s.Session.Local.Codecs, Ptime: s.Session.Local.Ptime})
	if ok {
		s.agree(offer, answer)
	}
	return ok
}

// mustChange reports whether the end is to be asked for other codecs now. They change at one end at a time, or the two
// could swap for ever.
func (s offers) mustChange() bool {
	if !s.Session.Mismatches(s.wanted()) {
		return s.misnumbered()
	}
	if s.Session.Tried(s.Now) != nil {
		return true
	}
	far := s.far()
	follows := s.Session.Leads && !far.Session.Leads && !far.waits() && far.Session.Mismatches(s.Session.Wants()) && s.Session.Codecs().Shared(s.wanted()) == nil
	return !far.Asked && !follows
}

// misnumbered reports whether the end expects a codec under a number that its peer has refused. It is then offered the
// peer's, which most ends take for their own.
func (s offers) misnumbered() bool {
	own, far := &s.Session, s.far()
	return far.Answered && far.Session.RefusesChange && !own.RefusesChange && own.Codecs().Renumbers(far.Session.Local.Codecs)
}

// takeOffer answers an offer made in mid-call, if it can. A mere refresh changes nothing and needs no save.
func (s offers) takeOffer(offer sdp.Description) bool {
	answer, ok := s.answerTo(offer)
	if ok {
		s.agree(offer, answer)
	}
	return ok
}

func (s offers) agree(offer, answer sdp.Description) {
	s.NoteIf(!offer.Equal(&s.Session.Remote) || !answer.Equal(&s.Session.Local), Agreed)
	if !slices.Equal(offer.Codecs, s.Session.Remote.Codecs) {
		s.Call.Tell(s.Leg, WantsAnew)
	}
	if s.Out.first() {
		s.Out.Early.noteOffer(s.Leg, offer)
	}
	if in := s.In; in != nil && in.Exchange == session.OfferSent && s.Session.Remote.Known() {
		in.Exchange = session.AnswerSent // The answer in its ACK is older than this offer.
		s.Note(Agreed)
	}
	before := s.Session
	s.setRemote(offer)
	s.Session.SetLocal(answer, s.Rand)
	s.Session.RefusesChange, s.Session.Leads, s.Session.Unoffered = false, false, nil
	s.exchanged(&before)
}

// refusal returns that of a re-INVITE or UPDATE which comes at a bad time (RFC 3261 §14.2, RFC 3311 §5.2), if it does.
// A re-INVITE that crosses ours waits until the end has refused ours. With 491, linphone and pjsua would drop a
// hold, and an end that needs a new anchor would be silent through the back-off.
func (s offers) refusal(offer sdp.Description, invite bool) Reply {
	in, mayWait, described := s.In, invite && s.State == Up && !s.Out.replacing(), s.Session.Remote.Known()
	switch {
	case !invite && !offer.Known():
		return Reply{}
	case s.Out != nil && !mayWait && (invite || s.State == Up || !described) || s.Ack.Waiting():
		return Reply{Status: sipgo.StatusRequestPending}
	case in != nil && (!in.Final() && (invite || !in.Exchange.Described()) || in.Accepted() && !described), !invite && !s.Audio.Anchor.IsValid():
		return Reply{Status: sipgo.StatusInternalServerError, Fields: txn.Fields("").With("Retry-After", strconv.Itoa(s.Rand.IntN(3)))}
	case s.Session.Downgrades(offer):
		return Reply{Status: sipgo.StatusNotAcceptableHere}
	}
	return Reply{}
}

// reinvited takes the end's re-INVITE. We answer it ourselves, and the peer hears of it only if its codec must change.
func (s offers) reinvited(req *sipgo.Request, server txn.Server) {
	offer, refusal := s.readLaterOffer(req)
	if refusal.Status == 0 {
		refusal = s.refusal(offer, true)
	}
	if refusal.Status != 0 {
		s.Replies.give(s.Side, server, refusal)
		return
	}
	s.takeInvite(req, &Incoming{Server: server, Offer: offer})
}

func (s offers) takeInvite(req *sipgo.Request, in *Incoming) {
	s.In, in.Exchange, in.Before = in, session.Begin(in.Offer), &Refreshable{s.Target, s.Timer}
	if s.Out != nil {
		in.crossed = s.Now.Add(crossPatience)
		if !s.Out.Proceeding { // Ours or its refusal may be lost, and this may be the end's last copy.
			s.Out.send(s.Side)
		}
	}
	s.Path.StaleContact, s.Replacement.Callback = false, "" // Our 200 has the new Contact.
	s.refreshed(req)
	s.Call.Tell(s.Leg, WantsAnew)
}

func (s offers) updated(req *sipgo.Request) Reply {
	offer, refusal := s.readLaterOffer(req)
	if refusal.Status == 0 {
		refusal = s.refusal(offer, false)
	}
	if refusal.Status != 0 {
		return refusal
	}
	if offer.Known() && !s.takeAtOnce(offer) {
		return Reply{Status: sipgo.StatusNotAcceptableHere}
	}
	s.refreshed(req)
	return Reply{Status: sipgo.StatusOK, Refreshes: true, Described: offer.Known()}
}

// refreshed takes the target and the session timer of a re-INVITE or UPDATE.
func (s offers) refreshed(req *sipgo.Request) {
	target, timer := s.Target, s.Timer
	s.Refresh(&req.MessageData)
	s.Route().followDialog()
	if s.State == Up {
		s.Timer.Renew(session.RequestedTimer(req), s.Now)
	}
	s.Note(Learnt)
	s.NoteIf(s.Target != target || s.Timer.Seconds != timer.Seconds || s.Timer.Ours != timer.Ours, Agreed)
}

// inside reports whether an address and port are the cluster's own.
func inside(view *cluster.View, to netip.AddrPort) bool {
	if _, service := view.Addresses[to.Addr()]; service {
		return true
	}
	serves := func(e ident.Endpoint) bool {
		return e.Addr() == to.Addr() && to.Port()-e.Port() < uint16(ident.PortCount)
	}
	for _, address := range view.Addresses {
		if address.Public == to.Addr() {
			return true
		}
	}
	for _, server := range view.Servers {
		if serves(server.Endpoint) {
			return true
		}
	}
	for _, member := range view.Members.List {
		if serves(member.Endpoint) {
			return true
		}
	}
	return false
}
