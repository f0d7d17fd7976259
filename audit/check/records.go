package check

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"stayline/audit/history"
)

const (
	// billingError is how far a record may be off near a fault, and calmError otherwise.
	billingError history.Time = 1
	calmError    history.Time = 0.2
	// tripsPerStep allows for a message's way to its owner and back, a save, an order to the anchor and the backups of a connection.
	tripsPerStep = 8
	// takeover is how long an address that moves may be without a holder, beyond billingError.
	takeover history.Time = 1
	// arpLasts is for how long a router surely delivers to a server that has stopped answering ARP.
	arpLasts history.Time = 2
	// unsaved is how long the caller's ACK may wait for its save: 250 ms, and the write.
	unsaved history.Time = 0.3
)

type record struct {
	ID, Tenant, Cause string
	CallID            string     `json:"sip_call_id"`
	Answered          *time.Time `json:"answered_at"`
	Ended             time.Time  `json:"ended_at"`
	bill
	Status int
	Silent int `json:"silent_ms"`
	Queues []stay
	Legs   []struct {
		CallID string `json:"sip_call_id"`
		bill
	}
}

type bill struct {
	Billable int `json:"billable_ms"`
	Doubt    int `json:"doubt_ms"`
}

// records checks P6 on the last listing, and that it agrees with every earlier one.
func (c *checker) records() {
	listings := replies[record](c, "records")
	if len(listings) == 0 || !listings[len(listings)-1].Final {
		c.broken("run: complete", c.Finished, "the records could not be read at the end")
		return
	}
	final := listings[len(listings)-1].items
	byID, byCaller, byLeg := map[string]record{}, map[string][]record{}, map[string][]bill{}
	for _, r := range final {
		byID[r.ID], byCaller[r.CallID] = r, append(byCaller[r.CallID], r)
		for _, leg := range r.Legs {
			byLeg[leg.CallID] = append(byLeg[leg.CallID], leg.bill)
		}
	}
	for _, listing := range listings {
		for _, r := range listing.items {
			if !reflect.DeepEqual(r, byID[r.ID]) {
				c.broken("P10: a record once shown stays as it is", listing.To, "%+v became %+v", r, byID[r.ID])
			}
		}
		if listing.Final && len(listing.items) != len(final) {
			c.broken("P10: every node shows every record", listing.To, "%s shows %d, not %d", listing.Via, len(listing.items), len(final))
		}
	}
	for _, call := range c.Calls {
		caller := c.callers[call.ID]
		c.recordOf(call, caller, byCaller[caller.CallID])
		delete(byCaller, caller.CallID)
		for _, leg := range c.legsOf[call.ID] {
			if leg.Carrier && caller.Answered != 0 && leg.Answered != 0 {
				c.carrierLeg(call, leg, byLeg[leg.CallID])
			}
		}
	}
	c.attemptRecords(byCaller)
	for callID, records := range byCaller {
		c.broken("P6: one record for each call", history.At(records[0].Ended), "nobody made the call %s of record %s", callID, records[0].ID)
	}
}

func (c *checker) recordOf(call history.Call, caller history.Leg, records []record) {
	admitted := caller.Admitted || len(c.legsOf[call.ID]) > 1 || !slices.Contains([]int{0, 503}, caller.Status)
	if len(records) > 1 || len(records) == 0 && admitted {
		c.broken("P6: one record for each call", caller.From, "%s, with status %d, has %d", c.describe(caller.ID), caller.Status, len(records))
	}
	if len(records) != 1 {
		return
	}
	r := records[0]
	c.recorded[call.ID] = r
	if r.Tenant != call.Tenant {
		c.broken("isolation: a record names the call's tenant", caller.From, "%s is billed to %s", c.describe(caller.ID), r.Tenant)
	}
	if calm := !c.troubled(caller.Span); calm && (r.Status != caller.Status || len(c.Stalls) == 0 && r.Silent > 0 && history.Time(r.Silent)/1000 > c.heardSilence(call, caller.Span)) || r.Silent > r.Billable {
		c.broken("records: status and silence are the call's", caller.From, "%s got %d; record %s has %d, and %d of %d ms silent", c.describe(caller.ID), caller.Status, r.ID, r.Status, r.Silent, r.Billable)
	}
	switch {
	case (call.PickUp || caller.Answered == 0 && caller.Status != 0) && r.Billable > 0:
		c.broken("P6: a record has the call's length", caller.From, "%s got %d and is billed %d ms", c.describe(caller.ID), caller.Status, r.Billable)
	case call.PickUp: // its leg is billed with the call that it took
	case caller.Answered != 0 && call.Over == caller.Answered:
		if history.Time(r.Billable)/1000 > billingError {
			c.broken("P6: a record has the call's length", call.Over, "%s had lost its callee before the answer, and is billed %d ms", c.describe(caller.ID), r.Billable)
		}
	case caller.Answered != 0:
		end := history.Span{From: call.Over, To: call.Over}
		if call.Trouble != "" { // it ended somewhere in the step that failed
			end.From = call.Talks[len(call.Talks)-1].To
		}
		for _, leg := range c.legsOf[call.ID] {
			if c.gaveUp(leg) { // a transfer's target, which hung up before the script could know
				end.From = min(end.From, leg.To)
			}
		}
		if r.Cause == "transferred" && caller.Ending == history.GotBye { // its BYE may overtake the transfer's NOTIFY
			end.From = min(end.From, caller.To)
			end.To = min(end.To, caller.To)
			referred := call.Talks[len(call.Talks)-1].To
			if slices.ContainsFunc(c.Faults, func(f history.Fault) bool { return referred < f.From && f.From < end.From }) { // it can have held back both, and not the REFER
				end.From = min(end.From, referred)
			}
		}
		if r.Answered == nil || !c.lasted(call, r.Billable, end) {
			c.broken("P6: a record has the call's length", call.Over, "%s lasted %.3f s; record %s (%s) has %d ms",
				c.describe(caller.ID), float64(call.Over-caller.Answered), r.ID, r.Cause, r.Billable)
		} else {
			c.doubt(call, caller, r.bill, end)
		}
	}
}

// answering lasts from the callee's 200 to its arrival at the caller. If a fault came before the ACK was saved, nobody
// knows that the caller had it, so it lasts until an heir can hear from the caller.
func (c *checker) answering(call history.Call) history.Span {
	caller := c.callers[call.ID]
	span := history.Span{From: caller.Answered, To: caller.Answered}
	for _, leg := range c.legsOf[call.ID] {
		if leg.Answered != 0 {
			span.From = min(span.From, leg.Answered)
		}
	}
	for _, f := range c.Faults {
		switch {
		case caller.Answered > f.From+unsaved || f.From > caller.Answered+unsaved:
		case f.Outage:
			span.To = max(span.To, f.To)
		default:
			span.To = max(span.To, f.From+takeover)
		}
	}
	return span
}

// carrierLeg checks that a carrier's dialog is in one record, for as long as the call or as the carrier saw it.
func (c *checker) carrierLeg(call history.Call, leg history.Leg, billed []bill) {
	end := history.Span{From: min(call.Over, leg.To), To: leg.To}
	if len(billed) != 1 || !c.lasted(call, billed[0].Billable, end) {
		c.broken("P6: a carrier's leg is billed once, for its length", leg.To, "%s lasted %.3f s and is billed %v ms", c.describe(leg.ID), float64(leg.To-leg.Answered), billed)
	} else {
		c.doubt(call, leg, billed[0], end)
	}
}

// doubt checks that whatever a fault excuses in a bill is within its doubt, and that it has none where the cluster could know.
func (c *checker) doubt(call history.Call, leg history.Leg, b bill, end history.Span) {
	start, billed := c.answering(call), history.Time(b.Billable)/1000
	slack := max(history.Time(b.Doubt)/1000, billingError) + c.stalled(history.Span{From: end.From, To: end.To + billingError})
	least, most := end.From-max(leg.Answered, c.callers[call.ID].Answered), end.To-start.From
	if billed < least-slack || billed > most+slack {
		c.broken("P6: the true length is within a record's doubt", end.To, "%s lasted %.3f s and is billed %+v", c.describe(leg.ID), float64(least), b)
	}
	faults := c.faultsIn(end)
	// Audio that stops just as an outage begins may have been cut off by that, and later by a router that got no answer to ARP.
	hides := func(f history.Fault) bool {
		return !f.Outage || !c.witnessed(call, f) || end.From < f.From+billingError || end.To > f.From+arpLasts && !c.onOneAddress(call)
	}
	if b.Doubt > 0 && !c.troubled(start) && (!c.troubled(end) || len(faults) > 0 && !slices.ContainsFunc(faults, hides)) {
		c.broken("P6: a witnessed call has no doubt", end.To, "%s is billed %+v", c.describe(leg.ID), b)
	}
}

// onOneAddress reports whether a call's last audio all came from one address, so that each end's vouches for the other's.
func (c *checker) onOneAddress(call history.Call) bool {
	addresses := map[string]bool{}
	for _, leg := range c.legsOf[call.ID] {
		if runs := c.heard[leg.ID]; len(runs) > 0 {
			address, _, _ := strings.Cut(runs[len(runs)-1].Source, ":")
			addresses[address] = true
		}
	}
	return len(addresses) == 1
}

// lasted reports whether a length fits the call's answer and an end within a span.
// A hang-up that nobody could receive counts from the fault's start, or from when audio last got through after that.
func (c *checker) lasted(call history.Call, ms int, end history.Span) bool {
	start, length := c.answering(call), history.Time(ms)/1000
	heard, left := c.heardUntil(call), end.From
	for _, f := range c.faultsIn(end) {
		if f.Outage && c.witnessed(call, f) {
			continue
		}
		unheard := max(f.From, heard)
		if !f.Outage && !c.Setup.Fixed && f.Kind != history.NoPhones {
			unheard = max(unheard, left-takeover)
		}
		end.From = min(end.From, unheard)
		if f.Kind == history.NoPhones && c.byeArrived(call, history.Span{From: start.From + length, To: start.To + length}) {
			return true // no server was lost; the network held the BYE back
		}
	}
	slack := min(calmError+tripsPerStep*c.Setup.RoundTrip, billingError)
	if c.troubled(start) || c.troubled(end) || c.slowMove(start) || c.slowMove(end) {
		slack = billingError
	}
	slack += c.stalled(history.Span{From: end.From, To: end.To + slack})
	return length >= end.From-start.To-slack && length <= end.To-start.From+slack
}

// slowMove reports whether an address changed hands near a span, with sites. That takes a write across them, in which a datagram can be lost.
func (c *checker) slowMove(span history.Span) bool {
	return c.Setup.RoundTrip > 0 && slices.ContainsFunc(c.moves, func(at history.Time) bool { return span.From-handOver < at && at < span.To+handOver })
}

// witnessed reports whether both ends talked from before an outage until they hung up, to anchors on a server that it left running.
// Such an anchor goes on listening, so the outage hides nothing.
func (c *checker) witnessed(call history.Call, outage history.Fault) bool {
	if len(call.Talks) == 0 {
		return false
	}
	talk := call.Talks[len(call.Talks)-1]
	if talk.From > outage.From-1 || talk.To < call.Over-calmError || c.givenUp(talk) {
		return false
	}
	before := history.Span{From: outage.From - 0.1, To: outage.From}
	return !slices.ContainsFunc(talk.Legs[:], func(leg history.LegID) bool {
		return !slices.ContainsFunc(c.heard[leg], func(run history.Audio) bool {
			return run.Overlap(before) >= 0 && slices.ContainsFunc(c.Bursts, func(b history.Burst) bool {
				return b.From < before.From && b.To > before.From && strings.HasPrefix(run.Source, b.Address+":") && !slices.Contains(outage.Nodes, b.Node)
			})
		})
	})
}

// heardUntil is the last time at which the cluster is seen to have had the audio of both ends of the call's last talk.
func (c *checker) heardUntil(call history.Call) history.Time {
	if len(call.Talks) == 0 {
		return 0
	}
	legs, last := call.Talks[len(call.Talks)-1].Legs, [2]history.Time{}
	for i, listener := range legs {
		for _, run := range c.heard[listener] {
			if run.Speaker == legs[1-i] {
				last[i] = max(last[i], run.To)
			}
		}
	}
	return min(last[0], last[1])
}

// troubled reports whether a fault, or the replacement of a server without one, came near a span.
func (c *checker) troubled(span history.Span) bool {
	span.To += unsaved
	return len(c.faultsIn(span)) > 0 || slices.ContainsFunc(c.rebirths, func(r rebirth) bool {
		return span.Overlap(history.Span{From: r.From, To: r.To + billingError}) >= 0
	})
}

// byeArrived reports whether the cluster confirmed a BYE of the call just then.
func (c *checker) byeArrived(call history.Call, when history.Span) bool {
	legs := slices.Clone(c.legsOf[call.ID])
	for _, talk := range call.Talks { // an attended transfer brings in a leg of another call
		legs = append(legs, c.legs[talk.Legs[1]])
	}
	return slices.ContainsFunc(c.packets, func(p packet) bool {
		return !p.Sent && p.Status == 200 && when.Overlap(history.Span{From: p.At - 0.1, To: p.At}) >= 0 && strings.HasSuffix(p.Get("CSeq"), "BYE") &&
			slices.ContainsFunc(legs, func(leg history.Leg) bool { return leg.ID == c.dialogOf[p.dialog()].ID })
	})
}

// owners checks the listings of live calls.
func (c *checker) owners() {
	type live struct {
		ID, Owner string
		Epoch     int
	}
	last := map[string]live{}
	for _, listing := range replies[live](c, "calls") {
		listed := map[string]bool{}
		for _, call := range listing.items {
			old := last[call.ID]
			if listed[call.ID] || call.Epoch < old.Epoch || call.Epoch == old.Epoch && call.Owner != old.Owner && old.Owner != "" && call.Owner != "" {
				c.broken("P3: a call has one owner in each epoch", listing.To, "%+v, then %+v", old, call)
			}
			listed[call.ID], last[call.ID] = true, call
			if listing.Final {
				c.broken("calls: none outlives its ends", listing.To, "%+v is still listed", call)
			}
		}
	}
}

// provisioning checks that the quiet cluster answers, and has kept each phone whose import it confirmed.
func (c *checker) provisioning() {
	for _, command := range c.Commands {
		if command.Wrong && command.Error == "" {
			c.broken("secret: a retired one is refused", command.From, "%v worked", command.Args)
		}
		if command.Final && command.Error != "" {
			c.broken("commands: a whole cluster answers", command.From, "%v through %s: %s", command.Args, command.Via, command.Error)
		}
	}
	type phone struct{ Tenant, Extension string }
	for _, listing := range replies[phone](c, "list") {
		for _, imported := range replies[any](c, "import") {
			row := strings.Split(strings.Split(imported.Input, "\n")[1], ",")
			if !slices.Contains(listing.items, phone{row[0], row[2]}) {
				c.broken("P10: a confirmed import is kept", imported.To, "%s lacks %s@%s", listing.Via, row[2], row[0])
			}
		}
	}
}
