package call

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/call/coding"
	"stayline/internal/call/leg"
	"stayline/internal/call/queue"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/call/wiretime"
	"stayline/internal/ledger/notes"
	"stayline/internal/records"
)

// What a call does for the programs of package queue.

const (
	// listedLegs is the length of a record beyond which the phones that miss an offer are left out of it, and count
	// against no limit. A caller who waits for an hour may ring thousands.
	listedLegs = 50
	// maxUnlisted keeps the legs' numbers within their type.
	maxUnlisted = 60_000
	// spareLegs are kept for the overflow and for transfers.
	spareLegs = 50
)

type (
	// Hinted is a dispatcher's hint for a caller who waits.
	Hinted struct{ queue.Hint }
	// Dispatch says that a tenant may have a caller and an agent for each other. Queue is set if a caller is the news. No
	// event answers it.
	Dispatch struct {
		Tenant notes.Tenant
		Queue  string
	}
)

func (Hinted) isEvent()     {}
func (Dispatch) isRequest() {}

// offering reports whether the hunt is for agents. The caller hears nothing of them until one answers.
func (c *call) offering() bool { return c.Script != nil && c.Script.Doing() == script.Offers }

// servesTheDeaf reports whether an end that has no codec for prompts keeps its own, and hears silence.
func (p *program) servesTheDeaf() bool { return p.Caller != nil || p.Login != nil || p.Callback != nil }

// legsSoFar is what counts against maxLegs.
func (c *call) legsSoFar() int { return int(c.LastLeg - c.Unlisted) }

// leavesUnlisted reports whether a leg that is leaving gets no line in the record.
func (s *step) leavesUnlisted(l *leg.Leg) bool {
	if !s.offering() || !l.Calling() || !l.IsPhone() || len(s.Record.Legs) < listedLegs || s.Unlisted == maxUnlisted {
		return false
	}
	s.Unlisted++
	return true
}

// followQueue takes a hint, and asks for one after each change of the caller's place.
func (p *scripted) followQueue(s *step, event Event) {
	caller := p.Program.Caller
	if !caller.Waits() {
		return
	}
	switch e := event.(type) {
	case Hinted:
		if p.Doing() != script.Commits && caller.Take(e.Hint) {
			p.Cut()
		}
	case Committed, Adopted, Resumed:
		s.dispatch(notes.TenantOf(s.Directory, p.Target.Tenant), caller.Queue)
	}
}

func (s *step) dispatch(tenant notes.Tenant, queue string) {
	s.out.Requests = append(s.out.Requests, Dispatch{tenant, queue})
}

// offer rings agents as a group does, so that no mailbox of theirs takes the call.
func (p *scripted) offer(s *step, v *script.Verb) {
	from := p.Target
	agents := routing.Target{Kind: routing.Group, Tenant: from.Tenant, Name: from.Name, Number: from.Number, Label: from.Label, Members: v.Agents, Ring: v.For}
	s.startHunt(s.leg(p.For), agents, p.Hops, p.Diversions)
}

// widenCaller asks a caller once for a common codec. Any failed offer calls for that, since carriers refuse codecs in many ways.
func (s *step) widenCaller() {
	if l := s.leg(s.Script.For); s.offering() && l.Deaf() && l.Session.Trial.Codecs == nil {
		l.Session.Try(coding.Own, s.Now, s.Now.Add(JoinTime))
	}
}

// withdrawOffer is for a caller who is about to be replaced by a transferee.
func (s *step) withdrawOffer() {
	if s.offering() {
		s.endHunt(true)
	}
}

// agentOf returns the agent for whom a leg of an offer is rung.
func (d *dialler) agentOf(l *leg.Leg) string {
	path := d.Path(l.Place.Branch)
	member := path[len(path)-2].Target
	return cmp.Or(member.Number, member.Name)
}

// agentAnswered counts the answer to an offer, and returns the agent. It comes before the hunt and the script end.
func (s *step) agentAnswered(winner *leg.Leg) (agent string) {
	p := s.Script
	if agent = winner.Party.Extension; winner.Ours || winner.Party.Tenant != p.Target.Tenant { // Otherwise a colleague has picked the offer up.
		agent = s.Hunt.agentOf(winner)
	}
	q, _ := s.Directory.Queue(p.Target.Tenant, p.Target.Name)
	winner.Place.Wrap = &leg.Wrap{Agent: notes.TenantOf(s.Directory, p.Target.Tenant).Agent(agent), For: time.Duration(q.WrapSeconds) * time.Second}
	if caller := p.Program.Caller; caller != nil {
		s.out.Notes = append(s.out.Notes, caller.Answered(s.cause()))
	}
	return agent
}

// noteAgent adds to the visit that has just ended.
func (s *step) noteAgent(agent string, l *leg.Leg) {
	visit := &s.Record.Queues[len(s.Record.Queues)-1]
	visit.Agent, visit.SIPCallID = agent, l.CallID
}

// leaveQueue is for a script that ends. An agent may have been kept for its caller.
func (p *scripted) leaveQueue(s *step, left wiretime.Time) {
	p.leaveCallback(s)
	if l := s.leg(p.For); l != nil && p.Program.Caller != nil && s.Transfer == nil {
		l.Session.EndTrial()
	}
	if visit, joined := p.Program.Caller.Visit(p.Target.Tenant); joined {
		i := len(s.Record.Queues)
		s.Record.Queues = append(s.Record.Queues, visit)
		s.date(left, func(at time.Time) {
			if i < len(s.Record.Queues) { // A transfer may have taken it.
				s.Record.Queues[i].WaitMS = p.Program.Caller.Waited(at).Milliseconds()
			}
		})
		s.dispatch(notes.TenantOf(s.Directory, p.Target.Tenant), "")
	}
}

// unsetTimes returns the bounds of the caller's wait that its program has yet to set.
func (p *scripted) unsetTimes() []*time.Time {
	caller := p.Program.Caller
	if caller == nil {
		return nil
	}
	return slices.DeleteFunc([]*time.Time{&caller.Joined, &caller.Left}, func(t *time.Time) bool { return !t.IsZero() })
}

// closeOffer ends an offer that the given leg has taken.
func (d *dialler) closeOffer(s *step, winner *leg.Leg) {
	agent := s.agentAnswered(winner)
	if s.Script.Program.Callback != nil {
		s.callbackTaken(winner, agent)
	} else {
		d.connect(s, winner)
	}
	s.noteAgent(agent, winner)
}

// takePlace gives a transferee the place in a queue that its transferor has in the other call, and reports whether there is one.
func (s *step) takePlace(other *step) bool {
	from := other.Script
	heir := from.Program.Caller.HandOver()
	if heir != nil {
		heir.Dialled = s.dialledFor(from.Target)
		s.startScript(s.leg(s.Transfer.For), program{Caller: heir}, from.Target, &dialler{Hops: transferHops})
		s.Published.take(&other.Published, queued, from.Target.Tenant, "")
	}
	return heir != nil
}

// takeStay is for a leg that comes from the other call. If it is an agent's, the stay that it answered comes with it.
func (s *step) takeStay(other *step, l *leg.Leg) {
	other.Record.Queues = slices.DeleteFunc(other.Record.Queues, func(v records.Visit) bool {
		moves := v.SIPCallID == cmp.Or(l.Replacement.FirstCallID, l.CallID)
		if moves {
			s.Record.Queues = append(s.Record.Queues, v)
			s.Published.take(&other.Published, serving, v.Tenant, v.Agent)
		}
		return moves
	})
}

// circlesBack reports whether a target is a queue that has just turned the caller away, as have all since.
func (s *step) circlesBack(target routing.Target) bool {
	if target.Kind != routing.Queue || s.Script == nil || !s.Script.Program.Caller.TurnedAway() || s.Now.Sub(s.Hunt.Since) >= time.Second {
		return false
	}
	visits := s.Record.Queues
	for _, v := range slices.Backward(visits[max(0, len(visits)-max(0, s.Script.Unasked-1)):]) {
		if v.Outcome != records.Overflowed || v.WaitMS >= time.Second.Milliseconds() {
			break
		}
		if v.Tenant == target.Tenant && v.Queue == target.Name {
			return true
		}
	}
	return target.Same(s.Script.Target)
}

// dialledFor returns the public number by which a caller came to a queue's tenant, even before a transfer, or "".
func (s *step) dialledFor(target routing.Target) string {
	seen := s.Record.For(target.Tenant)
	if owner, _, _ := s.Directory.Number(seen.To); owner == target.Tenant && seen.Direction == "inbound" && s.Transfer != nil && s.Transfer.For == callerLeg {
		return cmp.Or(target.Number, seen.To)
	}
	return target.Number
}
