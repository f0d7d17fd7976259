package liveness

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// answerTrip is the longest round trip that leaves a call's answer as it was given.
	answerTrip = 250 * time.Millisecond
	// unknownCopy is how late the ACK for the third copy of a 200 may come.
	unknownCopy = thirdCopy + answerTrip
	// strayTime is how long the network may keep a datagram.
	strayTime = time.Second
	// longestHoldUp is how long a server or a link may hold a 200 back without the call's hearing of a fault.
	longestHoldUp = 5 * time.Second
)

// Answer is what is known of when the end's call began. A 200 OK may be lost or held back, so a caller's counts from
// just before the first sign that it had one.
type Answer struct {
	// Given is when the 200 was first sent to a caller, or taken from a callee.
	Given time.Time `cbor:"1,keyasint,omitzero"`
	// Shown is the time of the earliest sign so far; zero while there is none.
	Shown time.Time `cbor:"2,keyasint,omitzero"`
	// EarlyMedia says that the caller knew its anchor before the 200, and so may have been sending already.
	EarlyMedia bool `cbor:"3,keyasint,omitempty"`
	// Delay is for how long before Given a fault may have kept a callee's 200 from the cluster.
	Delay time.Duration `cbor:"100,keyasint,omitempty" level:"1"`

	arrival   *Arrival // That of a callee's 200, which may not be the first copy.
	undated   bool     // Given is when the call took a callee's 200, and not yet when that arrived.
	unsent    bool     // The 200 may be waiting for the store.
	witnessed bool     // An anchor that was listening from Given on had the caller's first packet.
	// inheritedAt is when this owner's first copy of the 200 left. The last may have been lost before its own had.
	inheritedAt wiretime.Time
	ackedAt     time.Time // When the first message came that shows it.
	// byEarlyMedia says that the first sign is this owner's, and is only audio that went on from early media.
	byEarlyMedia bool
}

// Answered reports whether the end has given or been given a 200 to the first INVITE.
func (e *Evidence) Answered() bool { return !e.Answer.Given.IsZero() }

// Confirmed reports whether something has shown that the end has the answer.
func (e *Evidence) Confirmed() bool { return !e.Answer.Shown.IsZero() }

// Start returns the time from which an answered end is billed.
func (e *Evidence) Start() time.Time {
	if e.answerRepeated() {
		return e.Answer.Given.Add(unknownCopy / 2)
	}
	return e.latestStart()
}

func (e *Evidence) latestStart() time.Time {
	return txn.Latest(e.Answer.Given, e.answerShown().Add(-answerTrip))
}

// answerRepeated reports whether a caller may have had any of the first three copies of its 200, and nothing says which. The
// middle is then within Precision of each, where the last is not.
func (e *Evidence) answerRepeated() bool {
	took := e.answerShown().Sub(e.Answer.Given)
	return !e.Answer.witnessed && took > Precision+answerTrip-closeEnough && took < unknownCopy
}

// ReportOfLostAnchor takes a late report of an anchor that the end has been moved from.
func (e *Evidence) ReportOfLostAnchor(r media.Report) {
	if first := hearingOf(r).first; r.Heard && e.Answered() && !e.Answer.EarlyMedia && first.After(e.Answer.Given) {
		lower(&e.Answer.Shown, first)
	}
}

// answerShown prefers a caller's ACK to its early media, which goes on whether or not it has the 200. Holding the ACK back gains
// the caller no more than longestHoldUp, and nothing without a fault if it does so for longer.
func (e *Evidence) answerShown() time.Time {
	a := &e.Answer
	withheld := a.ackedAt.Sub(a.Shown) > longestHoldUp && a.Given.Sub(e.Back()) > Precision
	if !a.byEarlyMedia || a.witnessed || a.ackedAt.IsZero() || withheld || e.Back().Sub(a.Given) > closeEnough {
		return a.Shown
	}
	return txn.Earliest(a.ackedAt, a.Shown.Add(longestHoldUp))
}

// CalleeAnswered notes the end's own 200. Its copies may be of any age, and so show nothing of when its INVITE was last repeated.
func (w *Watch) CalleeAnswered(now time.Time) {
	w.Answer, w.Seen = Answer{Given: now, Shown: now, undated: true}, now
	w.probes.last.light, w.probes.previous.light, w.probes.unanswered = true, true, Request{}
	w.probes.last.closed = true
}

// DescribedByAnswer says that a callee which is answering has offered no early media.
func (e *Evidence) DescribedByAnswer() { e.ringing.undescribed = true }

// AnswerArrived takes the arrival of any copy of a callee's 200. The first may have waited through a fault, or at
// another server.
func (e *Evidence) AnswerArrived(a Arrival) {
	if !e.Answer.undated && !a.At.Before(e.Answer.Given) {
		return
	}
	if e.Seen.Equal(e.Answer.Given) { // The 200 is its only proof.
		e.Seen = a.At
	}
	e.Answer = Answer{Given: a.At, Shown: a.At, Delay: max(0, e.Answer.Delay-e.Answer.Given.Sub(a.At))}
	e.Answer.arrival = &a
	e.allowForDelay()
}

// allowForDelay takes a callee's 200 for the first copy unless trouble may have lost others. All that is then known is
// that the callee had not answered when it last rang, since the beginning of a fault is only estimated.
func (e *Evidence) allowForDelay() {
	a := e.Answer.arrival
	if a == nil {
		return
	}
	// A callee that offered no early media, and began to send when it had last rung, may have answered then. The gap must be one of
	// its timer's, since some send their ringing tone all the same. A connection's stall is known by other means.
	first := e.audio.latest.first
	if gap := a.At.Sub(first); e.ringing.undescribed && !a.Stream && first.After(e.RangAt) && gap > Precision && (gap-nearestCopy(gap)).Abs() < gapSlack {
		e.Answer.Delay = max(e.Answer.Delay, gap)
	}
	trouble, over := a.After, a.At.Add(-a.Calm)
	if a.Late && !e.RangAt.IsZero() && over.Sub(txn.Latest(trouble.To, e.signal.endOfThoseBefore(a.At))) > txn.T1 {
		trouble = Outage{e.RangAt, over}
	}
	for _, l := range append(slices.Clip(e.signal), lapse{Outage: trouble}) {
		// The gaps between copies double, and the network may lose one more.
		reaches := (a.Stream || a.At.Sub(l.To) < min(thirdCopy+3*l.To.Sub(l.From), twoCopies)) && !e.ringing.flushed(l.Outage, a)
		// A holder that had missed nothing took it in another server's lapse.
		spared := !a.Late && !a.MayBeThird && !a.Stream && (l.To.Sub(a.At) > closeEnough || a.At.Sub(l.From) < closeEnough)
		// A lapse may have been longer than anybody knows, and the callee's audio says that it was.
		overtaken := a.At.Sub(e.Answer.Shown) > txn.T1 && a.At.Sub(l.To) < twoCopies
		if l.To.After(e.RangAt) && l.From.Before(a.At) && (reaches && !spared || overtaken) {
			rang := cmp.Or(e.RangAt, l.From.Add(-datingError)) // An heir may know no more.
			e.Answer.Delay = max(e.Answer.Delay, a.At.Sub(rang))
		}
	}
}

// Rang takes a callee's provisional response, of which it sends none after its 200. The network may repeat one just after
// a lapse in which that 200 was lost. The call has then had the original, unless it had a lapse of its own.
func (e *Evidence) Rang(a Arrival) {
	back := e.Back()
	if e.rung {
		raise(&back, a.After.To)
	}
	if a.Stream && a.readAtOnce() && !e.Answered() {
		raise(&e.ringing.streamedAt, a.At)
	}
	switch e.rung = true; {
	case e.Answered() || !a.readAtOnce():
	case a.Stream && txn.Latest(back, a.After.To).After(e.RangAt):
	case back.Before(e.RangAt) || a.At.Sub(back) > strayTime:
		raise(&e.RangAt, a.At)
	default:
		raise(&e.RangAt, a.At.Add(-strayTime))
	}
}

// CallerAnswered notes that the end is being sent its 200.
func (e *Evidence) CallerAnswered(now time.Time, earlyMedia bool) {
	e.Answer, e.Seen = Answer{Given: now, EarlyMedia: earlyMedia, unsent: true}, now
}

// InheritAnswer notes that an heir repeats the 200, if the end is a caller that has not acknowledged it.
func (e *Evidence) InheritAnswer(now time.Time) { e.Answer.inheritedAt = wiretime.Departure(now) }

// Sent says when the messages of the call's last step left, which they did only once the store had taken that step.
func (w *Watch) Sent(at time.Time) {
	if a := &w.Answer; a.unsent {
		a.Given, a.unsent, w.Seen = txn.Latest(a.Given, at), false, txn.Latest(w.Seen, at)
	}
	w.Answer.inheritedAt, w.pulse.pending = w.Answer.inheritedAt.Sent(at), w.pulse.pending.Sent(at)
	if q := w.inquiry; q != nil && txn.Due(q.steppedAt, at.Add(-txn.T1)) {
		q.readBy = at.Add(closeEnough)
	}
	if q := w.inquiry; q != nil && q.steppedAt.Equal(w.probes.last.at) {
		raise(&q.sentAt, at)
	}
	if w.ringing.cancelUnsent {
		w.CancelledAt, w.ringing.cancelUnsent = txn.Latest(w.CancelledAt, at), false
	}
	w.probes.sent(at)
}

// Acknowledged takes a message that the end sends as soon as it has the answer: its ACK, or its 200 to a re-INVITE.
func (e *Evidence) Acknowledged(came wiretime.Time) {
	if at := came.Earliest(); e.Answered() {
		lower(&e.Answer.Shown, at)
		lower(&e.Answer.ackedAt, at)
	}
}

// UsedDialog takes a request, which shows that the end has had the answer but not since when. Unless a fault may have
// come between, that was when it was given, so a caller gains nothing by keeping its ACK back.
func (e *Evidence) UsedDialog(a Arrival) {
	if !e.Confirmed() && !a.Late && e.Touch() == InTouch && e.Back().Before(e.Answer.Given) && a.At.Sub(e.Answer.Given) > longestHoldUp {
		a.At = e.Answer.Given
	}
	e.Acknowledged(wiretime.Arrival(a.At))
}

// heard takes what the end's anchor has had. A caller with early media talks to the callee from the answer on, whether or
// not the 200 has reached it, but not in an outage, nor before that is known to have left.
func (e *Evidence) heard(h hearing) {
	raise(&e.DeafUntil, h.since)
	first := h.first
	if e.Answer.EarlyMedia && first.Before(e.Answer.Given) {
		first = txn.Latest(e.Answer.Given, e.Back())
	} else if !h.last.Before(first) && first.Sub(h.since) > Precision {
		replaced := e.Rerouted || e.audio.openedAt.After(e.Answer.Given)
		e.Answer.witnessed = e.Answer.witnessed || h.witnessed(e.Answer.Given) && !replaced
	}
	if e.Answer.EarlyMedia && !e.Answer.witnessed {
		raise(&first, e.Answer.inheritedAt.Earliest())
	}
	if a := &e.Answer; e.Answered() && !h.last.Before(first) && h.last.After(a.Given) {
		if a.EarlyMedia && !a.witnessed && (!e.Confirmed() || first.Before(a.Shown)) {
			a.byEarlyMedia, a.ackedAt = true, txn.Earliest(a.ackedAt, e.shownByMessage())
		}
		lower(&e.Answer.Shown, first)
		e.allowForDelay()
	}
}

// shownByMessage returns the first sign, if that is no audio. An heir takes the stored one for that.
func (e *Evidence) shownByMessage() time.Time {
	if e.Answer.byEarlyMedia {
		return time.Time{}
	}
	return e.Answer.Shown
}

// startInDoubt reports whether the anchor may know of an earlier start.
func (e *Evidence) startInDoubt() bool {
	return !e.Confirmed() || e.Start().Sub(e.Answer.Given) > closeEnough
}

// StartsLate reports whether the end's bill may begin well after its call did.
func (e *Evidence) StartsLate() bool { return e.Answered() && (e.startInDoubt() || e.Answer.Delay > 0) }

// start allows for a callee's first 200, or a caller's first sign, that a fault may have lost.
func (e *Evidence) start() Moment {
	m := Moment{e.Start(), e.Start(), e.latestStart()}
	if (e.Answer.EarlyMedia || txn.Latest(e.Back(), e.audio.latest.since, e.audio.lapses.end()).After(e.Answer.Given)) && !e.Answer.witnessed {
		m.Earliest = e.Answer.Given
	}
	m.Earliest = m.Earliest.Add(-e.Answer.Delay)
	return m
}
