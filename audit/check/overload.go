package check

import (
	"slices"

	"stayline/audit/history"
)

// quickRefusal is twice the time after which a phone repeats its INVITE. A server takes 0.3 s to call itself overloaded.
const quickRefusal history.Time = 1

// busy is the answer of each party that a surge dials.
const busy = 486

// overload checks what the surging tenant got. The other tenants' calls are judged as if there were no surge.
func (c *checker) overload() {
	for _, surge := range c.Surges {
		var waits []history.Time // of the refusals that no takeover can have delayed
		offered, served := 0, 0
		for _, a := range c.Attempts {
			if a.From < surge.From || a.From > surge.To {
				continue
			}
			offered++
			switch {
			case a.Status == busy:
				served++
			case c.changingHands(a.Span):
			case a.Emergency:
				c.broken("overload: emergency calls are never refused", a.From, "%s got %d", a.CallID, a.Status)
			case a.Status != 503 || a.RetryAfter != "1":
				c.broken("overload: a refusal is 503 with Retry-After", a.From, "%s got %d with %q after %.3f s", a.CallID, a.Status, a.RetryAfter, float64(a.To-a.From))
			default:
				waits = append(waits, a.To-a.From-c.stalled(a.Span))
			}
		}
		var slow history.Time
		if slices.Sort(waits); len(waits) > 0 {
			slow = waits[len(waits)*99/100]
		}
		if slow > quickRefusal {
			c.broken("overload: a refusal is quick", surge.From, "one in a hundred of %d took %.3f s or more", len(waits), float64(slow))
		}
		c.note("  a surge of %d calls at %v: %d set up; %d refused for overload, 99%% within %.0f ms", offered, surge.From, served, len(waits), float64(slow*1000))
	}
}

// attemptRecords checks that each call of a surge that rang has one record, that a refused one has none, and that none is billed.
func (c *checker) attemptRecords(byCaller map[string][]record) {
	for _, a := range c.Attempts {
		records := byCaller[a.CallID]
		delete(byCaller, a.CallID)
		refusedUnseen := a.Status == 503 && !c.changingHands(a.Span)
		if len(records) > 1 || a.Status == busy && len(records) == 0 ||
			len(records) == 1 && (records[0].Billable > 0 || refusedUnseen && records[0].Cause != "overloaded") {
			c.broken("P6: one record for each call", a.From, "%s of a surge got %d, and has %+v", a.CallID, a.Status, records)
		}
	}
}

// changingHands reports whether a span touches an outage, a drain, or the 5 s after a server was struck, came back or was replaced.
// Only then may a new call be refused, unless it is part of a surge.
func (c *checker) changingHands(span history.Span) bool {
	after := func(from, to history.Time) bool {
		return span.Overlap(history.Span{From: from, To: to + crashSilence}) >= 0
	}
	return slices.ContainsFunc(c.Faults, func(f history.Fault) bool {
		whole := f.Outage || f.Kind == history.Drain || c.Setup.Fixed // what is sent to a fixed address waits for its server
		return after(f.From, f.From) || after(f.To, f.To) || whole && after(f.From, max(f.To, f.Back))
	}) || slices.ContainsFunc(c.rebirths, func(r rebirth) bool { return after(r.From, min(r.To, r.From+statusEvery)) })
}
