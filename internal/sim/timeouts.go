package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
	"stayline/internal/sip/txn"
)

const (
	// takeoverTime is how long after a fault a message may still find no server: the longest fault, and its repair.
	takeoverTime = 3 * time.Second
	// lastRetransmission is when TCP last repeats a segment within a transaction's time.
	lastRetransmission = 127 * firstRetransmission
)

// gaveUp reports whether the end timed out, and the cluster could not have prevented that.
func (j *judge) gaveUp(e *end) bool {
	if !e.Over() || e.Cause != trace.Timeout {
		return false
	}
	began := sinceStart(e.End.Ended) - ua.TransactionTimeout
	if e.party.stream != nil {
		return j.down(began+lastRetransmission) || j.down(began+lastRetransmission-connectEvery)
	}
	sent := j.world.street.datagrams
	i := slices.IndexFunc(sent, func(d *datagram) bool { return d.from == e.party && d.at == began && e.has(d) })
	if i < 0 {
		return false
	}
	return !slices.ContainsFunc(sent[i:], func(d *datagram) bool { return bytes.Equal(d.data, sent[i].data) && j.answerable(e, d) })
}

// referGivenUp reports whether an outage kept the cluster from answering the end's REFER for as long as a phone waits.
// The transfer must then fail, and otherwise be made.
func (j *judge) referGivenUp(e *end) bool {
	read := j.readings[readingKey{e.DialogID(), "REFER"}]
	if len(read) == 0 {
		return false
	}
	due := read[0].at + ua.TransactionTimeout
	return j.decided[e.DialogID()] >= due && slices.ContainsFunc(j.outages, func(o span) bool {
		return o.from < read[0].at+2*lateCommit && o.to >= due
	})
}

// referUnconfirmed reports whether an outage came before the cluster could save that the end had its 202, and lasted for as
// long as a phone waits. The cluster then gets the same from one that has given its REFER up.
func (j *judge) referUnconfirmed(e *end) bool {
	read := j.readings[readingKey{e.DialogID(), "REFER"}]
	if len(read) == 0 {
		return false
	}
	saved := cmp.Or(j.decided[e.DialogID()], read[0].at) + e.party.rtt + unsavedTime
	if j.lostCopy("NOTIFY", e) || j.lostCopy("SIP/2.0 200", e) {
		saved += 3 * txn.T1
	}
	return slices.ContainsFunc(j.outages, func(o span) bool {
		return o.from < saved && o.to+copyGap >= read[0].at+ua.TransactionTimeout && o.from < read[0].at+copyGap
	})
}

func (e *end) has(d *datagram) bool { return bytes.Contains(d.data, []byte(e.DialogID())) }

// answerable reports whether a copy of an end's message reached a working cluster, and no answer to it was lost or
// held up past its time or into an outage.
func (j *judge) answerable(e *end, sent *datagram) bool {
	w := j.world
	struck := func(at time.Duration) bool { return sent.at+e.party.rtt > at-lateCommit && sent.at < at+takeoverTime }
	lostAnswer := func(d *datagram) bool {
		// The ACK to a callee that made the offer waits for the caller's.
		lateAnswer := slices.ContainsFunc(w.street.ends, func(caller *end) bool {
			return caller.party.stage == e.party.stage && caller.party.Quirks.LateOffer && caller.Caller && caller.has(d)
		})
		return d.lost && d.at > sent.at && d.at < sent.at+time.Second && (d.from == nil && e.has(d) || lateAnswer)
	}
	heldUp := func(at time.Duration) bool {
		// Nothing is answered before it is saved, and the store was slow until the end gave up or an outage began.
		return (at-sent.at).Abs() < lateCommit && (sinceStart(e.End.Ended)-at < lateCommit+e.party.rtt || j.down(at+2*lateCommit))
	}
	return !sent.lost && !slices.ContainsFunc(w.holdUps, heldUp) &&
		!j.down(sent.at) && !slices.ContainsFunc(w.faults.times, struck) && !slices.ContainsFunc(w.street.datagrams, lostAnswer)
}

func (j *judge) down(at time.Duration) bool {
	return slices.ContainsFunc(j.outages, func(o span) bool { return o.from <= at && at < o.to })
}
