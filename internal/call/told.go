package call

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/script"
	"stayline/internal/call/supervisor"
)

type (
	// Told is an order from another call, or the answer to one of this call's.
	Told struct{ order.Message }
	// Tell is the request to give another call a Told. One that is over answers an order with order.Ended.
	Tell struct {
		To ident.CallID
		order.Message
	}
)

func (Told) isEvent()   {}
func (Tell) isRequest() {}

func (s *step) tell(to ident.CallID, serial uint32, o order.Order) {
	s.out.Requests = append(s.out.Requests, Tell{to, order.Message{From: s.Record.ID, Serial: serial, Order: &o}})
}

// put passes a script's question to whoever answers it.
func (p *scripted) put(s *step, q *script.Question) {
	if q.Tell == nil {
		s.out.Requests = append(s.out.Requests, Ask{Call: s.Record.ID, Serial: p.Serial, Question: *q})
		return
	}
	for _, to := range q.Tell.Calls {
		s.tell(to, p.Serial, q.Tell.Order)
	}
	p.RepeatQuestion(s.Now)
}

func (s *step) told(m *order.Message) {
	var answer order.Answer
	switch {
	case m.Order == nil:
		if s.Script != nil && m.Answer != nil {
			s.Script.Told(m)
		}
		return
	case m.Order.Action == supervisor.Recheck:
		s.Script.recheck(m.From, ident.CallID(m.Order.To))
		return
	case slices.Contains([]order.Action{supervisor.Listen, supervisor.Whisper, supervisor.Join, supervisor.Leave}, m.Order.Action):
		answer = s.supervise(m)
	default:
		answer.Refusal = s.obeyInRoom(*m.Order)
		s.NoteIf(answer.Refusal == "", leg.Decided)
	}
	s.out.Requests = append(s.out.Requests, Tell{m.From, m.Reply(s.Record.ID, answer)})
}
