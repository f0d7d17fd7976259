package sim

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/media"
	"stayline/internal/records"
	"stayline/internal/server/callstore"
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
		case (answered || !e.Caller) && len(legs) == 0:
			w.fail("%v was called or answered, and is in no record", e)
		}
	}
	for _, record := range j.records {
		j.checkBills(record)
		j.checkLegs(record)
		j.checkUnconnected(record)
	}
	j.checkReached()
}

// checkBills holds a record's lengths against its ends' own times. There are three rules:
//
//   - The true length is within the record's doubt, or within a second.
//   - There is no doubt where no fault came between, or a witness survived.
//   - No doubt excuses a bill that is too long, or shorter than the evidence that a server could keep.
//
// The judge works from its own record of the faults and of what each anchor heard, and shares nothing with package liveness.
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
	for i, e := range ends {
		if j.wasCancelled(e) && !j.bridged(e) && legs[i].BillableMS > 0 && sinceStart(e.Answered) > j.cancelled[e.SIPCallID] {
			j.world.fail("%v was billed %d ms, though it answered after it was cancelled", e, legs[i].BillableMS)
		}
	}
	callLeft, left := j.endings(ends, record, j.leaving, false)
	callKnown, known := j.endings(ends, record, j.knownLeaving, true)
	unseen := slices.ContainsFunc(ends, func(e *end) bool { return !j.leavingWitnessed(e, record) })
	check := func(what any, billedMS, doubtMS int64, t truth) {
		if record.Cause == "internal_error" { // A call that takes no more steps cannot ask its witnesses.
			t.witnessed, t.knowable.from = false, 0
		}
		j.checkBill(what, billedMS, doubtMS, t)
	}
	check(fmt.Sprintf("call %s of %v", record.ID, ends[caller]), record.BillableMS, record.DoubtMS, truth{
		length:    between(j.answered(ends[caller]), callLeft),
		knowable:  between(j.answering(ends[caller]), callKnown),
		witnessed: j.answerWitnessed(ends[caller]) && !unseen,
	})
	for i, e := range ends {
		check(e, legs[i].BillableMS, legs[i].DoubtMS, truth{
			length:    between(j.answered(e), left[i]),
			knowable:  between(j.answering(e), known[i]),
			witnessed: j.answerWitnessed(e) && j.leavingWitnessed(e, record),
		})
	}
}

// checkUnconnected holds the legs of callees that were never put through, whether or not the call was answered. One that answered
// lasted no longer than its doubt allows, even if that was after our CANCEL. One that did not has no doubt without a fault.
func (j *judge) checkUnconnected(record records.Record) {
	w := j.world
	for _, leg := range record.Legs {
		billed, doubt := time.Duration(leg.BillableMS)*time.Millisecond, time.Duration(leg.DoubtMS)*time.Millisecond
		for _, e := range w.street.ends {
			if e.SIPCallID != leg.SIPCallID || e.Caller || j.bridged(e) || w.plan.Unfinished || record.Cause == "internal_error" {
				continue
			}
			switch answered := sinceStart(e.Answered); {
			case e == j.endOf(leg) && j.leaving(e, record).from-j.answeredBy(e)-billed > max(doubt, billingError):
				w.fail("%v answered in vain and was billed %v with a doubt of %v, and lasted %v", e, billed, doubt, e.left()-answered)
			case e.Answered == 0 && doubt > 0 && !j.disturbedIn(e, span{sinceStart(e.Invited), e.left() + unsavedTime}):
				w.fail("%v never answered, and has a doubt of %v without a fault", e, doubt)
			}
		}
	}
}

// answeredBy allows for a first 200 that the network has lost.
func (j *judge) answeredBy(e *end) time.Duration {
	if j.lostCopy("SIP/2.0 200", e) {
		return sinceStart(e.Answered) + txn.T1
	}
	return sinceStart(e.Answered)
}

// endings returns when a call and each of its legs ended, given when each end left. A leg that we clear lasts until it has our BYE.
// With withCall set it may end with the call too, as a bill may whose doubt covers the rest.
func (j *judge) endings(ends []*end, record records.Record, leaving func(*end, records.Record) span, withCall bool) (call span, legs []span) {
	// The leg that went on in another call left this one then.
	left, from, to := j.joinedAway(record), j.joinedAway(record), j.joinedAway(record)
	for _, e := range ends {
		left, legs = append(left, e.left()), append(legs, leaving(e, record))
	}
	for i, e := range ends {
		if e.withCluster { // That is the other end, and stays as long.
			left, to = append(left, e.left()), append(to, legs[i].to)
			if !slices.ContainsFunc(ends, func(callee *end) bool { return j.answeredInVain(callee, e) }) {
				from = append(from, legs[i].from)
			}
		}
	}
	over := secondLast(left) // When fewer than two ends were left.
	for i, e := range ends {
		earliest := legs[i].from
		if e.left() > over && e.Cause == trace.RemoteBye && e.party.stream == nil && !e.transferredIn(record) {
			earliest = max(earliest, over) // It could be asked before our BYE.
		}
		if !j.lostRace(e, ends) {
			from, to = append(from, earliest), append(to, legs[i].to)
		}
	}
	call = span{secondLast(from), secondLast(to)}
	for i, e := range ends {
		if e.dismissedAt != 0 { // The operator's order ends the call, and only our BYE the leg.
			legs[i] = span{sinceStart(e.End.Ended), sinceStart(e.End.Ended)}
		}
		trouble, troubled := j.troubleAt(e, e.left())
		if withCall && (e.Cause == trace.RemoteBye || troubled && e.left() > over) { // Our BYE may be long on its way.
			legs[i].from = min(legs[i].from, call.from)
		}
		if troubled && !e.Caller && (e.Cause == trace.RemoteBye || j.wasCancelled(e)) && !j.bridged(e) {
			legs[i].from = min(legs[i].from, trouble.from) // It was in no call while the fault held our BYE back.
		}
	}
	return call, legs
}

// lostRace reports whether a callee answered after another had the call. However long it then stayed, the call did not last for it.
func (j *judge) lostRace(e *end, ends []*end) bool {
	return !e.Caller && j.wasCancelled(e) && !j.bridged(e) && slices.ContainsFunc(ends, func(other *end) bool { return !other.Caller && j.bridged(other) })
}

// wasCancelled reports whether a callee was sent CANCEL before it left.
func (j *judge) wasCancelled(e *end) bool {
	at := j.cancelled[e.SIPCallID]
	return at != 0 && at < e.left()
}

// answeredInVain reports whether a callee gave up without our ACK, in a fault that its caller did not outlast. It may have been
// put through in the store.
func (j *judge) answeredInVain(e, caller *end) bool {
	trouble, troubled := j.troubleAt(e, e.left())
	return !e.Caller && e.Cause == trace.Timeout && troubled && (e.confirmedAt == 0 || e.confirmedAt > e.left()) && caller.left() <= trouble.to+recoveryTime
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

// truth is what the judge knows of a length.
type truth struct {
	length span
	// knowable allows for the time of which no server could keep evidence.
	knowable span
	// witnessed says that no fault came between the ends and the cluster, or that a witness survived it.
	witnessed bool
}

// between returns the lengths from a start to an end.
func between(start, end span) span { return span{max(0, end.from-start.to), max(0, end.to-start.from)} }

// miss returns how far a time lies past the span, or before it if negative.
func (s span) miss(at time.Duration) time.Duration { return max(0, at-s.to) + min(0, at-s.from) }

func (j *judge) checkBill(what any, billedMS, doubtMS int64, t truth) {
	w := j.world
	billed, doubt := time.Duration(billedMS)*time.Millisecond, time.Duration(doubtMS)*time.Millisecond
	w.outcome.Bills.count(t.length.miss(billed), doubt > 0)
	switch {
	case t.length.miss(billed).Abs() > max(doubt, billingError) && !w.plan.Unfinished: // Records have no doubt at the lowest level.
		w.fail("%v was billed %v with a doubt of %v, and lasted %v", what, billed, doubt, t.length)
	case t.witnessed && doubt > 0:
		w.fail("%v was billed %v with a doubt of %v, though a witness knew that it lasted %v", what, billed, doubt, t.length)
	case t.knowable.miss(billed).Abs() > billingError:
		w.fail("%v was billed %v, which is %v off the %v that could be known", what, billed, t.knowable.miss(billed), t.knowable)
	}
}

// Bills counts those of calls and legs: all, those that are over a second too long or too short, and those that state a doubt.
type Bills struct{ All, Long, Short, Doubted int }

func (b *Bills) count(miss time.Duration, doubted bool) {
	if b.All++; miss > billingError {
		b.Long++
	} else if miss < -billingError {
		b.Short++
	}
	if doubted {
		b.Doubted++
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

// answered returns when the end's call truly began. Nothing tells a second copy of its 200 or ACK from the first.
func (j *judge) answered(e *end) span {
	at := sinceStart(e.Answered)
	switch {
	case !e.Caller && !j.bridged(e): // One that answered too late has no call before our ACK.
		return span{at, cmp.Or(e.confirmedAt, e.left())}
	case j.lostCopy("SIP/2.0 200", e) && slices.ContainsFunc(j.world.moves[e.calledFrom], func(moved time.Duration) bool { return (moved - at).Abs() < billingError }):
		return span{at, at + 2*txn.T1} // A seamless move took one copy, and the network another.
	case j.lostCopy("SIP/2.0 200", e) || j.lostCopy("ACK", e):
		return span{at, at + txn.T1}
	}
	return span{at, at}
}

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
			// One that came too late for the first packet cannot tell the audio from early media.
			if a.removed && a.beganAt >= at && (a.beganAt-at <= e.party.rtt+listenEvery || !j.sentEarlyMedia(e)) {
				start.to = min(start.to, a.beganAt)
			}
		}
	}
	return start
}

// sentEarlyMedia reports whether the caller was sent its anchor before the 200, even if the network lost that.
func (j *judge) sentEarlyMedia(e *end) bool {
	for a := range j.anchorsOf(e) {
		if a.beganAt < sinceStart(e.Answered) {
			return true
		}
	}
	return j.previewed[e.SIPCallID]
}

// timeToSave returns how long it may take until a sign that the caller gives at the given time is in the store.
func (j *judge) timeToSave(e *end, at time.Duration) time.Duration {
	w := j.world
	slow := slices.ContainsFunc(w.holdUps, func(began time.Duration) bool { return (began - at).Abs() < lateCommit }) ||
		slices.ContainsFunc(w.faults.blows, func(b *blow) bool { return b.from < at+e.party.rtt+listenEvery && at < b.to })
	if slow || j.lostCopy("ACK", e) {
		return max(unsavedTime, 2*w.plan.farSave())
	}
	return max(e.party.rtt+listenEvery, 2*w.plan.farSave()) // Another save may have just begun.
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

// leaving returns when the end truly left.
func (j *judge) leaving(e *end, record records.Record) span {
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
	if e.fedUntil != 0 { // Our BYE may be long on its way.
		left = min(left, e.fedUntil)
	}
	if j.mutedUnasked(e) {
		left = min(left, e.mutedAt)
	}
	return span{left, j.leftBy(e)}
}

// mutedUnasked reports whether the end muted, and then left in a fault before the cluster could save that it had stayed.
// Its anchor saw just what it sees of one that leaves as it talks, and that must be billed without doubt.
func (j *judge) mutedUnasked(e *end) bool {
	trouble, found := j.troubleAt(e, e.left())
	return found && e.muted && trouble.from-e.mutedAt < probeTime && !j.showedSince(e, e.mutedAt, trouble.from-unsavedTime)
}

// knownLeaving returns what the cluster can know of that.
func (j *judge) knownLeaving(e *end, record records.Record) span {
	left := j.leaving(e, record)
	if !j.wentUnseen(e) {
		return span{j.knownUntil(e, left.from), left.to}
	}
	known := span{min(left.from, max(j.lastProof(e), left.from-probedWithin)), min(e.left(), j.lastRead(e))}
	if j.readLater(e) {
		known.to = e.left()
	}
	if j.world.plan.Rough || e.party.stream != nil { // A slow response shows only that the end was there when it was asked.
		known.from -= 3 * txn.T1
	}
	return known
}

// knownUntil returns the time up to which the cluster can know that an end was in its call, which it left at the given time.
func (j *judge) knownUntil(e *end, left time.Duration) time.Duration {
	trouble, found := j.troubleAt(e, left+j.timeToSave(e, left))
	if !found {
		return left
	}
	known := trouble.from
	for _, in := range j.world.incarnations {
		// One that was lost before the store had its heartbeat may have stopped at any time since the last.
		served := func(b *blow) bool {
			return b.struck[e] && slices.Contains(b.nodes, in.node) && b.miss(in.lastSeenAt+listenEvery) == 0
		}
		if in.beatAt != 0 && slices.ContainsFunc(j.world.faults.blows, served) &&
			in.beatAt <= trouble.from && in.stoppedBy(min(trouble.to, j.world.now-listenEvery)) && !in.stoppedBy(trouble.from-listenEvery) {
			known = min(known, in.beatAt-callstore.HeartbeatEvery/2)
		}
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
	return e.holding && e.Cause != trace.RemoteBye && !e.sentBye()
}

// lastRead returns when a server last read a message that only the end's dialog gives, from before it left.
func (j *judge) lastRead(e *end) time.Duration { return j.lastReading(e, true) }

// lastProof leaves out the later copies of an INVITE, which its transaction repeats even after the end has left.
func (j *judge) lastProof(e *end) time.Duration { return j.lastReading(e, false) }

func (j *judge) lastReading(e *end, copies bool) (last time.Duration) {
	for _, kind := range []string{"INVITE", "200", "491"} {
		readings := j.readings[readingKey{e.DialogID(), kind}]
		for i, r := range readings {
			repeated := kind == "INVITE" && slices.ContainsFunc(readings[:i], func(first reading) bool { return first.seq == r.seq })
			if r.at <= e.left()+e.party.rtt && (copies || !repeated) {
				last = max(last, r.at)
			}
		}
	}
	return last
}

// readLater reports whether a 200 of the end's, whose first copy the network lost, was read after it had left.
func (j *judge) readLater(e *end) bool {
	return j.lostCopy("SIP/2.0 200", e) && slices.ContainsFunc(j.readings[readingKey{e.DialogID(), "200"}], func(r reading) bool { return r.at > e.left() })
}

// showedSince reports whether a server read the end's 200 to a re-INVITE or to OPTIONS between the two times.
func (j *judge) showedSince(e *end, from, to time.Duration) bool {
	return slices.ContainsFunc(j.readings[readingKey{e.DialogID(), "200"}], func(r reading) bool { return r.at > from+media.StoppedAfter && r.at < to })
}

// bridged reports whether any server was ever ordered to pass another end's audio to the end, once it had answered.
func (j *judge) bridged(e *end) bool {
	for _, in := range j.world.incarnations {
		if in.relay.bridgedAt[e.Stream.Local()] >= sinceStart(e.Answered) && !e.onlyEarly {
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
