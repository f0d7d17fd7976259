package leg

import (
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/coding"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const (
	// severedPatience is how long a callee is left with a caller who may be gone.
	severedPatience = 5 * time.Second
	// changePatience is how long a re-INVITE waits for the peer to take one of its codecs. Many ends give up after 32 s.
	changePatience = 25 * time.Second
	// ringingEvery repeats a provisional response, without which a proxy may cancel the call (RFC 3261 §13.3.1.1).
	ringingEvery = time.Minute
)

// Kind says what an end's INVITE is for.
type Kind uint8

// The kinds of INVITE.
const (
	Reinvite Kind = iota
	Initial
	Callback // It starts a dialog in place of the leg's.
)

// Provisional says how provisional responses are sent (RFC 3262).
type Provisional uint8

// Only one reliable response is unacknowledged at a time.
const (
	Unreliable Provisional = iota
	Reliable
	AwaitingPrack
)

// Connection says whether the caller may have given its INVITE up unheard: its connection failed while the call rang, or an
// outage outlasted any CANCEL.
type Connection uint8

// An OPTIONS in the early dialog finds out.
const (
	Intact Connection = iota
	Severed
	SeveredAndAsked
)

// Incoming is an INVITE from the end, until its final response is acknowledged. The methods that a leg calls at
// every step or for any message take a nil Incoming for none.
type Incoming struct {
	txn.Server `cbor:"1,keyasint"`
	Kind       Kind             `cbor:"17,keyasint,omitempty"`
	Exchange   session.Exchange `cbor:"18,keyasint,omitempty"`
	// Offer is a re-INVITE's, while it waits for the peer to take one of its codecs.
	Offer       sdp.Description `cbor:"4,keyasint,omitzero"`
	Fields      txn.Fields      `cbor:"6,keyasint,omitempty"` // Of a refusal.
	Provisional Provisional     `cbor:"19,keyasint,omitempty"`
	RSeq        uint32          `cbor:"8,keyasint,omitempty"`
	Connection  Connection      `cbor:"20,keyasint,omitempty"`
	// AckInDoubt says that the ACK may have gone to a server that died, so that its absence proves nothing.
	// Our own re-INVITE then waits for it only until grace.
	AckInDoubt bool `cbor:"10,keyasint,omitempty"`
	// Outages sums those since a first INVITE's 200, in which its ACK could not have come.
	Outages time.Duration `cbor:"13,keyasint,omitempty"`
	// Lapses is the end of a first INVITE's Expires (RFC 3261 §13.3.1).
	Lapses time.Time `cbor:"14,keyasint,omitzero"`
	// Before is what a refusal of a re-INVITE restores (RFC 3261 §12.2.2).
	Before *Refreshable `cbor:"15,keyasint,omitempty"`
	// Withdrawn says that a CANCEL has crossed its 200.
	Withdrawn bool `cbor:"30,keyasint,omitempty"`

	remindAt time.Time
	grace    time.Time
	crossed  time.Time // Until when it waits for our own re-INVITE.
	giveUp   time.Time // Until when a re-INVITE waits for its peer or its anchor.
	// signMayWait says that the call has yet to take events from before the third copy of its 200, among which the ACK may be.
	signMayWait bool
}

// Refreshable is what a re-INVITE changes beside the session.
type Refreshable struct {
	Target string        `cbor:"1,keyasint"`
	Timer  session.Timer `cbor:"2,keyasint,omitzero"`
}

func (in *Incoming) first() bool { return in != nil && in.Kind == Initial }

// Unanswered reports whether it is a first INVITE that has no final response.
func (in *Incoming) Unanswered() bool { return in.first() && !in.Final() }

// AskedIfWaiting reports whether the leg is a caller's that has yet to say whether it has given up.
func (l *Leg) AskedIfWaiting() bool {
	return l.In.Unanswered() && (l.In.Connection == Severed || l.In.Connection == SeveredAndAsked && len(l.Queue) > 0)
}

func (in *Incoming) deadline() time.Time {
	if in == nil {
		return time.Time{}
	}
	return txn.Earliest(in.Deadline(), in.grace, in.crossed, in.giveUp, in.remindAt, in.Lapses)
}

// TakeFirst takes the offer and the session timer of a first INVITE that is not refused.
func (in *Incoming) TakeFirst(s Side, req *sipgo.Request, offer sdp.Description) {
	s.offers().setRemote(offer)
	in.Exchange, s.Timer = session.Begin(offer), session.RequestedTimer(req)
	s.Route().FindDevice()
}

// send sends, or repeats, the last response.
func (in *Incoming) send(s Side) {
	if in.Status == 0 {
		return
	}
	if in.Status == sipgo.StatusTrying || in.Status >= 300 {
		s.wire().respond(&in.Server, txn.Content{Fields: in.Fields})
		return
	}
	content := txn.Content{Fields: s.wire().introduction()}
	if in.Kind != Reinvite {
		content.Fields += s.RecordRoute()
	}
	if in.Final() {
		content.Fields += s.Timer.ResponseFields()
	} else if in.Provisional != Unreliable {
		content.Fields = content.Fields.With("Require", "100rel").With("RSeq", strconv.FormatUint(uint64(in.RSeq), 10))
	}
	if in.Exchange.Described() {
		content = s.Session.LocalContent(content.Fields)
	}
	s.wire().respond(&in.Server, content)
}

// Finish gives the final response.
func (in *Incoming) Finish(s Side, status int) {
	if in.Before != nil && status >= 300 {
		s.Target, s.Timer = in.Before.Target, in.Before.Timer
		s.Route().followDialog()
	}
	if !in.first() {
		s.Replies.finish(s, in.Seq, status)
	} else if status >= 300 {
		in.giveReason(s)
	}
	in.Status, in.Offer, in.Provisional, in.Before = status, sdp.Description{}, min(in.Provisional, Reliable), nil
	in.Lapses, in.remindAt, in.crossed, in.giveUp = time.Time{}, time.Time{}, time.Time{}, time.Time{}
	in.AwaitAck(s.Now)
	in.send(s)
}

func (in *Incoming) settle(s Side) {
	if in == nil || in.Final() {
		return
	}
	if !in.first() && in.giveUp.IsZero() {
		in.giveUp = s.Now.Add(changePatience)
	}
	switch {
	case !s.Audio.Anchor.IsValid():
	case in.first():
		in.settleFirst(s)
	case s.Out == nil:
		if in.crossed = (time.Time{}); !s.offers().revive(in.Offer.WebRTC != nil && in.Kind == Reinvite) {
			in.settleReinvite(s)
		}
	}
	if in.Connection == Severed && s.State == Ringing && in.Status > sipgo.StatusTrying {
		in.Connection = SeveredAndAsked
		s.Queue.Add(sipgo.OPTIONS, txn.Content{})
	}
	// 100 Trying stops the retransmissions from which another server could learn of the request.
	if s.In != nil && in.Status == 0 && (s.Saving() == SaveFirst || !in.first() || s.Call.Status().Admitted) {
		s.NoteIf(!in.first(), Decided)
		in.Status = sipgo.StatusTrying
		in.send(s)
	}
}

func (in *Incoming) settleFirst(s Side) {
	far := s.far()
	answered := far.Answered
	if in.Provisional == AwaitingPrack && (in.Exchange.Described() || !answered) {
		return // RFC 3262 §3.
	}
	news := !in.Exchange.Described() && far.Source != Nothing && (answered || !in.Exchange.Delayed())
	if news && !in.Describe(s) {
		s.Call.End(routing.Incompatible, s.Now)
		return
	}
	switch progress := s.Call.Status().Progress; {
	case answered:
		s.Call.CallerAnswered()
		in.Accept(s, !news)
	case progress == 0 || progress == in.Status && !news && !in.remindAt.IsZero():
	case in.Provisional != Unreliable && in.Exchange.Delayed(): // The first reliable response would need an offer, and we have none yet.
	default:
		s.NoteIf(in.Provisional != Unreliable, Requested) // Its RSeq.
		if in.Status, in.remindAt = progress, s.Now.Add(ringingEvery); in.Provisional != Unreliable {
			in.RSeq, in.Provisional = in.RSeq+1, AwaitingPrack
			in.AwaitAck(s.Now)
		}
		in.send(s)
	}
}

// Describe makes the description for the responses to a first INVITE, and reports whether the far end's codecs allow one.
func (in *Incoming) Describe(s Side) bool {
	o, far := s.offers(), s.far()
	var d sdp.Description
	ok := true
	if theirs := &far.Session; in.Exchange.Delayed() {
		farListed := slices.ContainsFunc(s.Call.Legs(), func(l *Leg) bool { return l.State == Up && len(s.TrunkOf(l).Codecs) > 0 })
		codecs := coding.LateOffer(theirs, s.asCallee(), farListed)
		d = s.Session.Describe(o.site(), o.firstFrame(), codecs, theirs.Remote.Ptime)
	} else if d, ok = o.answerTo(s.Session.Remote); !ok {
		return false
	}
	s.Session.SetLocal(d, s.Rand)
	in.Exchange = in.Exchange.Sent()
	s.Note(Agreed)
	return ok
}

// Accept gives a first INVITE its 200 OK, which follows the save that makes the call one that survives.
func (in *Incoming) Accept(s Side, earlyMedia bool) {
	s.State, s.NeedsBye = Up, true
	s.Note(LegsChanged)
	s.Life.CallerAnswered(s.Now.UTC(), earlyMedia)
	if s.IsPhone() && s.Path.Device == "" {
		s.Locate(s.Phone()) // It could not be recognised once a NAT has changed its flow and its Contact.
	}
	s.Timer.Restart(s.Now)
	if in.Finish(s, sipgo.StatusOK); in.Connection != Intact {
		in.Expires = s.Now.Add(severedPatience)
	}
}

func (in *Incoming) settleReinvite(s Side) {
	switch far := s.far(); {
	case in.Exchange.Delayed():
		s.Session.SetLocal(s.offers().solicited(), s.Rand)
		s.Note(Agreed)
	case s.offers().takeOffer(in.Offer):
	case far.waits():
		// Each would wait for the other to be asked, which no end can be while its own re-INVITE is pending.
		if !s.offers().takeAhead(in.Offer, far.Offered) {
			s.Note(Decided)
			in.Finish(s, sipgo.StatusRequestPending)
			return
		}
	case far.Session.RefusesChange || !far.Answered || far.Source == Player:
		s.Call.Tell(s.Leg, WantsAnew) // It has refused only this offer's codecs.
		if !s.offers().takeBehind(in.Offer) {
			in.Finish(s, sipgo.StatusNotAcceptableHere)
			return
		}
	default:
		return
	}
	in.Exchange = in.Exchange.Sent()
	in.Finish(s, sipgo.StatusOK)
}

// solicited returns the offer for a re-INVITE that has none. The peer's other codecs follow those in use (RFC 3261 §14.2),
// but only those that a recording or a mixer could go on with.
func (s offers) solicited() sdp.Description {
	offer := s.reoffer()
	offer.Direction = sdp.SendRecv // RFC 6337 §5.3.
	if inUse := s.Session.Codecs(); offer.Codecs.Shared(inUse) == nil {
		offer.Codecs = offer.Codecs.With(inUse) // The end cannot refuse this offer.
	}
	if far := s.far(); far.Answered && !far.Session.RefusesChange && !offer.Codecs.Fax() && offer.WebRTC == nil {
		offer.Codecs = offer.Codecs.With(far.Session.Named().Shared(coding.Own))
		if listed := s.site().Codecs; s.Session.Codecs().HasNamed(listed) {
			offer.Codecs = offer.Codecs.Only(listed)
		}
	}
	return offer
}

func (in *Incoming) acked(s Side, req *sipgo.Request) {
	if in == nil || !in.Final() || in.Seq != req.CSeq().SeqNo {
		return
	}
	s.In = nil
	s.NoteIf(!s.Call.Status().Ended, Learnt)
	if in.first() {
		s.Life.Acknowledged(s.Arrived)
		s.Route().FindDevice() // Its INVITE may have come before its registration was stored.
	} else if in.Accepted() {
		s.Reinvite.Refusals = 0 // Its dialog is not stuck, whatever 491 is still on its way.
	}
	if !in.Exchange.Delayed() || !in.Accepted() || s.State != Up {
		return
	}
	answer, _ := readAudioOrFax(&req.MessageData)
	switch {
	case s.offers().takeAnswer(s.Session.Local, s.Session.Origin.Version, answer):
		s.Note(Agreed)
	case !s.Session.Remote.Known():
		s.Call.End(routing.Incompatible, s.Now)
	}
}

func (in *Incoming) pracked(s Side, req *sipgo.Request) Reply {
	rack := strings.Fields(sip.Value(req, "RAck"))
	if s.State == Up && !s.Ours && (in == nil || in.Kind == Reinvite) && len(rack) > 0 && len(req.Body()) == 0 {
		return Reply{Status: sipgo.StatusOK} // Its ACK has overtaken it, and 481 could make the end hang up (RFC 3262 §3).
	}
	if in == nil || in.RSeq == 0 || len(rack) == 0 || rack[0] != strconv.FormatUint(uint64(in.RSeq), 10) {
		return Reply{Status: sipgo.StatusCallTransactionDoesNotExists}
	}
	if in.Provisional == AwaitingPrack {
		in.Provisional, in.Timer = Reliable, txn.Timer{}
		s.Note(Decided) // No copy of that response would draw another PRACK.
	}
	// A PRACK cannot refuse its offer (RFC 3262 §5), so one that we cannot take gets the last answer again.
	offer, _ := readDescription(&req.MessageData)
	if offer.Known() && in.Exchange.Described() && s.offers().refusal(offer, false).Status == 0 {
		s.offers().takeAtOnce(offer)
	}
	return Reply{Status: sipgo.StatusOK, Described: offer.Known()}
}

func (in *Incoming) cancelled(s Side, server txn.Server) {
	if server.Status = sipgo.StatusOK; server.Seq >= s.NextRemote {
		server.Status = sipgo.StatusCallTransactionDoesNotExists
	}
	pending := in != nil && in.Seq == server.Seq && !in.Final()
	if pending || s.Call.Status().Admitted {
		s.wire().respond(&server, txn.Content{})
	}
	// A re-INVITE that waits for the peer runs to its end, since the peer may already have changed (RFC 6141 §3.8).
	if pending && in.first() {
		s.Call.Cancelled(s.Arrived)
	} else if in.first() && in.Seq == server.Seq {
		if s.Unconfirmed() {
			in.Withdrawn = true
			s.Note(Learnt)
		}
		if s.Path.Guessed { // No copy of the final response may have got through its NAT, which admits this flow.
			s.Route().followPhone(server.Flow)
			in.send(s)
		}
	}
}

func (in *Incoming) tick(s Side) {
	if in == nil {
		return
	}
	// Every takeover restarts the transaction's timer, so this limit rests on what is stored.
	if s.Unconfirmed() && s.TakenUntil().Sub(s.Life.Seen) > txn.Timeout+in.Outages {
		s.Presence().vanish()
	}
	in.signMayWait = s.Backlog > 0 && s.TakenUntil().Sub(s.Life.Answer.Given) < 3*txn.T1
	txn.Expired(&in.grace, s.Now)
	txn.Expired(&in.remindAt, s.Now)
	if txn.Expired(&in.Lapses, s.TakenUntil()) {
		s.Call.End(routing.Cancelled, s.Now)
	}
	if txn.Expired(&in.crossed, s.TakenUntil()) {
		in.Finish(s, sipgo.StatusRequestPending)
	}
	if txn.Expired(&in.giveUp, s.TakenUntil()) {
		s.Note(Decided)
		in.Finish(s, sipgo.StatusNotAcceptableHere)
	}
	if s.putsOff(in.Expires) {
		return
	}
	switch in.Tick(s.Now) {
	case txn.Resend:
		in.send(s)
		s.Route().check()
	case txn.TimedOut:
		in.timedOut(s)
	}
}

// timedOut is for a response that was never acknowledged. RFC 3261 §13.3.1.4 ends the call, but an end whose audio flows
// has evidently had the 200, and an ACK that is in doubt may have been sent by one that has given another sign of that.
func (in *Incoming) timedOut(s Side) {
	if !in.Final() && s.Call.Status().Emergency && !s.far().Answered {
		in.AwaitAck(s.Now)
		return
	}
	if !in.Final() {
		s.Call.End(routing.Failure{Status: sipgo.StatusGatewayTimeout, Cause: routing.Vanished.Cause}, s.Now)
		return
	}
	s.In = nil
	described := s.Session.Remote.Known()
	excused := described && in.Connection == Intact && in.AckInDoubt && s.Life.Confirmed()
	if in.Accepted() && s.State == Up && (!described && !s.AwaitsAnswer() || !excused && !s.Life.Audible(s.TakenUntil())) {
		s.Presence().vanish()
	}
}
