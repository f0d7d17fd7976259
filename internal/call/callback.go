package call

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/coding"
	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/queue"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
	"stayline/internal/records"
)

// CallingBack is the first event of a call that the cluster begins, for a caller whose turn has come. It rings the agent first.
type CallingBack struct{ queue.Callback }

func (CallingBack) isEvent() {}

func (s *step) callingBack(e CallingBack) {
	owner, extension := e.Hint.Ticket.Queue()
	tenant, _ := s.Directory.Tenant(owner.Name)
	r := &s.Record
	r.Tenant, r.From, r.To, r.StartedAt, r.Direction = owner.Name, extension, e.Request.Number, s.Now.UTC(), "internal"
	if r.Owners = []records.Owner{{Node: s.env.Node, Epoch: s.Epoch, Since: r.StartedAt}}; strings.HasPrefix(r.To, "+") {
		r.Direction = "outbound"
	}
	s.Music = tenant.Music
	s.standIn(e.Request.Party(s.Directory, owner.Name))
	target := routing.Target{Kind: routing.Queue, Tenant: owner.Name, Name: extension, Number: e.Request.Dialled, Label: e.Request.Label}
	if holder, _, _ := s.Directory.Number(target.Number); holder != owner.Name {
		target.Number = ""
	}
	s.Recorders.reached(s.Directory, &target)
	s.startScript(s.StandIn, program{Callback: &e.Callback}, target, &dialler{Hops: transferHops})
}

// standIn gives a call that nobody has dialled a caller to ring for. Nothing is ever sent to its anchor.
func (s *step) standIn(shown routing.Party) {
	s.StandIn, s.LastLeg, s.Begun = &leg.Leg{ID: callerLeg, State: leg.Preparing, Party: shown}, callerLeg, true
	s.StandIn.Audio.Anchor, s.StandIn.Session.Remote.Codecs = s.Home.IPv4, coding.StandIn
}

// replaceStandIn makes the leg that has answered the call's caller.
func (s *step) replaceStandIn(winner *leg.Leg) {
	s.endHunt(true)
	s.StandIn, s.Pair, s.Record.SIPCallID = nil, pairing.Pair{callerLeg}, winner.CallID
	winner.ID, winner.Place.Branch = callerLeg, 0
	bridge{s}.CallerAnswered()
}

// callbackTaken goes on with the agent as the script's caller. Whoever is called back sees the number that it had dialled.
func (s *step) callbackTaken(agent *leg.Leg, listedAs string) {
	last := s.Script
	callback := last.Program.Callback
	joined, offering := callback.Hint.Ticket.Joined(), notes.Offering(string(callback.Hint.Ticket))
	callback.Taken, callback.Owed = true, true
	s.Record.Queues = append(s.Record.Queues, records.Visit{
		Tenant: last.Target.Tenant, Queue: last.Target.Name, JoinedAt: joined, WaitMS: s.cause().Earliest().Sub(joined).Milliseconds(), Outcome: records.CalledBack,
	})
	s.replaceStandIn(agent)
	last.Holds = slices.DeleteFunc(last.Holds, func(name string) bool { return name == offering })
	s.startScript(agent, last.Program, last.Target, &dialler{Hops: last.Hops})
	s.Script.Holds = []string{offering} // It keeps the ticket from being offered to another agent.
	switch tenant, _ := s.Directory.Tenant(last.Target.Tenant); {
	case s.Record.Direction == "outbound":
		s.Script.Alias = cmp.Or(last.Target.Number, tenant.CallerID)
		if !agent.IsPhone() || agent.Party.Tenant != tenant.Name { // Its own number is not the tenant's to show.
			s.Script.Alias = cmp.Or(s.Script.Alias, routing.Anonymous)
		}
	case agent.Party.Tenant != tenant.Name:
		s.Script.Alias = listedAs
	}
}

// owedCallback returns nil unless an agent has taken a call-back whose caller has yet to be reached.
func (c *call) owedCallback() *queue.Callback {
	if c.Script == nil || c.Script.Program.Callback == nil || !c.Script.Program.Callback.Owed {
		return nil
	}
	return c.Script.Program.Callback
}

// calledBack gives up the ticket of such a call-back, if there is one.
func (s *step) calledBack() {
	if callback := s.owedCallback(); callback != nil {
		s.out.Notes = append(s.out.Notes, callback.Made())
		s.Note(leg.Decided)
	}
}

// callbackFailed keeps the ticket unless the refusal is that of the caller's own end, or has come too often. A lack of lines
// or trunks says nothing of this caller, and is not counted.
func (s *step) callbackFailed(why routing.Failure) {
	callback := s.owedCallback()
	if callback == nil {
		return
	}
	agentFree := func() time.Time { return s.Now.Add(s.leg(callerLeg).Place.Wrap.For) }
	switch {
	case why.Cause == routing.Busy.Cause, why.Cause == routing.NoAnswer.Cause, why.Cause == routing.NotFound.Cause, why == routing.Blocked:
		s.calledBack()
	case why.Cause == limitCause, why.Cause == routing.Unavailable.Cause, s.View.Level < level.Four:
		s.out.Notes = append(s.out.Notes, callback.PutOff(agentFree(), why.Cause == limitCause))
	default:
		s.out.Notes = append(s.out.Notes, callback.Refused(agentFree()))
	}
	s.Note(leg.Decided)
}

// leaveCallback is for a script that ends. The stay belongs in the record of the call that reaches the caller.
func (p *scripted) leaveCallback(s *step) {
	switch {
	case s.owedCallback() == nil:
	case s.Ended:
		s.Record.Queues = nil
	case p.Doing() == script.Dials:
		s.calledBack()
	}
}
