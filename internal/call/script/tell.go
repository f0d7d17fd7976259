package script

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
)

// RepeatQuestion has the question put again soon, unless it is answered by then.
func (s *Script) RepeatQuestion(now time.Time) { s.sendAt = now.Add(askAgain) }

// Told takes one call's answer to a Question's Tell. The last of them is the Reply.
func (s *Script) Told(m *order.Message) {
	if s.Doing() != Asks || m.Serial != s.Serial || s.Verbs[0].Question.Tell == nil {
		return
	}
	tell := s.Verbs[0].Question.Tell
	if tell.Calls = slices.DeleteFunc(tell.Calls, func(id ident.CallID) bool { return id == m.From }); len(tell.Calls) == 0 {
		s.finish(Outcome{Reply: Reply{Told: m.Answer}})
	}
}
