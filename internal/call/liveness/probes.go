package liveness

import (
	"cmp"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// ProbeAfter is how long an end may give no sign before it is asked. Silence alone never ends a call, since many
	// phones send nothing while they hold or are muted. An end that answers in time never has a proof of ProofAge.
	ProbeAfter = ProofAge - txn.T1 - probePatience
	// AudibleFor covers the time between reports and a pause in speech.
	AudibleFor = 3 * media.ReportEvery
	// An end whose audio stops for the first time is asked at once, and one that is known to pause after probePaused.
	probePaused = 10 * time.Second
	// probeOften keeps the bill of a silent end right, although its BYE may go to an address that is gone.
	probeOften = 700 * time.Millisecond
	// reportGrace is how long after a short outage the anchor has to report audio, which makes a probe needless.
	reportGrace = 300 * time.Millisecond
	// probePatience allows for one lost copy of a probe or of its answer.
	probePatience = 3 * txn.T1
	// byeCopies is how long after an outage the next copy of a BYE may take.
	byeCopies = txn.T2 + txn.T1
	// A proxy may answer OPTIONS for a dialog that its end has lost, so now and then the probe is a re-INVITE.
	probesPerReinvite = 10
)

// probes are this owner's requests to the end. Each is a probe, whatever it is for.
type probes struct {
	// The answer to one may come after the next has been made.
	last, previous question
	unanswered     Request // It is kept until it has had a response.
	insisting      bool    // The next request is a probe that the end must answer.
	deciding       bool    // Such a probe has been made, and the end has given no sign since.
	overdueAt      time.Time
	unsent         bool // That probe may be waiting for the store.
	restUntil      time.Time
	tests          [ByBye]tests
	postponedAt    time.Time
	spared         bool          // A 200 to OPTIONS brings it back, once no BYE can be on its way.
	openAt         time.Time     // When the last OPTIONS was made that showed the way to be open, and not that the end was there.
	againAt        time.Time     // When to ask again, after such a 200 that came too soon.
	repliedAt      time.Time     // When the last response came.
	heldBack       Outage        // From the last request whose response a connection held back, until that came.
	waited         time.Duration // For probes, since the end last sent RTP or had a re-INVITE for one.
}

type question struct {
	seq      uint32
	at       time.Time
	light    bool      // No response to it is proof.
	by       Method    // Of a light one.
	cameAt   time.Time // When its first response came.
	answered bool
	closed   bool // It is a first INVITE that has had its 200.
	trying   bool // It has had a 100 Trying.
	replied  bool // It has had a response of any kind.
}

// Request is the last that the end was sent. Its answer may reach the next owner.
type Request struct {
	Seq uint32    `cbor:"1,keyasint"`
	At  time.Time `cbor:"2,keyasint"`
}

// AskedLightly is Asked for OPTIONS or an INFO in its place, which never decides that an end is gone: some ignore it.
func (w *Watch) AskedLightly(seq uint32, by Method, now time.Time) {
	w.probes.previous, w.probes.last = w.probes.last, question{seq: seq, at: now, light: true, by: by}
	w.probes.againAt, w.probes.unanswered = time.Time{}, Request{}
	if w.pulse.next {
		if w.pulse.next, w.pulse.seq = false, seq; w.pulse.replies {
			w.pulse.pending = cmp.Or(w.pulse.pending, wiretime.Departure(now))
		}
	}
}

// Asked notes that a request with a new CSeq is being sent to the end.
func (w *Watch) Asked(seq uint32, now time.Time) {
	w.AskedLightly(seq, ByOptions, now)
	w.probes.last.light, w.probes.unanswered = false, Request{seq, now}
	if w.probes.insisting && w.inquiry == nil {
		w.probes.insisting, w.probes.deciding, w.probes.unsent, w.probes.overdueAt = false, true, true, now.Add(probePatience)
	}
}

// sent counts the end's time to answer from when the probe left.
func (p *probes) sent(at time.Time) {
	if p.unsent && !p.overdueAt.IsZero() {
		p.overdueAt = txn.Latest(p.overdueAt, at.Add(probePatience))
	}
	p.unsent = false
}

// Responded takes a response that only the dialog can give. The end repeats it for each copy of our request, even
// after it has hung up, so it shows only that the end was there when the request was made.
func (w *Watch) Responded(seq uint32) { w.responded(seq, w.showed) }

func (w *Watch) responded(seq uint32, showed func(asked time.Time)) {
	if asked := w.probes.unanswered; asked.Seq == seq && !asked.At.IsZero() {
		if w.probes.unanswered = (Request{}); w.probes.last.seq != seq && !w.inquiry.gone() {
			showed(asked.At)
		}
	}
	for _, q := range []*question{&w.probes.last, &w.probes.previous} {
		if q.seq == seq && !q.light && !q.answered && !q.at.IsZero() && !w.inquiry.gone() {
			q.answered = true
			showed(q.at)
		}
	}
}

// Terminated takes a 487 to a re-INVITE that was proceeding. The end hung up while it had that, since one that comes later
// gets 481 (RFC 5407 §3.2.2). After a fault the request may have been made again, and its time then shows nothing.
func (w *Watch) Terminated(seq uint32) {
	if q := w.probes.last; q.seq == seq && q.trying && !q.light && w.Answered() && w.Touch() == InTouch {
		w.prove(txn.Earliest(q.at, w.GoneBy))
	}
}

// Predates reports whether a response was kept from before its request was last made, as by an heir that repeats an INVITE.
// It shows nothing of that time.
func (w *Watch) Predates(seq uint32, came wiretime.Time) bool {
	return w.probes.last.seq == seq && w.probes.last.at.Sub(came.Earliest()) > Precision
}

// Refused takes any other final response to a re-INVITE. A proxy may have given it for an end that is gone, so it
// counts as none.
func (w *Watch) Refused(now time.Time) {
	if w.probes.deciding {
		w.probes.deciding, w.probes.overdueAt = false, time.Time{}
		w.findUnresponsive(now)
	}
}

// LeaveAlone spares an end its probes while its server is busy with a takeover that did not touch it. If it has only
// just left one unanswered, the answer may not have reached the owner that was lost.
func (w *Watch) LeaveAlone(now time.Time) {
	if w.Silence == Pulsed && w.Touch() == InTouch { // Its pulses go on.
		return
	}
	if w.probes.restUntil = now.Add(probePaused); w.Touch() == Unresponsive && now.Sub(w.lost().at) < longestHoldUp {
		w.signal.add(lapse{Outage{w.ignored, txn.Latest(w.Back(), w.crossed.Add(1))}, unexplained}, w.crossed)
		w.recovered = w.ignored
	}
}

// AwaitReport gives an anchor that is being asked the time to make a probe needless.
func (w *Watch) AwaitReport(now time.Time) { raise(&w.probes.restUntil, now.Add(reportGrace)) }

// Spare is for a missing phone that is local to its heir, and so is to get no re-INVITE if anything else can tell.
func (w *Watch) Spare() { w.probes.spared = true }

// NextProbe returns when the end is to be asked whether it is there. A sparing caller is short of CSeqs.
func (w *Watch) NextProbe(sparing bool) time.Time {
	if w.Touch() == InTouch {
		return txn.Latest(w.probeDue(sparing), w.probes.restUntil)
	}
	switch asked := w.probes.last.at; { // Neither a request that may be old nor its audio brings it back in touch.
	case sparing || asked.IsZero():
	case w.requestedAt.After(asked):
		return txn.Earliest(w.probeDue(sparing), w.requestedAt)
	case w.Seen.After(asked):
		return txn.Earliest(w.probeDue(sparing), asked.Add(probePaused))
	}
	return w.probeDue(sparing)
}

func (w *Watch) probeDue(sparing bool) time.Time {
	asked := w.probes.last.at
	flowedUntil, reportsBack := w.flowedUntil()
	switch untried := w.Touch() != InTouch && (asked.IsZero() || asked.Before(w.Back()) || w.probes.last.answered); {
	case w.Missing() && !w.probes.againAt.IsZero():
		return w.probes.againAt
	case untried && (w.Missing() || w.Touch() == Unresponsive && w.Severed && w.audio.flowing() || !w.audio.flowing() && w.audio.absent()):
		return txn.Latest(w.Back(), w.Seen)
	case untried && !w.audio.flowing():
		return txn.Latest(w.Back(), w.Seen).Add(reportGrace)
	case w.audio.expected && asked.Before(reportsBack): // No report says that its audio goes on.
		return flowedUntil.Add(2 * media.StopNoticed)
	case w.movedUnheard() && asked.Before(w.movedAt) && w.audio.absent():
		// Only a message shows that its connection outlived the move, and has the new holder watch that for stalls.
		return w.movedAt.Add(reportGrace)
	case w.pulses(sparing):
		return txn.Latest(w.Seen, asked).Add(w.pulse.every)
	}
	return txn.Latest(w.Seen, asked).Add(w.probeWait())
}

func (w *Watch) probeWait() time.Duration {
	switch {
	case w.audio.flowing(): // Its reports should come long before that.
		return ProbeAfter
	case w.probes.waited > 0 || !w.audio.quiet() || w.stack.acceptsAny() && w.audio.silent():
		if w.Rerouted && (w.pulse.every == probeOften || w.Touch() != InTouch) {
			return probePaused
		}
		return ProbeAfter
	case w.pauses() && w.Touch() == InTouch: // Else its audio alone would date its BYE.
		return probePaused
	}
	return media.StoppedAfter
}

// Probe notes that a probe is being sent, and reports whether it should be a re-INVITE rather than OPTIONS.
func (w *Watch) Probe(sparing bool) (reinvite bool) {
	p, wait := &w.probes, w.probeWait()
	if w.pulse.next = w.pulses(sparing); w.pulse.next {
		p.waited += w.pulse.every
	} else {
		p.waited += wait
	}
	pointless := w.stack.acceptsAny() && !w.pulse.next && (w.Rerouted || w.audio.silent() || w.audio.unheard())
	if p.waited < probesPerReinvite*max(wait, probePaused) && !pointless {
		return false
	}
	p.waited, p.insisting, w.pulse.next = 0, true, false
	return true
}

// Insist notes that OPTIONS has gone unanswered, and reports whether a re-INVITE must follow. Only if that too goes
// unanswered is the end Unresponsive, since some ignore OPTIONS. Audio that has come meanwhile is answer enough,
// unless it is the end's new connection that is in question.
func (w *Watch) Insist() (reinvite bool) {
	if p := &w.pulse; p.seq != 0 && p.seq == w.probes.last.seq && w.Touch() == InTouch {
		if !p.replies {
			p.fail()
			return false
		}
		p.overdue++
	}
	if p := &w.pulse; p.seq == 0 && p.failed == 0 && w.Touch() == InTouch { // Its first pulse had better be of the other kind.
		p.fail()
	}
	w.probes.insisting = w.Missing() || w.Severed && w.Touch() == Unresponsive || !w.audio.flowing() || w.probes.last.at.Sub(w.audio.lastAt) > closeEnough
	return w.probes.insisting
}

// Trying takes a 100 Trying. It may be a proxy's and so proves nothing, but the way to the end is open.
func (w *Watch) Trying() { w.probes.overdueAt, w.probes.last.trying = time.Time{}, true }

// Replied takes any response, and whether it says that the end is gone.
func (w *Watch) Replied(seq uint32, gone bool) {
	w.pulse.replies, w.pulse.pending = w.pulse.replies || seq == w.pulse.seq, wiretime.Time{}
	if w.probes.last.seq == seq && !w.probes.last.closed && !gone && !w.found(saidBye) { // One that follows its BYE says nothing of that.
		raise(&w.tried, w.probes.last.at)
	}
}

// ReplyCame takes the arrival of any response. A late one on a connection was held back, and so was what comes just behind it.
func (w *Watch) ReplyCame(seq uint32, a Arrival) {
	raise(&w.probes.repliedAt, a.At)
	raise(&w.holderBack, a.After.To)
	for _, q := range []*question{&w.probes.last, &w.probes.previous} {
		if q.seq != seq || q.replied || q.at.IsZero() {
			continue
		}
		sent := txn.Latest(q.at, w.Back(), w.probes.postponedAt)
		if seq == w.pulse.seq {
			w.pulse.trip = max(a.At.Sub(sent), w.pulse.trip*3/4)
		}
		if q.replied, q.cameAt = true, a.At; a.Stream && a.At.Sub(sent) > Precision {
			w.probes.heldBack = Outage{sent, a.At}
		}
	}
}

// Tick notes that a probe has gone unanswered, if it has.
func (w *Watch) Tick(now time.Time) {
	w.renew(now)
	if txn.Due(w.probes.overdueAt, now) {
		w.probes.overdueAt, w.ignoredSince = time.Time{}, cmp.Or(w.ignoredSince, now)
		w.findUnresponsive(now)
	}
}

// Spoke notes any message from the end, or from a proxy for it.
func (w *Watch) Spoke() { w.ignoredSince = time.Time{} }

// GoneAt returns when an end that ignores every probe has had its time, or zero. Each fault restarts the timers of our
// requests, so they alone would never run out in a run of faults.
func (w *Watch) GoneAt() time.Time {
	if w.ignoredSince.IsZero() {
		return time.Time{}
	}
	return txn.Latest(w.ignoredSince.Add(txn.Timeout), w.Back().Add(byeCopies), w.probes.postponedAt.Add(byeCopies))
}

// Postpone gives every answer its full time again, since the wait so far was no fault of the end's or its anchor's.
func (w *Watch) Postpone(now time.Time) {
	w.probes.postponedAt = now
	if !w.probes.overdueAt.IsZero() {
		w.probes.overdueAt = now.Add(probePatience)
	}
	if q := w.inquiry; q != nil {
		q.due, q.endDue, q.askAt, q.testDue = now.Add(billPatience), time.Time{}, time.Time{}, time.Time{}
	}
}

// Deadline is when Tick or Inquire should next be called; zero for never.
func (w *Watch) Deadline() time.Time {
	if q := w.inquiry; q != nil {
		return txn.Earliest(q.due, q.endDue, q.askAt, q.testDue, q.copyDue, q.byeDue)
	}
	return txn.Earliest(w.probes.overdueAt, w.GoneAt(), w.cancelDue(), w.renewalDeadline())
}
