package sim

import (
	"slices"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/media"
	"stayline/internal/records"
)

const (
	// billingError is how far a billed length may be from the real one.
	billingError = time.Second
	// probeTime is how long an end's audio may have stopped before the end is asked.
	probeTime = 15 * time.Second
)

// audit compares the records with what the ends know.
func (j *judge) audit() {
	w := j.world
	if len(j.records) < len(j.heads) {
		w.fail("%d calls were admitted, and have %d records", len(j.heads), len(j.records))
	}
	for _, e := range w.street.ends {
		var own []records.Record
		var legs []records.Leg
		for _, record := range j.records {
			if record.SIPCallID == e.SIPCallID {
				own = append(own, record)
			}
			for _, leg := range record.Legs {
				if leg.SIPCallID == e.SIPCallID {
					legs = append(legs, leg)
				}
			}
		}
		answered := e.Caller && e.Answered != 0
		switch {
		case len(own) > 1 || len(legs) > 1:
			w.fail("the dialog of %v is in %d records, and %d times a leg", e, len(own), len(legs))
		case answered && (len(own) == 0 || own[0].AnsweredAt == nil):
			w.fail("the answered call of %v has no record, or one that says unanswered", e)
		case !e.Caller && len(legs) == 0:
			w.fail("%v was called, and is in no record", e)
		}
	}
	for _, record := range j.records {
		j.checkBills(record)
	}
}

// checkBills holds a record's lengths against its ends' own times. A call starts between the callee's 200 and the
// caller's, and a callee's leg between its 200 and our ACK. A leg may end with the call, its transfer or its BYE, and
// what happens in an outage may count from its start.
func (j *judge) checkBills(record records.Record) {
	var ends []*end
	var billed []int64
	for _, leg := range record.Legs {
		// A transfer's target that gave up in an outage is rung again by the same INVITE.
		for _, e := range slices.Backward(j.world.street.ends) {
			if e.SIPCallID == leg.SIPCallID && e.Answered != 0 {
				ends, billed = append(ends, e), append(billed, leg.BillableMS)
				break
			}
		}
	}
	caller := slices.IndexFunc(ends, func(e *end) bool { return e.SIPCallID == record.SIPCallID })
	if caller < 0 {
		if record.BillableMS > 0 {
			j.checkBill(record.ID, record.BillableMS, span{}, span{})
		}
		return
	}
	var left []time.Duration
	answering := span{sinceStart(ends[caller].Answered), sinceStart(ends[caller].Answered)}
	for _, e := range ends {
		left = append(left, sinceStart(e.End.Ended))
	}
	for _, e := range j.world.street.ends { // A consultation's callee is in another record.
		if e.party.stage == ends[caller].party.stage && e.Answered != 0 && e.Invited >= ends[caller].Invited {
			answering.from = min(answering.from, sinceStart(e.Answered))
		}
	}
	slices.Sort(left)
	over := left[max(0, len(left)-2)] // When fewer than two ends were left.
	least, unheard := over, time.Duration(0)
	if slices.ContainsFunc(ends, j.byeDiedBeforeAFault) {
		unheard = probeTime
	}
	if slices.ContainsFunc(ends, func(e *end) bool { return e.reconnectedSince(record.EndedAt.Sub(epoch)) }) {
		least = min(least, record.EndedAt.Sub(epoch))
	}
	ending := span{least, over + unheard}
	if len(record.Legs) > len(ends) && ends[caller].party.stage.gaveUp() {
		ending.to = left[len(left)-1] // A transferee waits while the transferor is rung back.
	}
	j.checkBill(record.ID, record.BillableMS, answering, ending)
	for i, e := range ends {
		start := span{sinceStart(e.Answered), max(sinceStart(e.Answered), e.confirmedAt)}
		if i == caller {
			start = answering
		}
		end := span{min(least, sinceStart(e.End.Ended)), sinceStart(e.End.Ended) + unheard}
		for _, transfer := range record.Transfers {
			if transfer.By == e.party.User {
				end.from = min(end.from, transfer.At.Sub(epoch))
			}
		}
		j.checkBill(e, billed[i], start, end)
	}
}

// reconnectedSince reports whether the end had no connection from the given time until about its own end. It could
// then neither show that it was there nor be told that the call was over.
func (e *end) reconnectedSince(at time.Duration) bool {
	s, ended := e.party.stream, sinceStart(e.End.Ended)
	return s != nil && s.workedAt < at+media.ReportEvery+billingError && s.registeredAt > at && (s.registeredAt-ended).Abs() < 2*time.Second
}

// byeDiedBeforeAFault reports whether an end's BYE was lost with its connection, and a fault came before the cluster
// could have missed its audio. The end is then taken to have been there until the fault.
func (j *judge) byeDiedBeforeAFault(e *end) bool {
	ended := sinceStart(e.End.Ended)
	return e.party.stream != nil && e.Cause != trace.RemoteBye && !j.byes[e.DialogID()] &&
		slices.ContainsFunc(j.world.faults.times, func(at time.Duration) bool { return at > ended && at < ended+probeTime })
}

func (j *judge) checkBill(what any, ms int64, start, end span) {
	w := j.world
	allowed := billingError
	if w.plan.Rough { // A lost BYE or 200, and a slow hop between servers.
		allowed += 500*time.Millisecond + lateCommit
	}
	for _, fault := range w.plan.Faults {
		if fault.Kind == Stall || fault.For <= 2*time.Second && len(w.plan.Faults) > 1 {
			allowed += fault.For
		}
	}
	for _, outage := range slices.Backward(j.outages) {
		if outage.from < end.from && end.from < outage.to+4*time.Second {
			end.from = outage.from
		}
		if outage.from-billingError < start.to && start.to < outage.to {
			start.to = outage.to + 4*time.Second
		}
	}
	if w.plan.Rough || w.plan.Connected { // The last report dates an end whose BYE was lost, or that could not be reached.
		end.from -= media.ReportEvery
	}
	if billed := time.Duration(ms) * time.Millisecond; billed > max(0, end.to-start.from)+allowed {
		w.fail("%v was billed %v too much: %v for %v to %v", what, billed-(end.to-start.from), billed, start, end)
	} else if billed < end.from-start.to-allowed {
		w.fail("%v was billed %v too little: %v for %v to %v", what, end.from-start.to-billed, billed, start, end)
	}
}
