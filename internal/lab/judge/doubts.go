package judge

import (
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// arpLasts is for how long a router surely delivers to a server that has stopped answering ARP.
const arpLasts = 2 * time.Second

// judgeDoubt holds a record's doubt to both its halves: the true length is within it, and there is none where no fault
// came between or a witness survived.
func (j *judge) judgeDoubt(c *call, miss, slack time.Duration) {
	switch doubt := time.Duration(c.records[0].DoubtMS) * time.Millisecond; {
	case miss > max(doubt, billingError)+slack:
		j.count(scenario.WrongBills, "%v ended at %v, and its bill is off by %v with a doubt of %v", c, c.Ended, miss.Round(time.Millisecond), doubt)
	case doubt > 0 && j.lengthKnown(c):
		j.count(scenario.WrongBills, "%v ended at %v, and has a doubt of %v, though a witness knew its length", c, c.Ended, doubt)
	}
}

func (j *judge) lengthKnown(c *call) bool {
	hidden := c.Lost != "" || c.records[0].Cause == "vanished"
	for _, t := range j.troubles(c) {
		if t.from.Add(-billingError) <= c.Answered && c.Answered <= t.to {
			return false
		}
		if t.from.Add(-billingError) <= c.Ended && c.Ended <= t.to {
			hidden = !j.anchorsWitnessed(c, t)
		}
	}
	return !hidden
}

// anchorsWitnessed reports whether both ends had talked without a pause, to anchors that listened through the trouble.
func (j *judge) anchorsWitnessed(c *call, t trouble) bool {
	acted := func(e trace.Event) bool { return e.Action != nil && e.Action.Call == c.ID }
	if !c.Audio || len(c.ends) != 2 || slices.ContainsFunc(j.events, acted) {
		return false
	}
	return !slices.ContainsFunc(c.ends, func(e *end) bool {
		if len(e.paths) == 0 || j.quirksOf(e).SilenceSuppression {
			return true
		}
		holders := j.history.addresses[e.pathAt(c.Ended).Anchor.Addr()].during(t.from, t.to)
		// Audio that stops just as a fault suspends its server may have been cut off by that, and later by the router.
		deafens := func(f *fault) bool {
			into := c.Ended.Sub(f.At)
			return holders.anyOn(f.Nodes) || into.Abs() < billingError || into > arpLasts
		}
		return len(holders) != 1 || slices.ContainsFunc(c.faults, func(f *fault) bool { return f.felt(t.from, t.to) && deafens(f) })
	})
}

func (j *judge) quirksOf(e *end) scenario.Quirks {
	if e.Party.Trunk >= 0 {
		return j.population.Trunks[e.Party.Trunk].Quirks
	}
	return j.population.Phones[e.Party.Phone].Quirks
}
