package call

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/records"
	"stayline/internal/sip"
)

// A panic leaves a call's value half changed. Its owner goes back to the last saved one, and ends that: by a step with
// Broken, or by Abandon if a step panics again. A call that was never saved gets Rejection.

// Broken is the first event after the call was decoded again by its own owner.
type Broken struct {
	// Adopted is set if the call has not been saved since it was claimed.
	Adopted *Adopted
}

func (Broken) isEvent() {}

// broken clears the ends as an heir would, since what was sent after the save is just as unknown.
func (s *step) broken(e Broken) {
	if e.Adopted != nil {
		faults{s}.adopted(*e.Adopted)
	}
	s.eachLeg(func(l leg.Side) { l.Recovery().TakeOver(1, s.answered()) })
	s.end(routing.InternalError, s.Now)
}

// Abandon shares as little as it can with a step. It asks the ends nothing, and so bills them for as long as the cluster ran the call.
func (c *call) Abandon(env *Env, e Broken) Effects {
	s, until, raised := c.newStep(env), env.Now, ident.Epoch(1)
	if e.Adopted != nil {
		until, raised = s.Outage(e.Adopted.LastAlive, e.Adopted.Back).From, raised+e.Adopted.Epoch-c.Epoch
	}
	if !c.Ended {
		c.endBy(liveness.Moment{Earliest: until, At: until, Latest: env.Now})
		c.noteEnd(routing.InternalError)
	}
	out := Effects{Done: true}
	if !c.Recorded {
		c.billUntilEnd()
		out.Record = c.giveRecord()
	}
	s.eachLeg(func(l leg.Side) {
		l.Recovery().RaiseEpoch(raised)
		l.Abandon(routing.InternalError.Status)
	})
	c.Ended = true
	s.publish()
	out.Send, out.Notes = s.Messages, s.out.Notes
	return out
}

// billUntilEnd closes each leg that is open at the call's own end. Its end may have left at any time since its last sign.
func (c *call) billUntilEnd() {
	callEnd := c.end()
	for _, l := range c.Legs {
		end := callEnd.Sooner(liveness.Moment{Earliest: l.Life.Seen})
		if l.State == leg.Up || l.Life.Leaving() && l.Place.EndsCall {
			c.endBy(end)
		}
		switch line := lineOf(l, liveness.Bill{Start: liveness.Exactly(l.Life.Start()), End: end}); {
		case l.State != leg.Clearing && l.Contacted():
			c.Record.Legs = append(c.Record.Legs, line)
		case l.Life.Leaving():
			c.Record.Legs[l.Place.Line] = line
		}
	}
}

// Rejection refuses a first INVITE without routing it.
func Rejection(env *Env, id ident.CallID, e Invited) Effects {
	req, why, now := e.Request, routing.InternalError, env.Now.UTC()
	record := &records.Record{
		ID: id, SIPCallID: req.CallID().Value(), Tenant: e.Caller.Tenant, From: plainText(sip.User(req.From().Address)), To: plainText(sip.User(req.Recipient)),
		StartedAt: e.At.Earliest().UTC(), EndedAt: now, Direction: "internal", Cause: why.Cause, Status: why.Status, Owners: []records.Owner{{Node: env.Node, Epoch: 1, Since: now}},
	}
	if e.Caller.Trunk != "" {
		record.Direction = "inbound"
	}
	record.Legs = []records.Leg{{Trunk: e.Caller.Trunk, SIPCallID: record.SIPCallID, Party: record.From, Status: why.Status}}
	refusal := sip.Reply(req, e.Flow, sipgo.StatusInternalServerError, "Server Internal Error")
	return Effects{Record: record, Done: true, Send: []Message{{Packet: refusal}}}
}
