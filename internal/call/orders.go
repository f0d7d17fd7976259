package call

import (
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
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
	if s.Ended {
		return order.Ended
	}
	if o.Action == room.Mute || o.Action == room.Unmute || o.Action == room.Remove {
		return s.obeyInRoom(o)
	}
	switch o.Action {
	case order.Transfer:
		return transfers{s}.ordered(o)
	case order.StartRecording, order.StopRecording, order.PauseRecording, order.ResumeRecording:
		return s.Recorders.obey(s, o.Tenant, o.Action)
	}
	return order.Unknown
}
