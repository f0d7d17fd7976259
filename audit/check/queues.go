package check

import (
	"math"
	"slices"

	"stayline/audit/history"
)

// offering is how long a free agent may be left beside a waiting caller, away from faults.
const offering history.Time = 2

// stay is a record's account of a wait in a queue.
type stay struct {
	Outcome string
	Wait    int `json:"wait_ms"`
}

type queueReport struct {
	Joined, Answered, Abandoned, Overflowed, Waiting int
	CalledBack                                       int `json:"called_back"`
	In                                               int `json:"agents_in"`
	Free                                             int `json:"agents_free"`
}

// waiter is a caller, from its answer until an agent rang for it or it hung up.
type waiter struct {
	history.Span
	caller  history.LegID
	offered bool
}

// queue checks what the callers and agents of the one queue saw.
func (c *checker) queue() {
	var line []waiter
	var offers []history.Leg
	for _, call := range c.Calls {
		caller := c.callers[call.ID]
		if call.Script != history.QueueScript || caller.Answered == 0 {
			continue
		}
		w := waiter{Span: history.Span{From: caller.Answered, To: call.Over}, caller: caller.ID}
		for _, leg := range c.legsOf[call.ID] {
			if !leg.Caller {
				offers, w.To, w.offered = append(offers, leg), min(w.To, leg.From), w.offered || leg.From < w.To
			}
		}
		line = append(line, w)
	}
	for i, offer := range offers {
		for _, other := range offers[:i] {
			if offer.Party == other.Party && offer.Overlap(other.Span) > 0 && offer.Overlap(c.wanted(other)) > 0 && other.Overlap(c.wanted(offer)) > 0 {
				c.broken("P12: no agent is offered two callers", max(offer.From, other.From), "%s and %s", c.describe(offer.ID), c.describe(other.ID))
			}
		}
	}
	for _, w := range line {
		c.place(w, line)
		c.idleAgents(w)
	}
}

// wanted is the part of an agent's leg in which its caller was still there.
func (c *checker) wanted(offer history.Leg) history.Span {
	return history.Span{From: offer.From, To: min(offer.To, c.callers[offer.Call].To)}
}

// place checks that nobody who came clearly later was offered clearly sooner. An agent is kept for a caller whose server is being replaced.
func (c *checker) place(w waiter, line []waiter) {
	for _, later := range line {
		passed := history.Span{From: later.To, To: w.To}
		if later.offered && later.From-w.From > c.leeway(history.Span{From: w.From, To: later.From}) && passed.To-passed.From > c.leeway(passed) {
			c.broken("P12: a caller keeps its place in a queue", later.To, "%s was passed by %s", c.describe(w.caller), c.describe(later.caller))
			return
		}
	}
}

// leeway is how much later than its cause, at the start of a span, the cluster may act.
func (c *checker) leeway(span history.Span) history.Time {
	leeway, start := billingError+c.stalled(span), history.Span{From: span.From, To: span.From + billingError}
	if c.troubled(start) {
		leeway += crashSilence
	}
	for _, f := range c.faultsIn(start) {
		if f.Outage {
			leeway += max(0, f.Overlap(span))
		}
	}
	return leeway
}

// idleAgents looks each second for an agent that was free while a caller waited.
func (c *checker) idleAgents(w waiter) {
	for _, agent := range c.Setup.Agents {
		legs := slices.DeleteFunc(slices.Clone(c.Legs), func(leg history.Leg) bool { return leg.Party != agent })
		for at := w.From; at+offering < w.To; at++ {
			span := history.Span{From: at, To: at + offering}
			if busy, certain := c.busy(legs, span); certain && !busy && !c.troubled(span) && c.registered(agent, span) {
				c.broken("P12: no agent stays busy or has to log in again", at, "%s was free while %s waited", agent, c.describe(w.caller))
				return
			}
		}
	}
}

func (c *checker) registered(party string, span history.Span) bool {
	return slices.ContainsFunc(c.Registrations, func(r history.Registration) bool {
		return r.Party == party && r.Status == 200 && r.To < span.From && span.To < r.From+r.Granted
	})
}

// queueBooks holds the records against the waits that the callers had, and the queue's counts against the records.
func (c *checker) queueBooks() {
	due := queueReport{In: len(c.Setup.Agents), Free: len(c.Setup.Agents)}
	for _, call := range c.Calls {
		stays := c.recorded[call.ID].Queues
		for _, s := range stays {
			if due.Joined++; s.Outcome == "answered" {
				due.Answered++
			} else {
				due.Abandoned++
			}
		}
		if caller := c.callers[call.ID]; call.Script == history.QueueScript && caller.Answered != 0 && (len(stays) != 1 || !c.waited(call, stays[0])) {
			c.broken("P12: a caller keeps its time waited", call.Over, "%s joined at %v, and its record has %+v", c.describe(caller.ID), caller.Answered, stays)
		}
	}
	var last queueReport
	for _, listing := range replies[queueReport](c, "queues") {
		for _, r := range listing.items {
			fell := r.Joined < last.Joined || r.Answered < last.Answered || r.Abandoned < last.Abandoned
			if fell || r.Joined != r.Answered+r.Abandoned+r.CalledBack+r.Overflowed+r.Waiting || listing.Final && r != due {
				c.broken("P12: a queue's counts add up", listing.To, "%+v after %+v; the records give %+v", r, last, due)
			}
			last = r
		}
	}
}

// waited reports whether a stay lasts until the agent's answer or the hang-up, and counts as answered if the two heard each other.
func (c *checker) waited(call history.Call, s stay) bool {
	wait := history.Span{From: c.callers[call.ID].Answered, To: call.Over}
	if len(call.Talks) > 0 {
		wait.To = call.Talks[0].From
	}
	if answered := s.Outcome == "answered"; answered && len(call.Talks) == 0 || !answered && c.heardUntil(call) > 0 {
		return false
	}
	slack := billingError
	for _, at := range []history.Time{wait.From, wait.To} {
		edge := history.Span{From: at - billingError, To: at + billingError}
		if slack += c.stalled(edge); c.outageIn(edge) {
			slack += vanishing
		} else if c.troubled(edge) {
			slack += crashSilence
		}
	}
	return math.Abs(float64(s.Wait)/1000-float64(wait.To-wait.From)) <= float64(slack)
}
