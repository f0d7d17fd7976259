package call

import (
	"cmp"
	"fmt"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/supervisor"
	"stayline/internal/media"
)

// supervise takes a supervisor's order. Its call has checked the permission.
func (s *step) supervise(m *order.Message) order.Answer {
	phone, watch := Phone{Tenant: m.Order.Tenant, Extension: m.Order.Party}, s.Watch
	agent := s.findLeg(func(l *leg.Leg) bool { return l.Phone() == phone && s.mayBeWatched(l) })
	switch {
	case agent == nil, s.outlives(phone.Tenant), watch != nil && watch.Agent != agent.ID, watch == nil && (agent.Session.Holding || !agent.Audio.Anchor.IsValid()):
		return order.Answer{Refusal: "the agent cannot be heard in this call"}
	case watch == nil:
		id := media.NewMixID(string(s.Record.ID), fmt.Sprint(agent.ID, s.Now.UnixNano()))
		watch = &supervisor.Watch{Agent: agent.ID, Mix: id.Start(s.View, agent.Audio.Anchor.Addr())}
	}
	changed, refusal := watch.Take(m, s.Now)
	if refusal != "" {
		return order.Answer{Refusal: refusal}
	}
	s.Watch = watch
	s.NoteIf(changed, leg.Decided)
	return order.Answer{Mix: watch.Mix}
}

// mayBeWatched reports whether an agent, which may be nil, is in the call and its audio can be mixed. Nothing comes between the ends of an emergency call.
func (c *call) mayBeWatched(agent *leg.Leg) bool {
	if agent == nil || agent.State != leg.Up || c.Emergency || c.Script != nil || !agent.Mixable() {
		return false
	}
	peer := c.peer(agent)
	return peer != nil && peer.State == leg.Up && peer.Mixable()
}

// settleWatch ends the supervision when the agent, or the last supervisor, has left.
func (s *step) settleWatch() {
	watch := s.Watch
	if watch == nil {
		return
	}
	if s.NoteIf(watch.Expire(s.TakenUntil()), leg.Learnt); len(watch.Watchers) > 0 && s.mayBeWatched(s.leg(watch.Agent)) {
		return
	}
	s.endWatch("")
}

// handWatchOver sends the supervisors of a leg that has moved after it, to the call in which it is now.
func (s *step) handWatchOver(moved leg.ID, to ident.CallID) {
	if s.Watch != nil && s.Watch.Agent == moved {
		s.endWatch(to)
	}
}

func (s *step) endWatch(next ident.CallID) {
	for _, watcher := range s.Watch.Watchers {
		s.tell(watcher.Call, 0, order.Order{Action: supervisor.Recheck, To: string(next)})
	}
	s.Watch = nil
	s.Note(leg.Learnt)
}

// recheck has a supervisor repeat its order to a call at once, or give it to the next if that names one.
func (p *scripted) recheck(from, next ident.CallID) {
	if p != nil && p.Program.Supervisor.Mix() != (media.Mix{}) && p.Program.Supervisor.Call == from {
		p.Program.Supervisor.Call = cmp.Or(next, from)
		p.Cut()
	}
}

// stopSupervising follows the end of a script.
func (p *scripted) stopSupervising(s *step) {
	if program := p.Program.Supervisor; program != nil && program.Call != "" {
		s.tell(program.Call, p.Serial+1, order.Order{Tenant: p.Target.Tenant, Action: supervisor.Leave, Party: program.Agent})
	}
}
