package owner

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/records"
	"stayline/internal/server/callstore"
)

// No other server takes a call whose owner lives. So one that the ledger lists under this server, and that does not run
// here, would have no owner and never get its record.

const orphanRetry = 100 * time.Millisecond

// lookForOrphan follows a write or claim that failed, and may have been applied all the same. Only a claim gives a
// call's stored value, so a server that has an orphan fences itself, and its heirs take that call with the others.
func (o *Owner) lookForOrphan(id ident.CallID) {
	o.Store.Find(id, func(head cluster.Head, err error) {
		c := o.calls[id]
		if err == nil && (head.Gone || head.Owner != o.Self || c != nil && c.admitted()) {
			return
		}
		if err == nil && c == nil && o.claiming[id] == nil {
			o.Log.Warn("this server owns a call that it cannot run, and so fences itself", "call", id)
			o.Store.FenceLedger(o.Self, func(ledger.Fenced, error) {}) // Its next command ends it.
		}
		o.Loop.After(orphanRetry, func() { o.lookForOrphan(id) })
	})
}

// writeOff ends a call whose stored value is unreadable, or panics whatever is done with it. Its ownership record still says
// whose call it was, but not since when it was answered, so it is billed nothing. Its anchors go with their next reports.
func (o *Owner) writeOff(c *hosted, done func()) {
	write := callstore.Write{Was: c.stored, Owned: cluster.Owned{ID: c.id, Epoch: c.epoch}, Done: true, Behind: c.supersede()}
	why := routing.InternalError
	if c.machine == nil {
		why = routing.ServerLost
	}
	if summary := c.summary; !summary.Ended {
		now := o.Now().UTC()
		write.Record = &records.Record{
			ID: c.id, SIPCallID: summary.SIPCallID, Tenant: summary.Tenant, From: summary.From, To: summary.To,
			StartedAt: cmp.Or(summary.StartedAt, now), EndedAt: now, Cause: why.Cause, Status: why.Status,
			Owners: []records.Owner{{Node: o.Name, Epoch: c.epoch, Since: now}},
		}
		if c.adopted != nil && !c.adopted.Planned {
			write.Record.Takeovers = 1
		}
		if summary.Answered {
			write.Record.AnsweredAt, write.Record.Status = &now, sipgo.StatusOK
			write.Record.DoubtMS = now.Sub(write.Record.StartedAt).Milliseconds()
		}
		if len(o.View.Followed) > 0 {
			write.Notes = call.Farewell(o.env(c), c.id, summary, why.Cause)
		}
	}
	o.end(write, done)
}

// end removes a call that takes no more steps.
func (o *Owner) end(write callstore.Write, done func()) {
	o.Store.Save([]callstore.Write{write}, func(_ []callstore.Saved, err error) {
		if done(); err != nil {
			o.lookForOrphan(write.Owned.ID)
		} else if write.Record != nil {
			callsEnded.WithLabelValues(write.Record.Cause).Inc()
		}
	})
}
