package owner

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/panics"
	"stayline/internal/call"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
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

// writeOff ends a call whose stored value is unreadable, or panics whatever is done with it.
func (o *Owner) writeOff(c *hosted, done func()) {
	write := callstore.Write{Was: c.stored, Owned: cluster.Owned{ID: c.id, Epoch: c.epoch}, Done: true, Behind: c.supersede()}
	wreck := call.WriteOff{ID: c.id, Epoch: c.epoch, Summary: c.summary, Value: c.value, Why: routing.InternalError, Adopted: c.adopted}
	if c.machine == nil {
		wreck.Why = routing.ServerLost
	}
	if c.summary.Trials > maxTrials { // Clearing its ends has stopped a server too.
		wreck.Value = nil
	}
	legs, messages := wreck.Salvage(func() *call.Env { return o.env(c) }, func(f func()) { panics.Contain(panics.Call, o.Log, f) })
	if !c.summary.Ended {
		write.Record = wreck.Record(o.Name, o.Now())
		if write.Record.Legs = legs; len(o.View.Followed) > 0 {
			write.Notes = call.Farewell(o.env(c), c.id, c.summary, wreck.Why.Cause)
		}
	}
	o.endThen(write, done, func() {
		for _, end := range c.summary.Ends {
			if end.Anchor.IsValid() {
				o.Orders.RemoveAnchor(c.id, c.epoch, end.Anchor)
			}
		}
		for _, message := range messages {
			o.send(c, message)
		}
	})
}

// end removes a call that takes no more steps.
func (o *Owner) end(write callstore.Write, done func()) { o.endThen(write, done, func() {}) }

func (o *Owner) endThen(write callstore.Write, done, removed func()) {
	o.Store.Save([]callstore.Write{write}, func(_ []callstore.Saved, err error) {
		if done(); err != nil {
			o.lookForOrphan(write.Owned.ID)
			return
		}
		if removed(); write.Record != nil {
			callsEnded.WithLabelValues(write.Record.Cause).Inc()
		}
	})
}
