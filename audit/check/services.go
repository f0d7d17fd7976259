package check

import (
	"maps"
	"slices"

	"stayline/audit/history"
)

const (
	// longestRinging is a little under the 28 s of outage after which a ringing call is given up.
	longestRinging history.Time = 26
	// mixing is how long a tone may be on its way through a mixer, beside the line between the sites.
	mixing history.Time = 0.2
)

// services checks the parts of P12 that hold for every call that the cluster answers, and that a ringing one rings on.
func (c *checker) services() {
	answered, struck := map[string]int{}, map[string]int{}
	for _, call := range c.Calls {
		caller, alone := c.callers[call.ID], len(c.legsOf[call.ID]) == 1
		if wish := call.Unmet; wish != nil && !c.timedOutIn(wish.Span) {
			c.broken("P12: a service does what it is asked", wish.To, "%s waited since %v for %s", c.describe(caller.ID), wish.From, wish.What)
		}
		if (alone || len(call.Hearings) > 0) && caller.Ending == history.GotBye && caller.To < call.Over && !slices.ContainsFunc(c.legsOf[call.ID], c.gaveUp) {
			c.broken("P1, P8: no saved call is hung up", caller.To, "%s got BYE from the service", c.describe(caller.ID))
		}
		givenUp := slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return f.Outage && f.Overlap(caller.Span) > longestRinging })
		if call.Script == history.RingScript && caller.Admitted && !alone && caller.Status != 200 && !givenUp {
			c.broken("P12: a ringing call rings on", caller.To, "%s got %d", c.describe(caller.ID), caller.Status)
		}
		if call.Script == history.MenuScript {
			c.menu(caller.ID)
		}
		if caller.Answered != 0 {
			answered[call.Script]++
			if slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return caller.From < f.From && f.From < caller.To }) {
				struck[call.Script]++
			}
		}
	}
	for _, script := range slices.Sorted(maps.Keys(struck)) {
		c.note("  %s: %d calls answered, of which %d met a fault", script, answered[script], struck[script])
	}
}

// menu follows the prompts that a caller heard. It only ever types what is valid, and nothing leads back to the first menu.
func (c *checker) menu(caller history.LegID) {
	var before history.Tones
	for _, run := range c.heard[caller] {
		switch {
		case run.Tones.Has(history.Invalid):
			c.broken("P12: no key counts twice, and no entry that lacks one", run.From, "%s was told that its entry is invalid", c.describe(caller))
			return
		case run.Tones.Has(history.FirstMenu) && before.Has(history.SecondMenu):
			c.broken("P12: a caller keeps its step in a menu", run.From, "%s was back in the first", c.describe(caller))
			return
		}
		before |= run.Tones
	}
}

// mixes holds rooms and supervisors to P1 and P2, and checks that nobody hears a muted party or a whisper to another.
func (c *checker) mixes() {
	var worst history.Time
	for _, call := range c.Calls {
		for _, h := range call.Hearings {
			var heard []history.Span
			for _, run := range c.heard[h.Listener] {
				if run.Tones.Has(c.legs[h.Speaker].Tone) {
					heard = append(heard, run.Span)
				}
			}
			if h.Barred {
				c.unheard(h, heard)
				continue
			}
			for _, gap := range holes(h.Span, heard) {
				if gap.To-gap.From > usualGap && !c.gaveUp(c.legs[h.Listener]) && !c.gaveUp(c.legs[h.Speaker]) {
					_, length := c.judgeGap(gap, h.Listener, h.Speaker)
					worst = max(worst, length)
				}
			}
		}
	}
	if worst > 0 {
		c.note("  worst silence in a mix: %.0f ms", float64(worst*1000))
	}
}

func (c *checker) unheard(barred history.Hearing, heard []history.Span) {
	for _, run := range heard {
		since := history.Span{From: barred.From, To: min(run.To, barred.To)}
		if run.From < barred.To && since.To-since.From-c.stalled(since) > mixing+c.Setup.RoundTrip {
			c.broken("P12: nobody hears a muted party, or a whisper to another", since.To, "%s heard %s", c.describe(barred.Listener), c.describe(barred.Speaker))
			return
		}
	}
}
