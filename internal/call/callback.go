package call

import (
	"cmp"
	"strings"

	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/queue"
	"stayline/internal/call/routing"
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
	s.standIn(routing.Party{Tenant: owner.Name, Number: e.Request.Number, Name: e.Request.Name})
	target := routing.Target{Kind: routing.Queue, Tenant: owner.Name, Name: extension, Number: e.Request.Dialled, Label: e.Request.Label}
	s.Recorders.reached(s.Directory, &target)
	s.startScript(s.StandIn, program{Callback: &e.Callback}, target, &dialler{Hops: transferHops})
}

// standIn gives a call that nobody has dialled a caller to ring for. Nothing is ever sent to its anchor.
func (s *step) standIn(shown routing.Party) {
	s.StandIn, s.LastLeg, s.Begun = &leg.Leg{ID: callerLeg, State: leg.Preparing, Party: shown}, callerLeg, true
	s.StandIn.Audio.Anchor, s.StandIn.Session.Remote.Codecs = s.Home.IPv4, leg.PlayerOffer
}

// replaceStandIn makes the leg that has answered the call's caller.
func (s *step) replaceStandIn(winner *leg.Leg) {
	s.endHunt(true)
	s.StandIn, s.Pair, s.Record.SIPCallID = nil, pairing.Pair{callerLeg}, winner.CallID
	winner.ID, winner.Place.Branch = callerLeg, 0
	bridge{s}.CallerAnswered()
}

// callbackTaken goes on with the agent as the script's caller. Whoever is called back sees the number that it had dialled.
func (s *step) callbackTaken(agent *leg.Leg) {
	last := s.Script
	joined := last.Program.Callback.Hint.Ticket.Joined()
	s.out.Notes = append(s.out.Notes, last.Program.Callback.Answered())
	s.Record.Queues = append(s.Record.Queues, records.Visit{
		Tenant: last.Target.Tenant, Queue: last.Target.Name, JoinedAt: joined, WaitMS: s.Now.Sub(joined).Milliseconds(), Outcome: records.CalledBack,
	})
	s.replaceStandIn(agent)
	s.startScript(agent, last.Program, last.Target, &dialler{Hops: last.Hops})
	if tenant, _ := s.Directory.Tenant(last.Target.Tenant); s.Record.Direction == "outbound" {
		s.Script.Alias = cmp.Or(last.Target.Number, tenant.CallerID)
	}
}
