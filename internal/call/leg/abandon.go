package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/dialog"
)

// Abandon tells the end once that its call is over, with no transaction. An end that misses it gets 481 for its next request.
func (s Side) Abandon(status int) {
	switch {
	case s.In.Unanswered():
		s.In.Finish(s, status)
	case s.Life.Answered():
		s.wire().send(&s.Dialog, dialog.Request{Method: sipgo.BYE, Seq: s.Next()})
	case s.Out.first() && !s.Out.Unsent():
		s.wire().send(s.Out.dialog(s.Leg), dialog.Request{Method: sipgo.CANCEL, Seq: s.Out.Seq})
	}
}
