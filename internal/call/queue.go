package call

import (
	"cmp"
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// request is one of ours, other than INVITE and ACK. It has no Seq until it is sent.
type request struct {
	txn.Client  `cbor:"1,keyasint"`
	Content     txn.Content `cbor:"2,keyasint,omitzero"`
	Credentials credentials `cbor:"3,keyasint,omitzero"`
	// Fork is the early dialog that it belongs to, if the leg has since followed another.
	Fork *dialog.Dialog `cbor:"4,keyasint,omitempty"`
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
	r := l.Queue[0]
	d := cmp.Or(r.Fork, &l.Dialog)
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
	case r.Method != sipgo.CANCEL && !res.IsSuccess() && r.Credentials.answer(res, s.trunkOf(l), cmp.Or(r.Fork, &l.Dialog).URI(), r.Content.Body):
		r.Client = txn.Client{Method: r.Method}
		return
	case r.Method == sipgo.CANCEL:
		s.cancelAnswered(l, res)
	case r.Method == sipgo.OPTIONS && l.State == ringing && res.StatusCode == sipgo.StatusCallTransactionDoesNotExists:
		l.Queue = l.Queue[1:]
		s.end(serverLost, s.Now)
		return
	case r.Method == sipgo.BYE && !dialogFailed(res.StatusCode):
		l.Life.Cleared()
	case l.State == clearing && (r.Method == sipgo.BYE || r.Method == sipgo.OPTIONS) && dialogFailed(res.StatusCode):
		l.Life.Disowned()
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
		if r.Method == sipgo.OPTIONS && l.State == up { // Some ends ignore it, so a re-INVITE asks in place of a copy.
			l.Queue, l.Owed = l.Queue[1:], true
			l.Life.Insist()
			return
		}
		s.sendRequest(l)
		s.checkFlow(l)
	case txn.TimedOut:
		switch l.Queue = l.Queue[1:]; {
		case r.Method == sipgo.OPTIONS && l.State != clearing:
			s.unanswered(l)
		case r.Method == sipgo.BYE && l.mayReconnect():
			l.Tries, l.OwesBye = l.Tries+1, true
		}
	}
}
