package owner

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/call/wiretime"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/admission"
	"stayline/internal/server/callstore"
	"stayline/internal/sip/txn"
)

// refusalRetry is how often a refusal that waits for the end of an outage looks whether it can leave.
const refusalRetry = 50 * time.Millisecond

// admitting is a call from its INVITE to its first save. Nothing has been sent for it yet.
type admitting struct {
	invite    *peer.SIP // Nil once it is admitted, and for a call that the cluster has placed.
	emergency bool
	patience  loop.Timer
	due       time.Time // When that ends.
	// An overdue call takes no more steps. It is refused as soon as the server can send, and forgotten once it is
	// both refused and has no write under way.
	overdue, refused, writing bool
}

// Start begins a call with its authenticated first INVITE. It is refused if the store has not admitted it within
// admission.Patience or, for an emergency call, for as long as its caller waits.
func (o *Owner) Start(id ident.CallID, request *sipgo.Request, invite *peer.SIP, emergency bool) {
	c := o.open(id, request, invite, emergency)
	o.trace(c, invite)
	o.run(c)
	o.Router.Arrived(id)
}

// open returns a new call that has its INVITE to take.
func (o *Owner) open(id ident.CallID, request *sipgo.Request, invite *peer.SIP, emergency bool) *hosted {
	due := invite.At.Add(admission.Patience)
	if emergency {
		due = invite.At.Add(txn.Timeout)
	}
	c := &hosted{id: id, admitting: admitting{invite: invite, emergency: emergency}, locating: locating{request: request, exact: emergency}, near: invite.Near}
	return o.create(c, o.invited(request, invite), due)
}

// invited allows for a holder whose clock is ahead.
func (o *Owner) invited(request *sipgo.Request, invite *peer.SIP) call.Invited {
	return call.Invited{Request: request, Flow: invite.Flow, Caller: *invite.Caller, At: wiretime.Arrival(txn.Earliest(invite.At, o.Now()))}
}

// create begins every call, whatever its origin. It is given up unless the store has admitted it when it is due.
func (o *Owner) create(c *hosted, first call.Event, due time.Time) *hosted {
	c.queue, c.due = []call.Event{first}, due
	o.guard(o.host(c), call.New(c.id))
	c.patience.Start(o.Loop, c.due.Sub(o.Now()), func() { o.giveUp(c) })
	return c
}

// Stalled reports whether the store has left a new call's write unanswered past that call's patience. Another would
// only wait behind it.
func (o *Owner) Stalled() bool { return o.overdue > 0 }

// Refuse answers an authenticated first INVITE with 503.
func (o *Owner) Refuse(id ident.CallID, invite *peer.SIP) {
	o.Routes.Refuse(id)
	if request, ok := invite.Message.(*sipgo.Request); ok {
		refusal := admission.Refusal(request, invite.Flow, invite.Caller.Trunk != "")
		refusal.Call = id
		// Under epoch 0, the holder drops it if another server has admitted the call.
		o.Orders.Submit(peer.ToHolder{Call: id, Owner: o.Self, IP: refusal.Flow.Local.Addr(), Send: &refusal})
	}
}

func (o *Owner) giveUp(c *hosted) {
	if !c.overdue {
		c.overdue, c.writing, c.busy = true, c.busy, true
		if c.writing {
			o.overdue++
		}
	}
	if o.Outages.Suspended() {
		c.patience.Start(o.Loop, refusalRetry, func() { o.giveUp(c) })
		return
	}
	if c.invite != nil {
		o.Refuse(c.id, c.invite)
	}
	c.refused = true
	o.discard(c)
}

// settleOverdue takes the outcome of an overdue call's first write.
func (o *Owner) settleOverdue(st step, saves []callstore.Saved) {
	c := st.call
	o.overdue--
	if c.writing = false; len(saves) > 0 && !st.effects.Done {
		c.stored, c.epoch, c.summary = saves[0].Version, saves[0].Owned.Epoch, st.summary
	}
	o.discard(c)
}

// discard takes an overdue call out of the store again, with its record. None of its messages is sent.
func (o *Owner) discard(c *hosted) {
	switch {
	case !c.refused || c.writing:
	case c.admitted():
		last := c.machine.Step(o.env(c), call.Refused{})
		write := callstore.Write{Was: c.stored, Record: last.Record, Notes: last.Notes, Owned: o.owned(c, c.machine.Summary()), Done: true}
		if c.broken {
			o.writeOff(c, func() { o.drop(c) })
			return
		}
		if write.Record != nil { // Else it ended in its first step.
			write.Record.Cause = "overloaded"
			write.Record.Status = sipgo.StatusServiceUnavailable
			if legs := write.Record.Legs; len(legs) > 0 {
				legs[0].Status = sipgo.StatusServiceUnavailable // The caller's.
			}
		}
		o.end(write, func() { o.drop(c) })
	default:
		o.drop(c)
	}
}
