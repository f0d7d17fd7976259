package call

import (
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

const (
	// severedPatience is how long a callee is left with a caller who may be gone.
	severedPatience = 5 * time.Second
	// ringingEvery repeats a provisional response, without which a proxy may cancel the call (RFC 3261 §13.3.1.1).
	ringingEvery = time.Minute
)

// incoming is an INVITE from the end, until its final response is acknowledged.
type incoming struct {
	txn.Server `cbor:"1,keyasint"`
	First      bool `cbor:"2,keyasint,omitempty"`
	// Late says that the INVITE had no offer, so that ours is in the 200 and the answer in the ACK.
	Late bool `cbor:"3,keyasint,omitempty"`
	// Offer is a re-INVITE's, while it waits for the peer to take one of its codecs.
	Offer sdp.Description `cbor:"4,keyasint,omitzero"`
	// Described says that the responses carry the leg's Told.
	Described bool       `cbor:"5,keyasint,omitempty"`
	Fields    txn.Fields `cbor:"6,keyasint,omitempty"` // Of a refusal.
	// Reliable provisional responses (RFC 3262) are numbered by RSeq, and only one is Unacked at a time.
	Reliable bool   `cbor:"7,keyasint,omitempty"`
	RSeq     uint32 `cbor:"8,keyasint,omitempty"`
	Unacked  bool   `cbor:"9,keyasint,omitempty"`
	// Doubtful says that the ACK may have gone to a server that died, so that its absence proves nothing.
	// Our own re-INVITE then waits for it only until grace.
	Doubtful bool `cbor:"10,keyasint,omitempty"`
	// Severed says that the connection failed while the call rang, which makes many phones give the INVITE up.
	// Asked says that an OPTIONS in the early dialog has been sent to find out.
	Severed bool `cbor:"11,keyasint,omitempty"`
	Asked   bool `cbor:"12,keyasint,omitempty"`
	// Excused sums the outages since a first INVITE's 200, in which its ACK could not have come.
	Excused time.Duration `cbor:"13,keyasint,omitempty"`
	// Lapses is the end of a first INVITE's Expires (RFC 3261 §13.3.1).
	Lapses time.Time `cbor:"14,keyasint,omitzero"`
	// Before is what a refusal of a re-INVITE restores (RFC 3261 §12.2.2).
	Before *refreshable `cbor:"15,keyasint,omitempty"`
	// Opens says that it starts a dialog, though it is not the First: the end has called back.
	Opens bool `cbor:"16,keyasint,omitempty"`

	remindAt time.Time
	grace    time.Time
	crossed  time.Time // Until when it waits for our own re-INVITE.
}

// accept begins the transaction of an end's request. A carrier that does not ask for symmetric responses
// gets them on the port in its Via (RFC 3261 §18.2.2).
func (s *step) accept(l *leg, req *sipgo.Request, flow sip.Flow) txn.Server {
	server := txn.Accept(req, flow, l.LocalTag)
	if via := req.Via(); !l.isPhone() && flow.Transport == sip.UDP && !via.Params.Has("rport") {
		if sentBy, ok := sip.UDP.Literal(via.SentBy()); ok && sentBy.Addr() == flow.Remote.Addr() {
			server.Flow.Remote = sentBy
		}
	}
	return server
}

// sendResponse sends, or repeats, the last response to the end's INVITE.
func (s *step) sendResponse(l *leg) {
	in := l.In
	if in.Status == 0 {
		return
	}
	if in.Status == sipgo.StatusTrying || in.Status >= 300 {
		s.respond(l, &in.Server, txn.Content{Fields: in.Fields})
		return
	}
	fields := s.introduction(l)
	if in.First || in.Opens {
		fields += l.RecordRoute()
	}
	if in.Final() {
		fields += l.Session.responseFields()
	} else if in.Reliable {
		fields = fields.With("Require", "100rel").With("RSeq", strconv.FormatUint(uint64(in.RSeq), 10))
	}
	if in.Described {
		s.respond(l, &in.Server, l.body(fields, &l.Told, l.Origin.Version))
	} else {
		s.respond(l, &in.Server, txn.Content{Fields: fields})
	}
}

func (s *step) finish(l *leg, status int) {
	in := l.In
	if in.Before != nil && status >= 300 {
		l.Target, l.Session = in.Before.Target, in.Before.Session
		s.followDialog(l)
	}
	in.Status, in.Offer, in.Unacked, in.Before = status, sdp.Description{}, false, nil
	in.Lapses, in.remindAt, in.crossed = time.Time{}, time.Time{}, time.Time{}
	in.AwaitAck(s.Now)
	s.sendResponse(l)
}

// settleAnswer gives the end's INVITE the best response that the call has for it.
func (s *step) settleAnswer(l *leg) {
	in := l.In
	if in == nil || in.Final() {
		return
	}
	switch {
	case !l.Anchor.IsValid():
	case in.First:
		s.answerCaller(l)
	case l.Out == nil:
		in.crossed = time.Time{}
		s.answerReinvite(l)
	}
	if in.Severed && !in.Asked && l.State == ringing && in.Status > sipgo.StatusTrying {
		in.Asked = true
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
	// 100 Trying stops the retransmissions from which another server could learn of the request.
	if l.In != nil && in.Status == 0 && (s.out.Save || s.Admitted && in.First || !in.First) {
		s.out.Save = s.out.Save || !in.First
		in.Status = sipgo.StatusTrying
		s.sendResponse(l)
	}
}

func (s *step) answerCaller(l *leg) {
	in, peer := l.In, s.peer(l)
	answered := peer != nil && peer.State == up
	if in.Unacked && (in.Described || !answered) {
		return // RFC 3262 §3.
	}
	news := false
	if !in.Described && peer != nil && (answered || !in.Late) {
		d, ok := s.describeToCaller(l, peer)
		if !ok {
			s.end(routing.Incompatible, s.Now)
			return
		}
		s.tell(l, d)
		in.Described, news = true, true
	}
	switch {
	case answered:
		s.answerCall(l, !news)
	case s.Hunt == nil || s.Hunt.Progress == 0 || s.Hunt.Progress == in.Status && !news && !in.remindAt.IsZero():
	case in.Reliable && in.Late: // The first reliable response would need an offer, and we have none yet.
	default:
		if in.Status, in.remindAt = s.Hunt.Progress, s.Now.Add(ringingEvery); in.Reliable {
			in.RSeq, in.Unacked = in.RSeq+1, true
			in.AwaitAck(s.Now)
		}
		s.sendResponse(l)
	}
}

func (s *step) describeToCaller(l, peer *leg) (sdp.Description, bool) {
	if l.In.Late {
		return s.describe(l, s.firstOffer(l), peer.Heard.Codecs.With(peer.Told.Codecs), peer.Heard.Ptime), true
	}
	return s.answerTo(l, l.Heard)
}

// answerCall passes the 200 OK on, after the save that makes the call one that survives.
func (s *step) answerCall(l *leg, earlyMedia bool) {
	at := s.Now.UTC()
	s.Record.AnsweredAt, s.out.Save = &at, true
	if tenant, _ := s.Directory.Tenant(s.Record.Tenant); !s.Emergency {
		s.Until = s.Now.Add(routing.MaxCall(tenant))
	}
	s.answerLeg(l, earlyMedia)
}

// answerLeg accepts an end's first INVITE.
func (s *step) answerLeg(l *leg, earlyMedia bool) {
	l.State, l.OwesBye, l.Checked = up, true, true
	l.Life.CallerAnswered(s.Now.UTC(), earlyMedia)
	if l.isPhone() && l.Device == "" {
		s.locate(l.phone()) // It could not be recognised once a NAT has changed its flow and its Contact.
	}
	l.Session.restart(s.Now)
	if s.finish(l, sipgo.StatusOK); l.In.Severed {
		l.In.Expires = s.Now.Add(severedPatience)
	}
}

// unconfirmed reports whether the leg is a caller's that has not acknowledged its 200.
func (l *leg) unconfirmed() bool { return l.In != nil && l.In.First && l.State == up }

func (s *step) acked(l *leg, req *sipgo.Request, at time.Time) {
	in := l.In
	if in == nil || !in.Final() || in.Seq != req.CSeq().SeqNo {
		return
	}
	l.In, s.out.SaveSoon = nil, !s.Ended
	if in.First {
		l.Life.Acknowledged(at)
		s.findDevice(l) // Its INVITE may have come before its registration was stored.
	}
	if !in.Late || !in.Accepted() || l.State != up {
		return
	}
	answer, _ := readDescription(&req.MessageData)
	switch {
	case s.takeAnswer(l, l.Told, l.Origin.Version, answer):
		l.Holding, s.out.Save = !in.First && !answer.Direction.Receives(), true
	case !l.Heard.Known():
		s.end(routing.Incompatible, s.Now)
	}
}

func (s *step) pracked(l *leg, req *sipgo.Request) reply {
	in, rack := l.In, strings.Fields(header(req, "RAck"))
	if in == nil || in.RSeq == 0 || len(rack) == 0 || rack[0] != strconv.FormatUint(uint64(in.RSeq), 10) {
		return reply{Status: sipgo.StatusCallTransactionDoesNotExists}
	}
	if in.Unacked {
		in.Unacked, in.Timer = false, txn.Timer{}
	}
	// A PRACK cannot refuse its offer (RFC 3262 §5), so one that we cannot take gets the last answer again.
	offer, _ := readDescription(&req.MessageData)
	if offer.Known() && in.Described && s.mayOffer(l, offer, false).Status == 0 {
		s.takeOffer(l, offer)
	}
	return reply{Status: sipgo.StatusOK, Described: offer.Known()}
}

func (s *step) cancelled(l *leg, server txn.Server, at time.Time) {
	in := l.In
	if server.Status = sipgo.StatusOK; server.Seq >= l.NextRemote {
		server.Status = sipgo.StatusCallTransactionDoesNotExists
	}
	pending := in != nil && in.Seq == server.Seq && !in.Final()
	if s.Admitted || pending {
		s.respond(l, &server, txn.Content{})
	}
	// A re-INVITE that waits for the peer runs to its end, since the peer may already have changed (RFC 6141 §3.8).
	if pending && in.First {
		s.end(byCaller, at)
	}
}

func (s *step) tickIncoming(l *leg) {
	in := l.In
	if in == nil {
		return
	}
	// Every takeover restarts the transaction's timer, so this limit rests on what is stored.
	if l.unconfirmed() && s.Now.Sub(l.Life.Seen) > txn.Timeout+in.Excused {
		s.vanish(l)
	}
	s.expired(&in.grace)
	s.expired(&in.remindAt)
	if s.expired(&in.Lapses) {
		s.end(byCaller, s.Now)
	}
	if s.expired(&in.crossed) {
		s.out.Save = true
		s.finish(l, sipgo.StatusRequestPending)
	}
	switch in.Tick(s.Now) {
	case txn.Resend:
		s.sendResponse(l)
		s.checkFlow(l)
	case txn.TimedOut:
		if !in.Final() {
			s.end(routing.Failure{Status: sipgo.StatusGatewayTimeout, Cause: vanished.Cause}, s.Now)
			return
		}
		l.In = nil
		// RFC 3261 §13.3.1.4 ends the call, but an end whose audio flows has evidently had the response.
		if in.Accepted() && l.State == up && (!l.Heard.Known() && !l.presumed() || (!l.Heard.Known() || in.Severed || !in.Doubtful) && !l.Life.Audible(s.Now)) {
			s.vanish(l)
		}
	}
}
