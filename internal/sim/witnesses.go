package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// answerWitnessed reports whether the cluster can know when the end's call began.
func (j *judge) answerWitnessed(e *end) bool {
	at := sinceStart(e.Answered)
	// The cluster cannot know how long a fault held an INVITE up, and so whether an answer was lost in that.
	invited := sinceStart(e.Invited)
	if !e.Caller && slices.ContainsFunc(j.world.faults.blows, func(b *blow) bool { return len(b.nodes) > 0 && b.miss(invited) == 0 }) {
		return false
	}
	shown := max(at, cmp.Or(e.confirmedAt, e.left()))
	return !j.disturbedIn(e, span{at, shown + j.timeToSave(e, shown)})
}

// leavingWitnessed reports whether it can know when the end left. Its BYE, or its answer to ours, tells that unless a
// fault comes between. So does an anchor that listened until the record was written, if the end had never paused.
func (j *judge) leavingWitnessed(e *end, record records.Record) bool {
	if (e.holding || e.mutedAt != 0) && j.lostByes(e) > 1 { // Nothing tells the third copy from a slower timer's first, or the fourth from a later one.
		return false
	}
	left := j.leaving(e, record)
	around := span{min(left.from, record.EndedAt.Sub(epoch)), left.to + unsavedTime}
	for _, election := range j.world.elections { // The save waits for one too.
		if left.from <= election.to && election.from <= left.to+j.timeToSave(e, left.to) {
			around.to = max(around.to, election.to+lateCommit)
		}
	}
	for _, began := range j.world.holdUps { // And for an earlier write, which may be slow both ways.
		if left.from-lateCommit <= began && began <= min(around.to, left.to+lateCommit) {
			around.to = max(around.to, began+lateCommit)
		}
	}
	if (e.sentBye() || e.Cause == trace.RemoteBye) && !j.disturbedIn(e, around) {
		return true
	}
	if j.passesForCut(e) || j.passesForHold(e) {
		return false
	}
	for _, in := range j.world.incarnations {
		heardLast := func(a *anchor) bool {
			return a.removed && a.Learnt.Source == e.Stream.Local() && e.left()-a.heardAt <= listenEvery
		}
		if e.mutedAt == 0 && !e.holding && in.listenedSince(e.left()) && slices.ContainsFunc(in.relay.opened, heardLast) {
			return true
		}
	}
	return false
}

// lostByes counts the copies of the end's BYE that the network or a move has lost.
func (j *judge) lostByes(e *end) (n int) {
	for _, d := range j.world.street.datagrams {
		if (d.lost || d.unserved) && d.from == e.party && bytes.HasPrefix(d.data, []byte("BYE ")) && bytes.Contains(d.data, []byte(e.DialogID())) {
			n++
		}
	}
	return n
}

// passesForCut reports whether the end's audio stopped just as a fault suspended servers, or together with another's. A server
// that can send no probe gets the same when it is cut off from the ends.
func (j *judge) passesForCut(e *end) bool {
	w := j.world
	return slices.ContainsFunc(w.faults.blows, func(b *blow) bool { return (b.from - e.left()).Abs() < billingError }) ||
		slices.ContainsFunc(w.street.ends, func(other *end) bool { return other != e && (other.left()-e.left()).Abs() <= listenEvery })
}

// passesForHold reports whether the end left in trouble that outlasted every copy of a request, and no server kept its BYE
// through that. The cluster gets the same from one that asks to hold then, and hangs up when its re-INVITE times out.
func (j *judge) passesForHold(e *end) bool {
	trouble, found := j.troubleAt(e, e.left())
	lastCopy := e.left() + txn.Timeout - txn.T1
	kept := func(r reading) bool {
		return r.at < lastCopy && !r.by.stoppedBy(min(trouble.to, j.world.now-listenEvery))
	}
	return found && trouble.to > lastCopy && !slices.ContainsFunc(j.readings[readingKey{e.DialogID(), "BYE"}], kept)
}

// disturbedIn is troubleIn, and counts it as a fault of ours if one of the end's servers takes itself to be cut off, even by mistake.
func (j *judge) disturbedIn(e *end, s span) bool {
	near := func(at time.Duration) bool { return s.from-copyGap < at && at < s.to+recoveryTime }
	return j.troubleIn(e, s) || slices.ContainsFunc(j.alarms, near) || slices.ContainsFunc(j.cutOffs, func(b *blow) bool { return b.struck[e] && near(b.from) })
}

func (j *judge) noteAlarms() {
	for _, server := range j.world.store.view.Servers {
		if in := j.world.incarnations[server.Incarnation]; in != nil && server.Ends.Silent() {
			b := &blow{span: span{j.world.now, j.world.now}, nodes: []*node{in.node}, struck: map[*end]bool{}}
			j.follow(b)
			j.cutOffs = append(j.cutOffs, b)
		}
	}
}

// listenedSince reports whether the incarnation has neither stood still nor been cut off from the ends since the given time.
func (in *incarnation) listenedSince(at time.Duration) bool {
	return max(in.loop.thawedAt, in.relay.deafAt) < at-billingError
}

// noteBye marks the end whose BYE the party is sending, if it is.
func (p *party) noteBye(data []byte) {
	if !bytes.HasPrefix(data, []byte("BYE ")) {
		return
	}
	for _, e := range p.stage.world.street.ends {
		if e.party == p && bytes.Contains(data, []byte(e.DialogID())) {
			e.byeIn = e.DialogID()
		}
	}
}

// sentBye leaves out one for a dialog that was replaced.
func (e *end) sentBye() bool { return e.byeIn == e.DialogID() }
