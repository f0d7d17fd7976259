package check

import (
	"fmt"
	"maps"
	"slices"

	"stayline/audit/history"
)

// outcomes holds what came of each dialling against what had to.
func (c *checker) outcomes() {
	statuses := map[int]int{}
	for _, leg := range c.legsOf[0] {
		c.broken("isolation: only the dialled party rings", leg.From, "%s", c.describe(leg.ID))
	}
	for _, call := range c.Calls {
		caller := c.callers[call.ID]
		statuses[caller.Status]++
		for _, leg := range c.legsOf[call.ID] {
			if slices.ContainsFunc(c.legsOf[call.ID], func(first history.Leg) bool {
				return first.Party == leg.Party && first.ID < leg.ID && !c.rungAnew(first, leg, call)
			}) {
				c.broken("P6: one INVITE makes one call", leg.From, "%s is its second", c.describe(leg.ID))
			}
		}
		switch {
		case call.Expect == history.Refusal && (caller.Answered != 0 || len(c.legsOf[call.ID]) > 1):
			c.broken("routing: a forbidden call is refused", caller.From, "%s went through", c.describe(caller.ID))
		case call.Expect == history.Revoked && len(c.legsOf[call.ID]) > 1:
			c.broken("provisioning: a new password ends the old one's bindings", caller.From, "%s rang %s", c.describe(caller.ID), call.Callee)
		case caller.Status == 0 && !c.mayGoUnanswered(caller):
			c.broken("calls: an INVITE gets a final response", caller.From, "%s got none", c.describe(caller.ID))
		case call.Expect == history.Answer && caller.Status != 200,
			call.Expect == history.MayShed && !slices.Contains([]int{0, 200, 503}, caller.Status) && !c.outageIn(caller.Span):
			c.broken("P5: a registered phone rings, or the call gets 503", caller.From, "%s to %s got %d", c.describe(caller.ID), call.Callee, caller.Status)
		case call.Expect == history.MayShed && caller.Status == 503 && !c.changingHands(caller.Span):
			c.broken("calls: 503 only in a takeover, or for the tenant that surges", caller.From, "%s to %s got it after %.3f s", c.describe(caller.ID), call.Callee, float64(caller.To-caller.From))
		}
		if call.Trouble != "" && !c.excused(call) {
			c.broken("calls: holds and transfers survive", call.Over, "%s: %s", c.describe(caller.ID), call.Trouble)
		}
	}
	var counts []string
	for _, status := range slices.Sorted(maps.Keys(statuses)) {
		counts = append(counts, fmt.Sprintf("%d: %d", status, statuses[status]))
	}
	c.note("  calls by final status: %v", counts)
}

// rungAnew reports whether a callee whose fixed address was lost while it rang was cleared, or gave up in an outage, and was rung again in the same call.
func (c *checker) rungAnew(first, second history.Leg, call history.Call) bool {
	talked := slices.ContainsFunc(call.Talks, func(talk history.Talk) bool { return slices.Contains(talk.Legs[:], first.ID) })
	over := first.Ending == history.Cancelled || first.Ending == history.GotBye || c.gaveUp(first)
	return c.Setup.Fixed && !talked && over && first.To < second.From+crashSilence
}

// mayGoUnanswered reports whether the INVITE can have gone to an address that nobody held for as long as it was repeated.
func (c *checker) mayGoUnanswered(caller history.Leg) bool {
	return c.outageIn(caller.Span) || c.Setup.Fixed && len(c.faultsIn(caller.Span)) > 0
}

// excused reports whether a failed step falls under the documented limit of fixed addresses, or its request found nobody.
func (c *checker) excused(call history.Call) bool {
	step := history.Span{From: call.Talks[len(call.Talks)-1].To, To: call.Over}
	return c.Setup.Fixed && len(c.faultsIn(step)) > 0 && !c.legs[call.Reinviter].Renewable || c.timedOutIn(step) || c.swallowed(call, step)
}

// swallowed reports whether a step's request was repeated to the end, and each copy was sent in one outage or another.
func (c *checker) swallowed(call history.Call, step history.Span) bool {
	var copies []history.Time
	for _, p := range c.packets {
		if p.Sent && (p.Method == "INVITE" || p.Method == "REFER") && step.From <= p.At && p.At <= step.To &&
			slices.ContainsFunc(c.legsOf[call.ID], func(leg history.Leg) bool { return leg.ID == c.dialogOf[p.dialog()].ID }) {
			if !slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return f.Outage && f.From <= p.At && p.At <= f.To }) {
				return false
			}
			copies = append(copies, p.At)
		}
	}
	return len(copies) > 0 && slices.Max(copies)-slices.Min(copies) > 31
}

// timedOutIn reports whether an outage can have swallowed every copy of a message, which go on for 31.5 s (RFC 3261 §17.1).
func (c *checker) timedOutIn(span history.Span) bool {
	return slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return f.Outage && f.Overlap(span) > 31 })
}

// endings checks that the cluster hangs up no call that goes on, and clears every end of one that does not.
func (c *checker) endings() {
	for _, leg := range c.Legs {
		if leg.Ending == history.Abandoned || leg.Ending == history.TimedOut && leg.Answered != 0 && !c.timedOutIn(leg.Span) {
			c.broken("calls: every end is cleared", leg.From, "%s was %s at %v", c.describe(leg.ID), leg.Ending, leg.To)
		}
	}
	for _, call := range c.Calls {
		if len(call.Talks) == 0 {
			continue
		}
		last := call.Talks[len(call.Talks)-1]
		for _, id := range last.Legs {
			if leg := c.legs[id]; leg.Ending == history.GotBye && leg.To < last.To && !c.givenUp(last) {
				c.broken("P1, P8: no saved call is hung up", leg.To, "%s got BYE %.3f s early", c.describe(id), float64(last.To-leg.To))
			}
		}
	}
}

// gaveUp reports whether a party rightly hung up, because an outage kept its ACK away.
func (c *checker) gaveUp(leg history.Leg) bool {
	return leg.Ending == history.TimedOut && c.timedOutIn(leg.Span)
}

func (c *checker) givenUp(talk history.Talk) bool {
	return c.gaveUp(c.legs[talk.Legs[0]]) || c.gaveUp(c.legs[talk.Legs[1]])
}

// limits checks that no tenant ever had more answered legs to carriers than it may.
func (c *checker) limits() {
	spans := map[string][]history.Span{}
	for _, call := range c.Calls {
		for _, leg := range c.legsOf[call.ID] {
			if caller := c.callers[call.ID]; leg.Carrier && !leg.Caller && caller.Answered != 0 {
				spans[call.Tenant] = append(spans[call.Tenant], history.Span{From: caller.Answered, To: min(call.Over, leg.To)})
			}
		}
	}
	for tenant, all := range spans {
		for _, span := range all {
			count := 0
			for _, other := range all {
				if other.From <= span.From && span.From < other.To {
					count++
				}
			}
			if count > c.Setup.Limits[tenant] {
				c.broken("limits: max_calls holds in the whole cluster", span.From, "%s had %d calls", tenant, count)
			}
		}
	}
}

// reconnecting returns the connection that made a phone register, by breaking since it last did.
func (c *checker) reconnecting(r history.Registration) (broken history.Connection, found bool) {
	for _, conn := range c.Connections {
		if conn.Party == r.Party && broken.To < conn.To && conn.To < r.From {
			broken = conn
		}
	}
	return broken, broken.To > 0 && !slices.ContainsFunc(c.Registrations, func(old history.Registration) bool {
		return old.Party == r.Party && old.Status == 200 && broken.To < old.From && old.From < r.From
	})
}

// registrations checks the answers to REGISTER, and that no fault bunches them.
func (c *checker) registrations() {
	type counts struct{ unforced, tcp, tls int } // the last two after a broken connection
	perSecond := map[int64]counts{}
	first := c.Finished
	for _, f := range c.Faults {
		first = min(first, f.From)
	}
	for _, r := range c.Registrations {
		switch {
		case r.Status == 0 && (c.Setup.Fixed || c.outageIn(r.Span)):
		case r.Wrong && r.Status != 403:
			c.broken("provisioning: a replaced password is refused", r.From, "%s got %d", r.Party, r.Status)
		case !r.Wrong && r.Status != 200:
			c.broken("P5, P9: a provisioned phone can register", r.From, "%s got %d after %.3f s", r.Party, r.Status, float64(r.To-r.From))
		}
		if r.From > first && r.Status == 200 {
			n := perSecond[int64(r.From)]
			switch broken, found := c.reconnecting(r); {
			case !found:
				n.unforced++
			case broken.Suite == "":
				n.tcp++
			default:
				n.tls++
			}
			perSecond[int64(r.From)] = n
		}
	}
	crowd := c.Setup.Phones / 8
	if c.Setup.Fixed { // those phones try again every 5 s, so an outage bunches them
		crowd = c.Setup.Phones / 3
	}
	for second, n := range perSecond {
		// One server can hold every address, and each kind of connection has a fifth of the phones.
		if n.unforced > max(20, crowd) || n.unforced+max(n.tcp, n.tls) > max(20, c.Setup.Phones/3) {
			c.broken("P9: phones do not all register at once", history.Time(second), "%+v of %d did in one second", n, c.Setup.Phones)
		}
	}
}
