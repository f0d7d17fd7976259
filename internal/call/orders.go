package call

import (
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
	"stayline/internal/call/routing"
)

type (
	// Ordered is an order from the API. Its step gives one Obeyed.
	Ordered struct{ Order order.Order }
	// Obeyed is the request to answer it.
	Obeyed struct{ Refusal order.Refusal }
)

func (Ordered) isEvent()  {}
func (Obeyed) isRequest() {}

func (s *step) ordered(o order.Order) {
	refusal, used := s.Orders.Find(o)
	if !used {
		if refusal = s.obey(o); refusal == "" {
			s.Orders.Add(o)
			s.Note(leg.Decided)
		}
	}
	s.out.Requests = append(s.out.Requests, Obeyed{refusal})
}

// obey has a case for each feature that takes orders. One that refuses must have changed nothing.
func (s *step) obey(o order.Order) order.Refusal {
	if s.Ended && (o.Action == order.End || o.Action == order.HangUp) {
		return ""
	}
	if s.Ended {
		return order.Ended
	}
	if o.Action == room.Mute || o.Action == room.Unmute || o.Action == room.Remove {
		return s.obeyInRoom(o)
	}
	switch o.Action {
	case order.End:
		s.end(routing.ByOperator, s.Now)
		return ""
	case order.HangUp:
		return s.hangUpFor(o.Tenant)
	case order.Transfer:
		return transfers{s}.ordered(o)
	case order.StartRecording, order.StopRecording, order.PauseRecording, order.ResumeRecording:
		return s.Recorders.obey(s, o.Tenant, o.Action)
	}
	return order.Unknown
}

// hangUpFor does no more than a tenant's own ends could. One that is only being rung turns the call away.
func (s *step) hangUpFor(tenant string) order.Refusal {
	target := transfers{s}.target()
	owns := func(l *leg.Leg) bool { return l != nil && l.Party.Tenant == tenant }
	party := s.findLeg(func(l *leg.Leg) bool { return owns(l) && l.State != leg.Clearing && !l.Calling() && l != target })
	switch {
	case party != nil, owns(s.StandIn), s.answersFor(tenant), s.Transfer != nil && s.Transfer.Party.Tenant == tenant:
		s.end(routing.ByOperator, s.Now)
	case owns(target):
		transfers{s}.failed(routing.ByOperator)
	case s.Hunt != nil && s.Hunt.Tries(tenant):
		s.Hunt.Dismiss(huntLegs{s}.world(), tenant, routing.ByOperator)
	default:
		return order.NoPart
	}
	return ""
}

// answersFor reports whether the cluster itself has the call for a tenant, as in its menu or its queue.
func (c *call) answersFor(tenant string) bool {
	return c.Script != nil && c.Script.Target.Tenant == tenant
}
