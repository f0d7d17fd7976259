package liveness

import (
	"cmp"
	"time"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// ProbeAfter is how long an end may give no sign before it is asked. Silence alone never ends a call, since many
	// phones send nothing while they hold or are muted.
	ProbeAfter = 30 * time.Second
	// AudibleFor covers the time between reports and a pause in speech.
	AudibleFor = 3 * media.ReportEvery
	// An end whose audio stops for the first time is asked at once, and one that is known to pause after probePaused.
	probePaused = 10 * time.Second
	// probeRerouted keeps the bill of a silent end right, although its BYE may go to an address that is gone.
	probeRerouted = 700 * time.Millisecond
	// reportGrace is how long after a short outage the anchor has to report audio, which makes a probe needless.
	reportGrace = 300 * time.Millisecond
	// probePatience allows for one lost copy of a probe or of its answer.
	probePatience = 3 * txn.T1
	// byeCopies is how long after an outage the next copy of a BYE may take.
	byeCopies = txn.T2 + txn.T1
	// Some ends answer OPTIONS for any dialog, so now and then the probe is a re-INVITE.
	probesPerReinvite = 10
)

// probes are this owner's requests to the end. Each is a probe, whatever it is for.
type probes struct {
	// The answer to one may come after the next has been made.
	last, previous     question
	insisting          bool // The next request is a probe that the end must answer.
	deciding           bool // Such a probe has been made, and the end has given no sign since.
	overdueAt          time.Time
	unsent             bool // That probe may be waiting for the store.
	sinceFlowing       bool // One has been made since FlowedUntil was set.
	restUntil          time.Time
	tested, acceptsAny bool // See TestsStack.
	postponedAt        time.Time
	spared             bool          // A 200 to OPTIONS brings it back, once no BYE can be on its way.
	openAt             time.Time     // When the last OPTIONS was made that showed the way to be open, and not that the end was there.
	triedAt            time.Time     // When the last request was made that got 100 Trying.
	againAt            time.Time     // When to ask again, after such a 200 that came too soon.
	waited             time.Duration // For probes, since the end last sent RTP or had a re-INVITE for one.
}

type question struct {
	seq      uint32
	at       time.Time
	answered bool
}

// Request is the last that the end was sent. Its answer may reach the next owner.
type Request struct {
	Seq uint32    `cbor:"1,keyasint"`
	At  time.Time `cbor:"2,keyasint"`
}

// AskedLightly is Asked for OPTIONS, which never decides that an end is gone: some ignore it.
func (e *End) AskedLightly(seq uint32, now time.Time) {
	e.probes.previous, e.probes.last = e.probes.last, question{seq: seq, at: now}
	e.probes.sinceFlowing, e.probes.againAt, e.Unanswered = true, time.Time{}, Request{seq, now}
}

// Asked notes that a request with a new CSeq is being sent to the end.
func (e *End) Asked(seq uint32, now time.Time) {
	if e.AskedLightly(seq, now); e.probes.insisting && e.Bill == nil {
		e.probes.insisting, e.probes.deciding, e.probes.unsent, e.probes.overdueAt = false, true, true, now.Add(probePatience)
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
func (e *End) Responded(seq uint32) {
	if asked := e.Unanswered; asked.Seq == seq && !asked.At.IsZero() {
		if e.Unanswered = (Request{}); e.probes.last.seq != seq && !e.Bill.gone() {
			e.showed(asked.At)
		}
	}
	for _, q := range []*question{&e.probes.last, &e.probes.previous} {
		if q.seq == seq && !q.answered && !q.at.IsZero() && !e.Bill.gone() {
			q.answered = true
			e.showed(q.at)
		}
	}
}

// Refused takes any other final response to a re-INVITE. A proxy may have given it for an end that is gone, so it
// counts as none.
func (e *End) Refused(now time.Time) {
	if e.probes.deciding {
		e.probes.deciding, e.probes.overdueAt = false, time.Time{}
		e.loseTouch(Unresponsive, now, false)
	}
}

// LeaveAlone spares an end its probes while its server is busy with a takeover that did not touch it. If it has only
// just left one unanswered, the answer may not have reached the owner that was lost.
func (e *End) LeaveAlone(now time.Time) {
	if e.probes.restUntil = now.Add(probePaused); e.Touch == Unresponsive && now.Sub(e.LostAt) < longestHoldUp {
		e.Touch = Interrupted
	}
}

// Spare is for a missing phone that is local to its heir, and so is to get no re-INVITE if anything else can tell.
func (e *End) Spare() { e.probes.spared = true }

// NextProbe returns when the end is to be asked whether it is there. A sparing caller is short of CSeqs.
func (e *End) NextProbe(sparing bool) time.Time {
	if e.Touch == InTouch {
		return txn.Latest(e.probeDue(sparing), e.probes.restUntil)
	}
	if asked := e.probes.last.at; !sparing && !asked.IsZero() && e.Seen.After(asked) { // Its audio does not bring it back in touch.
		return txn.Earliest(e.probeDue(sparing), asked.Add(probePaused))
	}
	return e.probeDue(sparing)
}

func (e *End) probeDue(sparing bool) time.Time {
	asked := e.probes.last.at
	switch untried := e.Touch != InTouch && (asked.IsZero() || asked.Before(e.Back) || e.probes.last.answered); {
	case e.Missing && !e.probes.againAt.IsZero():
		return e.probes.againAt
	case untried && (e.Missing || e.Touch == Unresponsive && e.Severed && e.Flowing || !e.Flowing && (e.quiet() || !e.audio.expected)):
		return txn.Latest(e.Back, e.Seen)
	case untried && !e.Flowing:
		return txn.Latest(e.Back, e.Seen).Add(reportGrace)
	case !e.FlowedUntil.IsZero() && e.audio.expected && !e.probes.sinceFlowing: // No report says that its audio goes on.
		return e.FlowedUntil.Add(2 * media.StopNoticed)
	}
	return txn.Latest(e.Seen, asked).Add(e.probeWait(sparing))
}

func (e *End) probeWait(sparing bool) time.Duration {
	switch {
	case e.Flowing: // Its reports should come long before that.
		return ProbeAfter
	case e.Rerouted && !sparing:
		return probeRerouted
	case e.Rerouted:
		return probePaused
	case e.probes.waited > 0 || !e.quiet():
		return ProbeAfter
	case e.Pauses && e.Touch == InTouch: // Else its audio alone would date its BYE.
		return probePaused
	}
	return media.StoppedAfter
}

// Probe notes that a probe is being sent, and reports whether it should be a re-INVITE rather than OPTIONS.
func (e *End) Probe(sparing bool) (reinvite bool) {
	p, wait := &e.probes, e.probeWait(sparing)
	if p.waited += wait; p.waited < probesPerReinvite*max(wait, probePaused) && (!p.acceptsAny || !e.Rerouted) {
		return false
	}
	p.waited, p.insisting = 0, true
	return true
}

// Insist notes that OPTIONS has gone unanswered, and reports whether a re-INVITE must follow. Only if that too goes
// unanswered is the end Unresponsive, since some ignore OPTIONS. Audio that has come meanwhile is answer enough.
func (e *End) Insist() (reinvite bool) {
	e.probes.insisting = e.Missing || !e.Flowing || e.probes.last.at.Sub(e.audio.lastAt) > closeEnough
	return e.probes.insisting
}

// Trying takes a 100 Trying. It may be a proxy's and so proves nothing, but the way to the end is open.
func (e *End) Trying(seq uint32) {
	if e.probes.overdueAt = (time.Time{}); e.probes.last.seq == seq {
		e.probes.triedAt = e.probes.last.at
	}
}

// Tick notes that a probe has gone unanswered, if it has.
func (e *End) Tick(now time.Time) {
	if txn.Due(e.probes.overdueAt, now) {
		e.probes.overdueAt, e.IgnoredSince = time.Time{}, cmp.Or(e.IgnoredSince, now)
		e.loseTouch(Unresponsive, now, false)
	}
}

// Spoke notes any message from the end, or from a proxy for it.
func (e *End) Spoke() { e.IgnoredSince = time.Time{} }

// GoneAt returns when an end that ignores every probe has had its time, or zero. Each fault restarts the timers of our
// requests, so they alone would never run out in a run of faults.
func (e *End) GoneAt() time.Time {
	if e.IgnoredSince.IsZero() {
		return time.Time{}
	}
	return txn.Latest(e.IgnoredSince.Add(txn.Timeout), e.Back.Add(byeCopies), e.probes.postponedAt.Add(byeCopies))
}

// Postpone gives every answer its full time again, since the wait so far was no fault of the end's or its anchor's.
func (e *End) Postpone(now time.Time) {
	e.probes.postponedAt = now
	if !e.probes.overdueAt.IsZero() {
		e.probes.overdueAt = now.Add(probePatience)
	}
	if b := e.Bill; b != nil {
		b.Due, b.endDue, b.askAt, b.testDue, b.copyDue = now.Add(billPatience), time.Time{}, time.Time{}, time.Time{}, time.Time{}
	}
}

// Deadline is when Tick or Inquire should next be called; zero for never.
func (e *End) Deadline() time.Time {
	if b := e.Bill; b != nil {
		return txn.Earliest(b.Due, b.endDue, b.askAt, b.testDue, b.copyDue, b.byeDue)
	}
	return txn.Earliest(e.probes.overdueAt, e.GoneAt())
}
