package owner

import (
	"errors"
	"slices"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/server/callstore"
	"stayline/internal/store"
)

const (
	saveSoonTime    = 250 * time.Millisecond
	longestSaveWait = 5 * time.Second
)

// save writes the calls in one transaction, and then carries out their effects.
func (o *Owner) save(steps ...step) {
	o.commit(steps, func(st step, _ cluster.Owned) {
		if !o.revoke(st) {
			o.carryOut(st)
		}
		o.run(st.call)
	})
}

// remove saves a call's last step. If that must wait, the record goes ahead of it, since an heir could not give the same.
func (o *Owner) remove(last step) {
	c := last.call
	if last.effects.Record == nil || o.laneAhead(c) == nil {
		o.afterRequests(c, func() { o.save(last) })
		return
	}
	recorded := c.outcome(call.Effects{Record: last.effects.Record, Notes: last.effects.Notes}, o.View.Level)
	last.effects.Record, last.effects.Notes = nil, nil
	o.commit([]step{recorded}, func(step, cluster.Owned) { o.remove(last) })
}

// commit calls done for each call once the write is acknowledged. A call whose write fails is dropped.
func (o *Owner) commit(steps []step, done func(step, cluster.Owned)) {
	if o.halt(steps...) {
		return
	}
	writes := make([]callstore.Write, len(steps))
	for i, st := range steps {
		st.call.busy = true
		o.withdrawCopies(st)
		writes[i] = o.beginSave(st)
	}
	o.Store.Save(writes, func(saves []callstore.Saved, err error) {
		if c := steps[0].call; errors.Is(err, callstore.ErrStale) && o.runs(c) && !c.overdue {
			o.beginAgain(c)
			return
		}
		for _, st := range steps {
			if err != nil && (st.call.admitted() || !errors.Is(err, callstore.ErrTaken) && !errors.Is(err, store.ErrBusy)) {
				o.lookForOrphan(st.call.id)
			}
		}
		if steps[0].call.overdue {
			o.settleOverdue(steps[0], saves)
			return
		}
		if err != nil {
			for _, st := range steps {
				o.refused(st.call, err)
			}
			return
		}
		for i, st := range steps {
			o.committed(st, saves[i])
		}
		for i, st := range steps {
			done(st, saves[i].Owned)
		}
	})
}

// beginSave returns the write of a step, which makes any earlier one needless.
func (o *Owner) beginSave(st step) callstore.Write {
	c := st.call
	c.saveDue = false
	c.saveSoon.Stop()
	write := callstore.Write{Was: c.stored, Owned: o.owned(c, st.summary), Machine: encoded{c.machine, st.value}, Record: st.effects.Record, Done: st.effects.Done, Count: st.effects.Count}
	write.Owned.Audio, write.Insist, write.Txn, write.Notes = st.audio, c.emergency, st.effects.Txn, st.effects.Notes
	write.Behind, write.Premises, write.Help = c.supersede(), c.premises, st.help && len(c.premises) == 0
	return write
}

// encoded is a call whose step has encoded it already.
type encoded struct {
	call.Machine
	value []byte
}

func (e encoded) Encode(level.Level) []byte { return e.value }

// owned returns the ownership record that the call's next save writes, but for its audio.
func (o *Owner) owned(c *hosted, summary cluster.CallSummary) cluster.Owned {
	summary.SavedAt, summary.SavedUnder = o.Now(), max(c.epoch, 1)
	owned := cluster.Owned{ID: c.id, Owner: o.Self, Epoch: max(c.epoch, 1), Summary: summary, Offered: c.offered}
	// An ended call is soon gone, and filing it elsewhere would cost the store another key.
	if owned.Via = c.via; !owned.Summary.Ended || !c.via.IsValid() {
		owned.Via = o.Plan.Via(owned)
	}
	return owned
}

func (o *Owner) committed(st step, saved callstore.Saved) {
	c := st.call
	c.stored, c.epoch, c.via, c.invite = saved.Version, saved.Owned.Epoch, saved.Owned.Via, nil
	c.value, c.summary, c.adopted = st.value, st.summary, nil
	c.locating = locating{}
	c.patience.Stop()
	o.Routes.Learn(c.id, o.Self, c.epoch)
	o.watchAddresses(c, saved.Owned.Summary, false)
	c.queue = slices.Insert(c.queue, 0, results(st.effects.Txn, saved)...)
	if len(saved.Counts) > 0 {
		c.queue = slices.Insert(c.queue, 0, call.Event(call.Counted{Uses: saved.Counts}))
	}
	if record := st.effects.Record; record != nil {
		callsEnded.WithLabelValues(record.Cause).Inc()
		o.Log.Debug("call ended", "call", c.id, "epoch", c.epoch, "cause", record.Cause, "billable_ms", record.BillableMS)
	}
}

// results returns what the ledger has said of a write's transactions.
func results(txn *notes.Txn, saved callstore.Saved) (events []call.Event) {
	if txn != nil && saved.Version != callstore.Spooled {
		events = append(events, call.Committed{Number: txn.Number, Result: saved.Result})
	}
	for _, key := range slices.Backward(saved.Unmet) {
		events = append(events, call.NoteRefused{Key: key})
	}
	return events
}

func (o *Owner) refused(c *hosted, err error) {
	switch {
	case c.admitted():
		o.Log.Warn("the store refused a call's write", "call", c.id, "epoch", c.epoch, "error", err)
	case c.invite == nil: // The cluster has placed it.
	case errors.Is(err, store.ErrBusy):
		o.Refuse(c.id, c.invite)
	case !errors.Is(err, callstore.ErrTaken): // If the write was applied all the same, an heir goes on with the call.
		o.Store.Find(c.id, func(head cluster.Head, err error) {
			if err != nil || head.Gone {
				o.Refuse(c.id, c.invite)
			}
		})
	default: // The INVITE was a retransmission, and the call's owner repeats its last response.
		c.queue = append(c.queue, call.Received{Message: c.invite.Message, Flow: c.invite.Flow, At: c.invite.At})
		o.dropDuplicate(c)
		return
	}
	o.drop(c)
}

func (o *Owner) saveSoon(c *hosted) {
	if !c.saveSoon.Running() {
		o.saveWhenIdle(c, o.Now().Add(longestSaveWait))
	}
}

// saveWhenIdle waits again while the loop is behind: ends are waiting for the rest of its work, and not for this.
func (o *Owner) saveWhenIdle(c *hosted, latest time.Time) {
	due := o.Now().Add(saveSoonTime)
	c.saveSoon.Start(o.Loop, saveSoonTime, func() {
		if o.Now().Sub(due) > saveSoonTime && o.Now().Before(latest) {
			o.saveWhenIdle(c, latest)
			return
		}
		c.saveDue = true
		o.run(c)
	})
}
