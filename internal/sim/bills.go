package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/media"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// billingError is how far a billed length may be from what the cluster could know.
const billingError = time.Second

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
		case len(own) == 1 && own[0].Cause == "picked_up":
			if len(legs) == 0 {
				w.fail("%v picked a call up, and is in no record", e)
			}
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

// checkBills holds a record's lengths against its ends' own times. The rule is that an end is billed for as long as it
// is known to have been in the call, so no fault excuses too much, and too little is excused only for a time of which
// no server could keep evidence. The judge finds that time from its own record of the faults and of what each anchor
// heard, and shares nothing with package liveness. A leg may end with the call, its transfer or its BYE.
func (j *judge) checkBills(record records.Record) {
	var ends []*end
	var legs []records.Leg
	for _, leg := range record.Legs {
		if e := j.endOf(leg); e != nil {
			ends, legs = append(ends, e), append(legs, leg)
		}
	}
	caller := slices.IndexFunc(ends, func(e *end) bool { return e.SIPCallID == record.SIPCallID })
	if caller < 0 {
		if record.BillableMS > 0 {
			j.world.fail("%v was billed %d ms, though its caller never had the answer", record.ID, record.BillableMS)
		}
		return
	}
	var left, known, latest []time.Duration
	for _, e := range ends {
		left, known, latest = append(left, e.left()), append(known, j.knownUntil(e, record)), append(latest, j.leftBy(e))
	}
	for _, at := range j.joinedAway(record) { // The leg that went on in another call left this one then.
		left, known, latest = append(left, at), append(known, at), append(latest, at)
	}
	over := secondLast(left) // When fewer than two ends were left.
	for i, e := range ends {
		if e.left() > over && e.Cause == trace.RemoteBye && e.party.stream == nil && !e.transferredIn(record) {
			known[i] = max(known[i], over) // It could be asked before our BYE.
		}
	}
	ending := span{secondLast(known), secondLast(latest)}
	j.checkBill(fmt.Sprintf("call %s of %v", record.ID, ends[caller]), record.BillableMS, j.answering(ends[caller]), ending)
	for i, e := range ends {
		end := span{known[i], latest[i]}
		if _, troubled := j.troubleAt(e, e.left()); e.Cause == trace.RemoteBye || troubled && e.left() > over { // Our BYE may be long on its way.
			end.from = min(j.knownUntil(e, record), ending.from)
		}
		if trouble, found := j.troubleAt(e, e.left()); found && !e.Caller && e.Cause == trace.RemoteBye && !j.bridged(e) {
			end.from = min(end.from, trouble.from) // It was in no call while the fault held our BYE back.
		}
		if at := j.cancelled[e.SIPCallID]; at != 0 && at < e.left() && !j.bridged(e) && legs[i].BillableMS > 0 {
			j.world.fail("%v was billed %d ms, though it answered after it was cancelled", e, legs[i].BillableMS)
		}
		j.checkBill(e, legs[i].BillableMS, j.answering(e), end)
	}
}

// endOf returns the answered dialog that a leg bills, if any. A transfer's target that gave up in an outage is rung again
// by the same INVITE. The leg is then the later dialog, unless only the earlier one was given audio.
func (j *judge) endOf(leg records.Leg) (billed *end) {
	for _, e := range j.world.street.ends {
		if e.SIPCallID == leg.SIPCallID && e.Answered != 0 && (billed == nil || j.bridged(e) || !j.bridged(billed)) {
			billed = e
		}
	}
	return billed
}

func (j *judge) checkBill(what any, ms int64, start, end span) {
	billed := time.Duration(ms) * time.Millisecond
	if billed > max(0, end.to-start.from)+billingError {
		j.world.fail("%v was billed %v too much: %v for %v to %v", what, billed-(end.to-start.from), billed, start, end)
	} else if billed < end.from-start.to-billingError {
		j.world.fail("%v was billed %v too little: %v for %v to %v", what, end.from-start.to-billed, billed, start, end)
	}
}

// joinedAway returns when the call was joined to another as its consultation, if it was. It ends then, however long our
// BYE takes.
func (j *judge) joinedAway(record records.Record) (times []time.Duration) {
	for _, other := range j.records {
		for _, transfer := range other.Transfers {
			if transfer.Consultation == record.ID {
				times = append(times, transfer.At.Sub(epoch))
			}
		}
	}
	return times
}

func secondLast(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[max(0, len(times)-2)]
}

func (e *end) transferredIn(record records.Record) bool {
	return slices.ContainsFunc(record.Transfers, func(t records.Transfer) bool { return t.By == e.party.User })
}

// left returns when the end's part in its call was over.
func (e *end) left() time.Duration { return cmp.Or(e.dismissedAt, sinceStart(e.End.Ended)) }

// answering returns the times from which an end may be billed. A callee's lie between its 200 and our ACK. If a fault
// came before a caller's ACK could be saved, the call counts from the first packet that a surviving anchor heard.
func (j *judge) answering(e *end) span {
	at := sinceStart(e.Answered)
	start := span{at, at}
	if !e.Caller {
		start.to = cmp.Or(e.confirmedAt, e.left())
		for _, r := range j.readings[readingKey{e.DialogID(), "200"}] {
			if !r.by.stoppedBy(start.to) && j.bridged(e) { // One that answered too late has no call before our ACK.
				start.to = min(start.to, r.at)
			}
		}
	}
	if trouble, found := j.troubleAt(e, at+j.timeToSave(e, at)); found && e.Caller {
		start.to = trouble.to
		for a := range j.anchorsOf(e) {
			if a.removed && a.beganAt >= at {
				start.to = min(start.to, a.beganAt)
			}
		}
	}
	return start
}

// timeToSave returns how long it may take until a sign that the caller gives at the given time is in the store.
func (j *judge) timeToSave(e *end, at time.Duration) time.Duration {
	w := j.world
	slow := slices.ContainsFunc(w.holdUps, func(began time.Duration) bool { return (began - at).Abs() < lateCommit }) ||
		slices.ContainsFunc(w.faults.blows, func(b *blow) bool { return b.from < at && at < b.to })
	if slow || j.lostCopy("ACK", e) {
		return unsavedTime
	}
	return e.party.rtt + listenEvery
}

// lostCopy reports whether the network has lost a request of the end's dialog.
func (j *judge) lostCopy(method string, e *end) bool {
	for lost := range j.world.street.lost {
		if strings.HasPrefix(lost, method) && strings.Contains(lost, e.SIPCallID) {
			return true
		}
	}
	return false
}

// leftBy returns the latest time to which an end may be billed. Nothing tells a BYE's second copy from its first.
func (j *judge) leftBy(e *end) time.Duration {
	if j.wentUnseen(e) {
		return min(e.left(), j.lastRead(e))
	}
	if j.lostCopy("BYE", e) {
		return e.left() + txn.T1
	}
	return e.left()
}

// probeTime is how long it may take to find that an end which has just muted is still there.
const probeTime = 2 * time.Second

// probedWithin is how long a silent end may go without a probe.
const probedWithin = 32 * time.Second

// unsavedTime is how long a save may wait that nothing waits for.
const unsavedTime = 250*time.Millisecond + lateCommit

// knownUntil returns the time up to which the cluster can know that the end was in its call.
func (j *judge) knownUntil(e *end, record records.Record) time.Duration {
	left := e.left()
	if e.Cause == trace.RemoteBye && j.lostCopy("BYE", e) {
		left -= txn.T1
	}
	for _, transfer := range record.Transfers {
		if transfer.By == e.party.User {
			left = min(left, transfer.At.Sub(epoch))
		}
	}
	for _, at := range j.joinedAway(record) {
		left = min(left, at)
	}
	if j.wentUnseen(e) {
		return min(left, max(j.lastRead(e), left-probedWithin))
	}
	trouble, found := j.troubleAt(e, left)
	if !found {
		return left
	}
	known := trouble.from
	if e.muted && e.mutedAt < known && known-e.mutedAt < probeTime && !j.showedSince(e, e.mutedAt, known-unsavedTime) { // Nothing tells that from a hang-up.
		known = e.mutedAt
	}
	for a := range j.anchorsOf(e) {
		// What an anchor heard is known if it lasted to the end. What it reported is known a moment later.
		if known = max(known, a.servedAt-media.StopNoticed-unsavedTime); a.removed {
			known = max(known, a.heardAt)
		}
	}
	return min(known, left)
}

// wentUnseen reports whether the end sent no audio and went without a BYE. The cluster gets the same from it whenever that
// was, so its bill must end at its last message, neither sooner nor later.
func (j *judge) wentUnseen(e *end) bool {
	return e.holding && e.Cause != trace.RemoteBye && !j.sentBye(e)
}

// sentBye is false only for an end on UDP that went without one.
func (j *judge) sentBye(e *end) bool {
	return e.party.stream != nil || slices.ContainsFunc(j.world.street.datagrams, func(d *datagram) bool {
		return d.from == e.party && bytes.HasPrefix(d.data, []byte("BYE ")) && e.has(d)
	})
}

// lastRead returns when a server last read a re-INVITE of the end's, or a 200.
func (j *judge) lastRead(e *end) (last time.Duration) {
	for _, r := range slices.Concat(j.readings[readingKey{e.DialogID(), "INVITE"}], j.readings[readingKey{e.DialogID(), "200"}]) {
		last = max(last, r.at)
	}
	return last
}

// showedSince reports whether a server read the end's 200 to a re-INVITE or to OPTIONS between the two times.
func (j *judge) showedSince(e *end, from, to time.Duration) bool {
	return slices.ContainsFunc(j.readings[readingKey{e.DialogID(), "200"}], func(r reading) bool { return r.at > from+media.StoppedAfter && r.at < to })
}

// bridged reports whether any server was ever ordered to pass another end's audio to the end, once it had answered.
func (j *judge) bridged(e *end) bool {
	for _, in := range j.world.incarnations {
		if in.relay.bridgedAt[e.Stream.Local()] >= sinceStart(e.Answered) {
			return true
		}
	}
	return false
}

// anchorsOf yields the anchors that have heard the end, on any server.
func (j *judge) anchorsOf(e *end) iter.Seq[*anchor] {
	return func(yield func(*anchor) bool) {
		for _, in := range j.world.incarnations {
			for _, a := range in.relay.opened {
				if a.heard && a.Learnt.Source == e.Stream.Local() && !yield(a) {
					return
				}
			}
		}
	}
}
