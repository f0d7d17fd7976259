package owner

import (
	"time"

	"stayline/internal/cluster"
	"stayline/internal/server/callstore"
)

// No recovery stops an endless loop or an overflow of the stack. A call that causes one as it is adopted kills each heir,
// and the calls that are claimed beside it look just as guilty. So each is noted in the ledger just before it is run, at a
// time of its own, and its next save clears the note. Only the call that kills collects notes.
const (
	// suspectAfter heirs in a row have died without saving the call.
	suspectAfter = 2
	// maxTrials is how often a suspect is run before it is abandoned.
	maxTrials = 2
	trialTime = time.Second
)

func suspect(was cluster.Owned) bool {
	return was.Summary.SavedUnder != 0 && was.Epoch-was.Summary.SavedUnder >= suspectAfter
}

// try notes a trial of a claimed call, and then has it started.
func (o *Owner) try(c *hosted, owned cluster.Owned, start func()) {
	if owned.Summary.Trials++; owned.Summary.Trials > maxTrials {
		o.Log.Error("each server that adopts a call is lost, so that call is ended", "call", c.id, "epoch", c.epoch)
		c.broken, c.next = true, abandon
	}
	if owned.Summary.Trials > maxTrials+1 {
		o.writeOff(c, func() {})
		return
	}
	o.claiming[c.id] = &pendingClaim{}
	o.Loop.After(time.Duration(o.Rand.Int64N(int64(trialTime))), func() {
		o.Store.Save([]callstore.Write{{Was: c.stored, Owned: owned, Machine: encoded{c.machine, c.value}}}, func(saves []callstore.Saved, err error) {
			if o.endClaim(c.id); err != nil {
				o.lookForOrphan(c.id)
				return
			}
			c.stored, c.saveDue = saves[0].Version, true
			start()
		})
	})
}
