package liveness

import (
	"time"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

// Watch follows one end. It adds to the Evidence what each message and fault shows, and decides when the end is probed,
// when it is given up, and when nothing more can be learnt of it. stored.go says what a new owner gets.
type Watch struct {
	Evidence
	// Severed says that the end has lost or changed its flow since it last showed that it is in touch. A BYE may have died with that.
	Severed bool
	// Vouched says that it has accepted our BYE while out of touch, which is not yet taken for proof.
	Vouched bool    `level:"3"`
	Renewal Renewal `level:"5"`

	// ignoredSince is set while it leaves every probe unanswered: when that began, put later by each outage since.
	ignoredSince time.Time
	movedAt      time.Time // When its connection changed servers.
	renewsFrom   time.Time
	probes       probes
	pulse        pulse
	inquiry      *inquiry // Set from when an answered end leaves the call until its bill is final.
	told         summary  // As of the last TakeNews.
	savedFlowing bool     // The stored call says that its audio flows.
}

// NewWatch follows an end that is known to be there at the given time.
func NewWatch(now time.Time) Watch { return Watch{Evidence: Evidence{Seen: now, RangAt: now}} }

// Open reports whether the end has left its call, and its line in the record is not final. Its anchor goes on listening.
func (w *Watch) Open() bool { return w.Leaving() || w.Cancelled() }

// prove is the one way in which Seen rises.
func (w *Watch) prove(at time.Time) {
	if at.Sub(w.Seen) > closeEnough {
		w.ignoredSince = time.Time{}
	}
	raise(&w.Seen, at)
}

// showed takes a message, from the given time, that only the end's dialog can have sent.
func (w *Watch) showed(at time.Time) {
	w.prove(at)
	w.cross(at)
}

// cross takes a sign, from the given time, that the way works from an end which is taken to be there.
func (w *Watch) cross(at time.Time) { w.crossAs(at, pauses) }

// crossAs is cross with what follows if the end's audio had stopped by then.
func (w *Watch) crossAs(at time.Time, stopped finding) {
	if raise(&w.crossed, at); at.Before(w.Back()) {
		return
	}
	w.recovered, w.Severed = w.ignored, false
	if w.audio.quiet() && at.After(w.audio.stoppedAt()) {
		w.findings |= stopped
	}
	w.probes.insisting, w.probes.deciding, w.probes.overdueAt = false, false, time.Time{}
}

// findUnresponsive keeps the first such finding since the end was last in touch.
func (w *Watch) findUnresponsive(at time.Time) {
	if w.Touch() != Unresponsive {
		w.ignored = txn.Latest(at, w.recovered.Add(1))
	}
}

// Interrupt notes an outage of the end's signalling, of which the call hears at the given time.
func (w *Watch) Interrupt(o Outage, now time.Time) {
	if !w.ignoredSince.IsZero() {
		w.ignoredSince = w.ignoredSince.Add(max(0, o.To.Sub(txn.Latest(o.From, w.Back(), w.ignoredSince))))
	}
	l := lapse{o, brief}
	// No wait for a call's turn is long, so a long one was another outage.
	if max(o.To.Sub(o.From), now.Sub(o.To)) > LongOutage && w.Answered() {
		l.kind = long
	}
	if w.signal.add(l, w.crossed); w.lost().at.Equal(o.From) {
		w.recovered = w.ignored // The fault explains why it did not answer.
	}
	w.allowForDelay()
}

// InterruptReports notes an outage in which a report of the end's anchor may have been lost, or after which the anchor
// knows nothing of earlier packets.
func (w *Watch) InterruptReports(o Outage) { w.audio.addLapse(lapse{o, brief}) }

// DoubtStop is InterruptReports for a time in which the anchor may have been cut off, if the end's audio stopped then.
func (w *Watch) DoubtStop(o Outage) {
	if stop := w.audio.stoppedAt(); stop.After(o.From) && stop.Before(o.To) {
		w.InterruptReports(o)
	}
}

// MoveAnchor is InterruptReports for a move of the anchor's address.
func (w *Watch) MoveAnchor(o Outage) { w.audio.addLapse(lapse{o, moved}) }

// MayHaveMoved notes that the end may have taken its audio to an anchor that is now lost. No stop at its old one then dates its leaving.
func (w *Watch) MayHaveMoved() { w.findings |= pauses }

// OpenAnchor notes that the end is being given an anchor, which has heard nothing from before.
func (w *Watch) OpenAnchor(now time.Time) { raise(&w.audio.openedAt, now) }

// LoseOwner is InterruptReports for the loss of the call's owner.
func (w *Watch) LoseOwner(o Outage) {
	if q := w.inquiry; q != nil {
		q.cleared = q.stage == clearing && w.Touch() == InTouch
	}
	w.inheritSigns(o.From)
	w.InterruptReports(o)
}

// MoveConnection notes that the end's address has been handed on, which its connection may not have outlived.
// Of the moves since its last message, the first may have been the fatal one.
func (w *Watch) MoveConnection(at time.Time) {
	if raise(&w.handedAt, at); !w.movedUnheard() {
		w.movedAt = at
	}
}

func (w *Watch) movedUnheard() bool {
	return w.movedAt.After(txn.Latest(w.Answer.Shown, w.crossed, w.stack.last(), w.requestedAt))
}

// Disconnect notes that a message found no connection to the end. Unless a move explains that, nothing says when it was lost.
func (w *Watch) Disconnect(now time.Time) {
	if w.Sever(); w.Touch() == InTouch && w.movedUnheard() {
		now = w.movedAt
		w.signal.add(lapse{Outage{now, now}, brief}, w.crossed)
	}
	w.findUnresponsive(now)
}

// Sever notes that the end's flow has failed, or been left for another.
func (w *Watch) Sever() { w.Severed, w.tried = true, time.Time{} }

// Reroute notes that the end's service address is gone, or is about to go.
func (w *Watch) Reroute() { w.Rerouted = true }

// ExpectAudio says whether the end's description has it send audio. Otherwise its silence means nothing.
func (w *Watch) ExpectAudio(expected bool, now time.Time) {
	if w.audio.expected = expected; !expected {
		raise(&w.audio.heldAt, now)
	}
}

// Report takes a report of the end's anchor.
func (w *Watch) Report(r media.Report) {
	if r.Packets > 0 {
		w.probes.waited = 0
	}
	if !r.Heard { // Its address has a new holder, which may never hear it.
		raise(&w.audio.unheardAt, r.At)
		raise(&w.audio.deafUntil, r.At.Add(-r.Listened))
		w.InterruptReports(Outage{r.At, r.At})
		return
	}
	h := hearingOf(r)
	w.audio.hear(h)
	w.prove(h.last)
	w.heard(h)
	if echoed := w.probes.openAt; !echoed.IsZero() && h.last.After(echoed) && w.audio.flowing() && w.Touch() == Interrupted && w.inquiry == nil {
		w.cross(echoed)
	}
}

// Requested takes a new request of the end's, other than ACK and BYE. An end sends an ACK, or the copy of a request,
// even after it has hung up.
func (w *Watch) Requested(a Arrival) {
	w.Rerouted, w.requestedAt = w.Rerouted && a.Late, a.At
	if w.dates(&a) && !w.inquiry.gone() {
		w.showed(a.At)
	}
}

// AckCame takes the ACK for our response to the end's last request. On a connection it follows whatever that had held
// back, so the end had not hung up when that request came.
func (w *Watch) AckCame(a Arrival) {
	switch {
	case w.inquiry.gone():
	case a.InOrder:
		w.showed(w.requestedAt)
	default:
		raise(&w.Reinvited, w.requestedAt)
	}
}
