package call

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

const (
	maxQueued   = 32 // Past this, an end's DTMF is refused.
	keptReplies = 4
	maxInfo     = 512
)

// request is one of ours, other than INVITE and ACK. It has no Seq until it is sent.
type request struct {
	txn.Client  `cbor:"1,keyasint"`
	Content     txn.Content `cbor:"2,keyasint,omitzero"`
	Credentials credentials `cbor:"3,keyasint,omitzero"`
}

// reply is our final response to a request that was answered at once.
type reply struct {
	Seq    uint32     `cbor:"1,keyasint"`
	Status int        `cbor:"2,keyasint"`
	Fields txn.Fields `cbor:"3,keyasint,omitempty"`
	// Refreshes adds our Contact and the session timer, and Described the leg's Told.
	Refreshes bool `cbor:"4,keyasint,omitempty"`
	Described bool `cbor:"5,keyasint,omitempty"`
}

type sentReply struct {
	server txn.Server
	reply  reply
	at     time.Time
}

func (s *step) received(e Received) {
	l := s.legOf(e.Message)
	req, isRequest := e.Message.(*sipgo.Request)
	res, _ := e.Message.(*sipgo.Response)
	if l != nil && e.Flow == l.Flow {
		l.Guessed = false
	}
	switch {
	case l != nil && isRequest && l.CallID != req.CallID().Value() && req.IsInvite() && callbackIn(req) != "":
		s.calledBack(l, req, e)
	case l != nil && isRequest && l.CallID != req.CallID().Value(): // It has overtaken the new dialog's 200, and comes again.
	case l == nil || isRequest && req.From().Params.GetOr("tag", "") != l.RemoteTag:
		if s.Admitted && (l != nil || !s.GaveAway) {
			s.out.Send = append(s.out.Send, Stray(s.View, e.Message, e.Flow)...)
		}
	case isRequest:
		s.request(l, req, e)
	default:
		if !dialogFailed(res.StatusCode) && res.StatusCode != sipgo.StatusTrying {
			if l.search = (search{}); res.CSeq().SeqNo > l.DoubtedSeq {
				s.answered(l, e.At)
			}
			if res.IsSuccess() && res.CSeq().MethodName == sipgo.INVITE {
				s.answerArrived(l, e.At)
			}
		}
		if res.CSeq().MethodName == sipgo.INVITE {
			s.inviteResponse(l, res, e.Flow)
		} else {
			s.response(l, res)
		}
	}
}

// Stray returns what to send for a message of a dialog that is over: for a response to an INVITE, whatever
// ends the dialog at the other side too (RFC 3261 §13.2.2.4); 200 for a repeated BYE; 481 for other requests.
func Stray(view *cluster.View, m sipgo.Message, flow sip.Flow) []Message {
	s := step{Env: &Env{View: view}}
	switch m := m.(type) {
	case *sipgo.Request:
		server := txn.Accept(m, flow, "gone")
		if server.Status = sipgo.StatusCallTransactionDoesNotExists; m.Method == sipgo.BYE {
			server.Status = sipgo.StatusOK
		}
		if !m.IsAck() {
			s.respond(&leg{}, &server, txn.Content{})
		}
	case *sipgo.Response:
		if m.CSeq().MethodName == sipgo.INVITE {
			s.dismiss(m, flow, func() uint32 { return m.CSeq().SeqNo + 1 })
		}
	}
	return s.out.Send
}

// dismiss ends the dialog of a response to an INVITE that we no longer want answered. next numbers its BYE.
func (s *step) dismiss(res *sipgo.Response, flow sip.Flow, next func() uint32) {
	l := &leg{Dialog: dialog.Answered(res), Flow: flow}
	if res.IsProvisional() {
		invite := l.Dialog
		invite.RemoteTag, invite.Routes = "", nil
		s.send(l, &invite, dialog.Request{Method: sipgo.CANCEL, Seq: l.Seq})
	} else {
		s.send(l, &l.Dialog, dialog.Request{Method: sipgo.ACK, Seq: l.Seq, OwnBranch: res.IsSuccess()})
	}
	// An end that has refused one CANCEL repeats that refusal, so its early dialog gets BYE too (§15).
	if res.StatusCode < 300 && l.RemoteTag != "" {
		s.send(l, &l.Dialog, dialog.Request{Method: sipgo.BYE, Seq: next(), OwnBranch: true})
	}
}

func (s *step) request(l *leg, req *sipgo.Request, e Received) {
	if req.IsAck() {
		s.acked(l, req, e.At)
		return
	}
	server := s.accept(l, req, e.Flow)
	earlier := slices.IndexFunc(l.Replies, func(r reply) bool { return r.Seq == server.Seq })
	switch {
	case req.IsCancel():
		s.cancelled(l, server, e.At)
	case l.In != nil && l.In.Seq == server.Seq && req.IsInvite():
		// The end may have found another way to us, when the first one failed.
		l.In.Flow = server.Flow
		s.followPhone(l, e.Flow)
		s.sendResponse(l)
	case earlier >= 0:
		s.sendReply(l, server, l.Replies[earlier])
	case req.IsInvite() && (server.Seq+1 == l.NextRemote || !req.To().Params.Has("tag")):
		// A copy that its own ACK overtook.
	case !s.Admitted:
	case server.Seq < l.NextRemote:
		s.sendReply(l, server, reply{Status: sipgo.StatusInternalServerError})
	default:
		l.NextRemote = server.Seq + 1
		if l.Rehomed = false; req.Method != sipgo.PRACK {
			s.answerArrived(l, e.At)
		}
		s.followPhone(l, e.Flow)
		s.newRequest(l, req, server, e)
		if l.dates(e) && !l.Bill.gone() { // An ACK or a copy proves nothing: an end sends those after it has hung up, too.
			l.Alive = latest(l.Alive, e.At)
		}
	}
}

func (s *step) newRequest(l *leg, req *sipgo.Request, server txn.Server, e Received) {
	ok := reply{Status: sipgo.StatusOK}
	switch {
	case req.Method == sipgo.BYE:
		s.reply(l, server, ok)
		s.hungUp(l, e)
	case req.Method == sipgo.PRACK:
		s.reply(l, server, s.pracked(l, req))
	case l.State == clearing:
		s.reply(l, server, reply{Status: sipgo.StatusRequestTerminated})
	case req.Method == sipgo.INVITE:
		s.reinvited(l, req, server)
	case req.Method == sipgo.UPDATE:
		s.reply(l, server, s.updated(l, req))
	case req.Method == sipgo.REFER:
		s.reply(l, server, s.referred(l, req))
	case req.Method == sipgo.INFO:
		s.reply(l, server, s.informed(l, req))
	case req.Method == sipgo.OPTIONS || req.Method == sipgo.NOTIFY:
		s.reply(l, server, ok)
	default:
		s.reply(l, server, reply{Status: sipgo.StatusMethodNotAllowed, Fields: txn.Fields("").With("Allow", allowed)})
	}
}

func (s *step) reply(l *leg, server txn.Server, r reply) {
	r.Seq = server.Seq
	l.Replies = append(l.Replies[max(0, len(l.Replies)-keptReplies+1):], r)
	s.sendReply(l, server, r)
	if server.Flow.Transport != sip.UDP {
		l.replied = sentReply{server, r, s.Now}
	}
}

func (s *step) sendReply(l *leg, server txn.Server, r reply) {
	content := txn.Content{Fields: r.Fields}
	if r.Refreshes {
		content.Fields += s.introduction(l) + l.Session.responseFields()
	}
	if r.Described {
		content = l.body(content.Fields, &l.Told, l.Origin.Version)
	}
	server.Status = r.Status
	s.respond(l, &server, content)
}

// informed passes DTMF on to the peer. It is not saved: a digit sent twice is worse than one lost.
func (s *step) informed(l *leg, req *sipgo.Request) reply {
	kind, _ := contentType(&req.MessageData)
	switch peer := s.peer(l); {
	case len(req.Body()) == 0:
	case kind != "application/dtmf-relay" && kind != "application/dtmf" || len(req.Body()) > maxInfo:
		return reply{Status: sipgo.StatusUnsupportedMediaType, Fields: txn.Fields("").With("Accept", "application/dtmf-relay, application/dtmf")}
	case peer == nil || peer.RemoteTag == "":
	case len(peer.Queue) >= maxQueued:
		return reply{Status: sipgo.StatusInternalServerError, Fields: txn.Fields("").With("Retry-After", "1")}
	default:
		peer.enqueue(sipgo.INFO, txn.Content{Type: kind, Body: req.Body()})
	}
	return reply{Status: sipgo.StatusOK}
}

func (l *leg) enqueue(method sipgo.RequestMethod, content txn.Content) {
	l.Queue = append(l.Queue, &request{Client: txn.Client{Method: method}, Content: content})
}

func (l *leg) dropQueued(methods ...sipgo.RequestMethod) {
	l.Queue = slices.DeleteFunc(l.Queue, func(r *request) bool { return slices.Contains(methods, r.Method) })
}

// requesting reports whether one of the queue's requests is in flight.
func (l *leg) requesting() bool { return len(l.Queue) > 0 && l.Queue[0].Seq != 0 }

// withdraw gives up the request in flight, of which no copy may follow a higher CSeq. What must arrive goes again
// under a new number. A digit sent twice is worse than one lost.
func (l *leg) withdraw() {
	if !l.requesting() {
		return
	}
	if r := l.Queue[0]; r.Method == sipgo.INFO || r.Method == sipgo.OPTIONS {
		l.Queue = l.Queue[1:]
	} else {
		r.Client, r.Credentials = txn.Client{Method: r.Method}, credentials{}
	}
}

func (s *step) settleQueue(l *leg) {
	if len(l.Queue) == 0 || l.requesting() {
		return
	}
	if l.Out != nil && !l.Out.first() && !l.Out.Proceeding {
		return // It would overtake a re-INVITE whose first copy was lost, which the end would then refuse.
	}
	if r := l.Queue[0]; r.Method == sipgo.CANCEL {
		r.Seq = l.Out.Seq
	} else {
		r.Seq = l.Next()
	}
	s.startRequest(l)
}

func (s *step) startRequest(l *leg) {
	r := l.Queue[0]
	r.Client = s.begin(l, r.Method, r.Seq)
	s.sendRequest(l)
}

func (s *step) sendRequest(l *leg) {
	r, d := l.Queue[0], &l.Dialog
	content := r.Content
	content.Fields += r.Credentials.Fields
	switch r.Method {
	case sipgo.CANCEL:
		d = l.inviteDialog()
	case sipgo.NOTIFY, sipgo.REFER:
		content.Fields += s.contact(l)
	}
	s.sendCopy(l, d, dialog.Request{Method: r.Method, Seq: r.Seq, Content: content})
}

func (s *step) response(l *leg, res *sipgo.Response) {
	if len(l.Queue) == 0 || !l.Queue[0].Matches(res) {
		return
	}
	r := l.Queue[0]
	switch {
	case res.IsProvisional():
		r.Provisional()
		return
	case r.Method != sipgo.CANCEL && s.authorize(l, &r.Credentials, res, l.URI()):
		r.Client = txn.Client{Method: r.Method}
		return
	case r.Method == sipgo.CANCEL:
		s.cancelAnswered(l, res)
	case r.Method == sipgo.OPTIONS && l.State == ringing && res.StatusCode == sipgo.StatusCallTransactionDoesNotExists:
		l.Queue = l.Queue[1:]
		s.end(serverLost, s.Now)
		return
	case r.Method == sipgo.OPTIONS && dialogFailed(res.StatusCode):
		l.Owed = true // Some ends refuse OPTIONS in a live dialog, so a re-INVITE decides.
	}
	l.Queue, s.out.SaveSoon = l.Queue[1:], s.out.SaveSoon || r.Method == sipgo.NOTIFY
}

func (s *step) tickQueue(l *leg) {
	if len(l.Queue) == 0 {
		return
	}
	switch r := l.Queue[0]; r.Tick(s.Now) {
	case txn.Resend:
		s.sendRequest(l)
	case txn.TimedOut:
		switch l.Queue = l.Queue[1:]; {
		case r.Method == sipgo.OPTIONS && l.State != clearing:
			s.unanswered(l)
		case r.Method == sipgo.BYE && l.mayReconnect():
			l.Tries, l.OwesBye = l.Tries+1, true
		}
	}
}
