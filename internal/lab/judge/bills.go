package judge

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// The limits of docs/reference/call-records.md, "Doubt".
const (
	billingError = time.Second
	// lostCopies is how late a BYE or a 200 is whose first two copies the network lost.
	lostCopies = 1500 * time.Millisecond
	// unsavedAnswer is how long before a fault an answer may come whose ACK is lost with the owner.
	unsavedAnswer = 250 * time.Millisecond
	// unexplainedStop is how long before a fault an end may have fallen silent, so that it seems to have left then.
	unexplainedStop = 4 * time.Second
	// unnoticedLeaving is how long an owner may take to find that an end has gone without a BYE.
	unnoticedLeaving = 32 * time.Second
)

// trouble is a stretch in which faults may have kept a call's ends from its owner, or made their messages late copies.
type trouble struct{ from, to trace.Time }

// judgeBill holds a record to the billing rule. No fault excuses too much, unless it took both an end's BYE and then
// the owner that would have missed the end. Too little is excused only for the trouble in which the call began or ended.
// Whatever is so excused must be within the record's doubt.
func (j *judge) judgeBill(c *call) {
	billed := time.Duration(c.records[0].BillableMS) * time.Millisecond
	if c.Answered != 0 && (c.Ended == 0 || c.Joined) {
		return // Stuck, or billed on in the call that it joined.
	}
	var talked, least, most time.Duration
	if c.Answered != 0 {
		talked = c.Ended.Sub(c.Answered)
		least, most = j.billable(c)
	}
	const text = "%v ended at %v after %v, and was billed for %v"
	j.worst(scenario.RecordError, (billed - talked).Abs(), text, c, c.Ended, talked.Round(time.Millisecond), billed)
	slack := j.slack()
	if billed < least-billingError-slack || billed > most+billingError+slack {
		j.count(scenario.WrongBills, text, c, c.Ended, talked.Round(time.Millisecond), billed)
	} else if c.Answered != 0 {
		j.judgeDoubt(c, (billed - talked).Abs(), slack)
	}
}

// billable returns the bounds of an answered call's bill.
func (j *judge) billable(c *call) (least, most time.Duration) {
	start, end, latestEnd := c.Answered, c.Ended, c.Ended
	for _, t := range j.troubles(c) {
		if t.from.Add(-unsavedAnswer) <= c.Answered && c.Answered <= t.to {
			start = t.to
		}
		if t.from <= c.Ended && c.Ended <= t.to {
			if end = t.from; c.Audio {
				end = end.Add(-unexplainedStop)
			}
			for _, owner := range c.owners {
				if lost := j.history.fenced[owner.takenFrom]; owner.takenFrom != 0 && j.struckAfter(owner, c.Ended) {
					latestEnd = max(latestEnd, min(lost, c.Ended.Add(unnoticedLeaving)))
				}
			}
		}
	}
	return end.Sub(start), latestEnd.Sub(c.Answered)
}

// struckAfter reports whether the owner from which an heir took a call was still working at the given time.
func (j *judge) struckAfter(heir tenure, at trace.Time) bool {
	fenced := j.history.fenced[heir.takenFrom]
	if f := j.blame(j.history.names[heir.takenFrom], fenced); f != nil {
		return f.At > at
	}
	return fenced > at
}

// troubles returns a call's, in order and apart. A server that was replaced by mistake is a fault too.
func (j *judge) troubles(c *call) (merged []trouble) {
	var all []trouble
	for _, f := range c.faults {
		over := f.End
		if j.scenario.Addresses == scenario.Fixed || f.plan.Expect == scenario.SafetyOnly { // Nobody stands in for its nodes.
			over = max(over, cmp.Or(f.Repaired, forever))
		}
		all = append(all, trouble{f.At, over.Add(recovery)})
	}
	held := slices.Clone(c.owners)
	for _, e := range c.ends {
		for _, path := range e.paths {
			held = slices.Concat(held, j.history.addresses[path.event.Signal.Addr()], j.history.addresses[path.event.Anchor.Addr()])
		}
	}
	for _, heir := range held {
		if heir.takenFrom != 0 {
			all = append(all, trouble{j.history.fenced[heir.takenFrom].Add(-historyLag - j.scenario.Lease.Duration()), heir.from.Add(j.scenario.Network.AddressMove.Duration() + recovery)})
		}
	}
	slices.SortFunc(all, func(a, b trouble) int { return cmp.Compare(a.from, b.from) })
	for _, next := range all {
		if n := len(merged); n > 0 && next.from <= merged[n-1].to {
			merged[n-1].to = max(merged[n-1].to, next.to)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
