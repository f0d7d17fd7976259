package leg

import (
	"cmp"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

const maxQueued = 32

// Queue holds our requests other than INVITE and ACK. Only the first is in flight, so that they arrive in order.
type Queue []*request

// request has no Seq until it is sent.
type request struct {
	txn.Client  `cbor:"1,keyasint"`
	Content     txn.Content `cbor:"2,keyasint,omitzero"`
	Credentials credentials `cbor:"3,keyasint,omitzero"`
	// Fork is the early dialog that it belongs to, if the leg has since followed another, or the unknown one of a test.
	Fork  *dialog.Dialog `cbor:"4,keyasint,omitempty"`
	Digit *digit         `cbor:"5,keyasint,omitempty"`
	// From is set for a digit.
	From sender `cbor:"6,keyasint,omitzero"`

	secret  []byte    // The body, if that is not to be stored.
	yieldAt time.Time // When a digit gives way to the BYE.
	firstAt time.Time // When this owner first sent it under its present CSeq.
	// held says that a digit has found no connection. It waits for a new one until heldUntil.
	held      bool
	heldUntil time.Time
	// early says that it left before the ACK of the caller's 200, which it may therefore have overtaken.
	early bool
	// unreached says that its carrier's host has answered no probe at one of its copies.
	unreached bool
	// standsIn says that it is an empty INFO in place of OPTIONS.
	standsIn bool
}

// Add queues a request.
func (q *Queue) Add(method sipgo.RequestMethod, content txn.Content) {
	*q = append(*q, &request{Client: txn.Client{Method: method}, Content: content})
}

// Full reports whether an end's request that would add to the queue must be refused.
func (q *Queue) Full() bool { return len(*q) >= maxQueued }

func (q *Queue) drop(methods ...sipgo.RequestMethod) {
	*q = slices.DeleteFunc(*q, func(r *request) bool { return slices.Contains(methods, r.role()) })
}

// head returns the first request, or nil.
func (q *Queue) head() *request {
	if len(*q) == 0 {
		return nil
	}
	return (*q)[0]
}

func (q *Queue) pop()           { *q = (*q)[1:] }
func (q *Queue) inFlight() bool { return len(*q) > 0 && q.head().Seq != 0 }

func (q *Queue) deadline() time.Time {
	if r := q.head(); r != nil {
		return txn.Earliest(r.Deadline(), r.yieldAt, r.heldUntil)
	}
	return time.Time{}
}

// Prolong gives the request in flight its full time again.
func (q *Queue) Prolong(now time.Time) {
	if r := q.head(); r != nil && !r.Expires.IsZero() {
		r.Expires = now.Add(txn.Timeout)
	}
}

// inherit prepares the queue for a new owner. A digit is saved with its CSeq before it is sent, so one that has none
// has never left. One in flight stays, if it cannot be played twice. Other
// requests go again under the new epoch, since the end may have seen a higher CSeq than the stored one.
func (q *Queue) inherit(s Side) {
	q.drop(sipgo.OPTIONS)
	if r := q.head(); q.inFlight() && !r.Digit.inherit(s) {
		q.withdraw()
	}
}

// withdraw gives up the request in flight, of which no copy may follow a higher CSeq. What must arrive goes again
// under a new number. A digit sent twice is worse than one lost.
func (q *Queue) withdraw() {
	if !q.inFlight() {
		return
	}
	if r := q.head(); r.Method == sipgo.INFO || r.Method == sipgo.OPTIONS {
		q.pop()
	} else {
		r.Client, r.Credentials = txn.Client{Method: r.Method}, credentials{}
	}
}

func (q *Queue) settle(s Side) {
	q.limitDigits(s)
	*q = slices.DeleteFunc(*q, (*request).lostSecret)
	r := q.head()
	if r == nil || q.inFlight() {
		return
	}
	if s.Path.Searching() && s.Now.Before(r.heldUntil) {
		return
	}
	r.heldUntil, r.firstAt = time.Time{}, time.Time{}
	if s.Out != nil && !s.Out.first() && !s.Out.Proceeding {
		return // It would overtake a re-INVITE whose first copy was lost, which the end would then refuse.
	}
	if r.Method == sipgo.CANCEL {
		r.Seq = s.Out.Seq
	} else {
		r.Seq = s.Next()
	}
	r.early = s.In.first() && s.In.Accepted()
	if r.Method == sipgo.INFO && !r.probes(s.Leg) && r.role() != sipgo.OPTIONS {
		r.Digit = &digit{Flow: s.Path.Flow, At: s.Now}
		s.Note(Requested)
	}
	switch r.begin(s); {
	case r.probes(s.Leg) && s.datagrams():
		r.Next = s.Now.Add(s.Life.Patience(r.Seq))
	case r.probes(s.Leg):
		r.Next = s.Now.Add(txn.T1)
	case r.Method == sipgo.OPTIONS && s.State == Ringing:
		r.Expires = s.Presence().callerDue()
	case r.Method == sipgo.UPDATE:
		r.Expires = s.Now.Add(updateTime)
	}
	r.send(s)
}

// probes reports whether it is an OPTIONS or an empty INFO in a call. Some ends ignore those, so a re-INVITE asks in place of a copy.
func (r *request) probes(l *Leg) bool {
	return l.State == Up && (r.Method == sipgo.OPTIONS || r.Method == sipgo.INFO && len(r.Content.Body) == 0)
}

// forgotten reports whether faults have prolonged the request past the time for which its end keeps the transaction
// (RFC 3261 §17.2.2), so that a copy would be a new request with a used CSeq. A BYE or a CANCEL then gets 481, and a
// digit must not be played twice.
func (r *request) forgotten(now time.Time) bool {
	return now.Sub(r.firstAt) >= txn.Timeout && r.Method != sipgo.BYE && r.Method != sipgo.CANCEL && r.Digit == nil
}

func (r *request) send(s Side) {
	if r.lostSecret() {
		return
	}
	if r.firstAt = cmp.Or(r.firstAt, s.Now); r.forgotten(s.Now) { // It goes again under a new number.
		r.Client, r.Credentials = txn.Client{Method: r.Method}, credentials{}
		return
	}
	d, content := cmp.Or(r.Fork, &s.Dialog), r.Content
	content.Fields += r.Credentials.Fields
	content.Body = r.body()
	switch r.Method {
	case sipgo.CANCEL:
		d = s.Out.dialog(s.Leg)
	case sipgo.NOTIFY, sipgo.REFER, sipgo.UPDATE:
		content.Fields += s.wire().contact()
	}
	s.wire().sendCopy(d, dialog.Request{Method: r.Method, Seq: r.Seq, Content: content})
}

func (q *Queue) response(s Side, res *sipgo.Response) {
	r := q.head()
	switch {
	case q.probedBy(res):
		r.Next, r.Digit.probe = txn.Earliest(r.Next, s.Now.Add(answerTime)), ""
		return
	case r == nil || !r.Matches(res):
		return
	case res.IsProvisional():
		r.Provisional()
		return
	case r.Method != sipgo.CANCEL && !res.IsSuccess() && r.Credentials.answer(s, res, cmp.Or(r.Fork, &s.Dialog).URI(), r.body()):
		r.Client = txn.Client{Method: r.Method}
		return
	}
	q.pop()
	switch {
	case r.Method == sipgo.CANCEL:
		s.Out.cancelAnswered(s, res)
	case r.From != sender{} && res.IsSuccess():
		r.From.confirm(s.Turn)
	case r.Method == sipgo.UPDATE:
		s.Display.answered(s, res)
	case r.Method == sipgo.NOTIFY:
		s.Note(Learnt)
		// It knows that its transfer has failed. An heir that doubted that would ring it back when it hangs up.
		s.NoteIf(s.State == Up && strings.Contains(string(r.Content.Fields), "Subscription-State: terminated"), Decided)
	case r.Method == sipgo.OPTIONS && s.State == Ringing && res.StatusCode == sipgo.StatusCallTransactionDoesNotExists:
		s.Call.End(routing.ServerLost, s.Now)
	case r.tests():
		if s.Life.Tested(r.by(), echoOf(res)) && s.State == Up && !s.Reinvite.Wanted {
			s.offers().want(0)
		}
	case r.role() == sipgo.OPTIONS:
		s.Presence().probed(res)
	case r.probes(s.Leg) && !res.IsSuccess():
		s.Presence().insist()
	case r.Method == sipgo.BYE && s.Life.Cancelled() && (res.IsSuccess() || res.StatusCode == sipgo.StatusCallTransactionDoesNotExists):
		s.Life.ClearedUnanswered(s.Arrived)
	case r.Method == sipgo.BYE && res.IsSuccess():
		s.Life.Cleared()
	case r.Method == sipgo.BYE && res.StatusCode != sipgo.StatusCallTransactionDoesNotExists:
		s.Life.RefusedBye(s.Arrived)
	case r.Method == sipgo.BYE:
		if s.Life.Disowned(s.Arrived); r.early {
			// The 200 may yet begin its dialog. So that is repeated, and another BYE follows the ACK.
			if s.NeedsBye = true; s.In.first() {
				s.In.AckInDoubt = false
			}
		}
	}
}

// askByInfo sends an empty INFO, and then the OPTIONS in flight anew. Our BYE waits for a phone that has answered nothing on a
// guessed flow, and one that ignores OPTIONS would pass for one whose NAT admits nothing there.
func (q *Queue) askByInfo() {
	*q = slices.Replace(*q, 0, 1, question(liveness.ByInfo), question(liveness.ByOptions))
}

func (q *Queue) tick(s Side) {
	r := q.head()
	if r == nil || s.putsOff(r.Expires) || r.probes(s.Leg) && s.putsOff(r.Next) {
		return
	}
	switch r.Tick(s.Now) {
	case txn.Resend:
		if r.probes(s.Leg) && r.tests() { // The next echo brings another.
			q.pop()
			return
		}
		if r.probes(s.Leg) && s.datagrams() && s.Life.RepeatsPulse(r.Seq) {
			r.Next = s.Now.Add(2*txn.T1 - s.Life.Patience(r.Seq))
		} else if r.probes(s.Leg) {
			q.pop()
			s.Presence().insist()
			return
		}
		if r.Method == sipgo.OPTIONS && s.Life.HoldsBye() && s.Path.Guessed && r.Interval > 2*txn.T1 {
			q.askByInfo()
			return
		}
		if r.Digit.stranded(s, &r.Client) {
			q.pop()
			return
		}
		r.unreached = r.unreached || r.Method == sipgo.BYE && s.Route().mayBeCutOff()
		if !r.Digit.spare(s) {
			r.send(s)
		} else if r.Interval >= txn.T2 && !s.Path.Lost() { // The connection keeps the next request behind it.
			q.pop()
		}
		s.Route().check()
	case txn.TimedOut:
		switch q.pop(); {
		case r.tests():
		case r.Method == sipgo.OPTIONS && s.State == Ringing && !s.Call.Status().Emergency:
			s.Call.End(routing.ServerLost, s.Now) // Its callee is not kept ringing for as long as a phone may take to reconnect.
		case r.Method == sipgo.OPTIONS && s.State != Clearing:
			if s.Presence().unanswered() && s.In.Unanswered() {
				s.In.Connection = Severed // It is asked again.
			}
		case r.Method == sipgo.UPDATE:
			s.Display.refused(s.Leg)
		case r.Method == sipgo.BYE && (s.IsPhone() && s.Path.Retry() || r.unreached && s.Path.RetryInCut()):
			s.NeedsBye = true
		}
	}
}
