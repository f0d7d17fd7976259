// Package liveness keeps what is known of one end of a call, and gives the bill that follows from it.
//
// There is one rule: an end is billed from the first sign that it had the answer until the last moment at which it is
// known to have been in the call. Three things show that an end was there at a given time:
//
//   - its anchor had a packet from it;
//   - it sent a request, or gave one that was made at that time an answer that only its dialog can give;
//   - nothing said that it had gone, while something would have. That is its BYE while it is in touch, and its anchor's
//     report of a stop while its audio flows.
//
// The first two are proof. The third is a presumption, which a fault ends as of the moment at which the fault began.
// A 200 to OPTIONS is less than proof, since some stacks give one for any dialog: see echo.go.
// The package has no clock and sends nothing: its user reports what happened, and asks what to do.
package liveness

import (
	"cmp"
	"time"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// LongOutage is the shortest outage after which an end is missing.
	LongOutage = 1500 * time.Millisecond
	// closeEnough is the distance within which two times count as the same.
	closeEnough = 100 * time.Millisecond
	// stopChecked is how long an owner may take to hear that an end's audio has stopped, probe it, and save that it
	// got no answer.
	stopChecked = 4 * time.Second
	// stopSaved is how long an owner that has heard of a stop may take to save that, in a cluster that has just had a fault.
	stopSaved = 500 * time.Millisecond
)

// Touch says whether a BYE from the end would reach the call's owner at once.
type Touch uint8

// An end that is out of touch is back in touch when it is known to be there, and a request has crossed since the last outage.
const (
	InTouch      Touch = iota
	Interrupted        // A fault has come between the end and the owner.
	Unresponsive       // It has left a probe unanswered, or has no connection.
)

// Outage is a time in which a fault kept an end from the call's owner.
type Outage struct {
	From time.Time `cbor:"1,keyasint,omitzero"`
	To   time.Time `cbor:"2,keyasint,omitzero"`
}

// End is what is known of one end. Its exported fields are stored with the call; a new owner can do without the rest.
type End struct {
	// Seen is the time of the last proof that the end was in the call. It never goes back.
	Seen  time.Time `cbor:"1,keyasint,omitzero"`
	Touch Touch     `cbor:"2,keyasint,omitempty"`
	// Echoed is when the last OPTIONS was made that got a 200.
	Echoed time.Time `cbor:"14,keyasint,omitzero"`
	// LostAt is when it first fell out of touch. If a fault did that, the end is Presumed to have been there until then.
	LostAt   time.Time `cbor:"3,keyasint,omitzero"`
	Presumed bool      `cbor:"4,keyasint,omitempty"`
	// Back is the end of its last outage. After a long one it is Missing until there is proof from after Back.
	Back    time.Time `cbor:"5,keyasint,omitzero"`
	Missing bool      `cbor:"6,keyasint,omitempty"`
	// Flowing says that its anchor has reported audio, and would report a stop. FlowedUntil is the time up to which that
	// held, once a fault has ended it.
	Flowing     bool      `cbor:"7,keyasint,omitempty"`
	FlowedUntil time.Time `cbor:"8,keyasint,omitzero"`
	// StoppedAt is the time of its last packet, while its anchor says that no more come. Pauses says that it has stayed
	// in the call through such a stop.
	StoppedAt time.Time `cbor:"12,keyasint,omitzero"`
	Pauses    bool      `cbor:"13,keyasint,omitempty"`
	// Rerouted says that its service address went away. An end that sends everything to its outbound proxy, whatever
	// our Contact, answers our requests but cannot reach us with its own. Frequent probes stand in for its BYE.
	Rerouted bool   `cbor:"9,keyasint,omitempty"`
	Answer   Answer `cbor:"10,keyasint,omitzero"`
	// Unanswered is kept until it has had a response.
	Unanswered Request `cbor:"15,keyasint,omitzero"`
	// IgnoredSince is set while it leaves every probe unanswered: when that began, put later by each outage since.
	IgnoredSince time.Time `cbor:"16,keyasint,omitzero"`
	// Severed says that it has lost or changed its flow since it last showed that it is in touch. A BYE may have died with that.
	Severed bool `cbor:"30,keyasint,omitempty"`
	// Crossed is when the last request was made whose crossing showed that its signalling works.
	Crossed time.Time `cbor:"31,keyasint,omitzero"`
	// Bill is set from when an answered end leaves the call until its length is final.
	Bill *Bill `cbor:"11,keyasint,omitempty"`

	lostHere       bool      // This owner set LostAt.
	unresponsiveAt time.Time // When this owner last found it Unresponsive.
	movedAt        time.Time // When its connection changed servers.
	requestedAt    time.Time // When its last request came, however late that may have been.
	savedFlowing   bool      // The stored call says that its audio flows.
	audio          audio
	probes         probes
	news           News
}

// audio is what this owner has had from the end's anchor.
type audio struct {
	expected bool      // The end's description says that it sends.
	heldAt   time.Time // When it last said otherwise.
	lastAt   time.Time // Of its last packet.
	beganAt  time.Time // Of the first that the anchor of the last report had.
	reportAt time.Time // The date of the last report.
	passedAt time.Time // The start of an outage that the last report seemed to follow. It may have been the old holder's.
	brokeAt  time.Time // Of the last packet before its latest stop, even if the audio is back.
	unheard  bool      // It has sent audio, and its anchor's new holder has had none.
}

// News is what has changed that calls for action.
type News struct {
	// Save says that a new owner would give a different bill without the change.
	Save bool
	// SaveNow says that the difference has no bound: the end has shown that it has the answer, or has outlived a long
	// outage.
	SaveNow bool
	// Returned says that the end is back in touch, or no longer Missing.
	Returned bool
}

// TakeNews returns what has changed since it was last called.
func (e *End) TakeNews() News {
	news := e.news
	e.news = News{}
	return news
}

// Saved notes that the end has been stored.
func (e *End) Saved() { e.savedFlowing = e.Flowing }

// Known returns the last time at which the end is known to have been in the call, leaving out the presumption that
// still holds while it is in touch.
func (e *End) Known() time.Time { return txn.Latest(e.knownWithoutEcho(), e.Echoed) }

func (e *End) knownWithoutEcho() time.Time {
	known := txn.Latest(e.Seen, e.FlowedUntil)
	if e.Presumed && !e.stoppedBefore(e.LostAt) {
		known = txn.Latest(known, e.LostAt)
	}
	return known
}

// stoppedBefore reports whether the end's audio stopped, for no reason that we know, so shortly before the given time
// that nobody may have found out why. Something then did say that it had gone.
func (e *End) stoppedBefore(at time.Time) bool {
	unseen := e.Seen.Sub(e.StoppedAt) < closeEnough // Each report dates the same packet a little differently.
	return e.audio.expected && !e.Pauses && unseen && at.Sub(e.StoppedAt) < stopChecked && e.audio.heldAt.Before(e.StoppedAt)
}

// quiet reports whether audio that the end has sent, and should be sending, has stopped.
func (e *End) quiet() bool { return e.audio.expected && (e.audio.unheard || !e.StoppedAt.IsZero()) }

// talking reports whether the end has sent audio without a pause for as long as its anchor could tell.
func (e *End) talking() bool {
	return e.audio.expected && !e.Pauses && (e.Flowing || !e.FlowedUntil.IsZero())
}

// prove is the one way in which Seen rises.
func (e *End) prove(at time.Time) {
	if at.Sub(e.Seen) > closeEnough {
		e.IgnoredSince = time.Time{}
	}
	if e.Seen = txn.Latest(e.Seen, at); e.Missing && at.After(e.Back) {
		e.Missing, e.news = false, News{Save: true, SaveNow: true, Returned: true}
	}
}

// loseTouch keeps the first loss, since a call may hear of its faults in any order. An earlier owner dated its own
// faults better than its heir can.
func (e *End) loseTouch(touch Touch, at time.Time, presumed bool) {
	if touch == Unresponsive && e.Touch != Unresponsive {
		e.unresponsiveAt = at
	}
	if e.Touch == InTouch || !at.After(e.LostAt) && (e.lostHere || !e.Presumed) {
		e.Touch, e.LostAt, e.Presumed, e.lostHere, e.news.Save = touch, at, presumed, true, true
	}
	if touch > e.Touch {
		e.Touch, e.news.Save = touch, true
	}
}

// showed takes a message, from the given time, that only the end's dialog can have sent.
func (e *End) showed(at time.Time) {
	e.prove(at)
	e.regainTouch(at)
}

// regainTouch takes a sign, from the given time, that the way works from an end which is taken to be there.
func (e *End) regainTouch(at time.Time) {
	if at.Before(e.Back) {
		return
	}
	e.news.Save = e.news.Save || e.Touch != InTouch
	e.news.Returned = e.news.Returned || e.Missing || e.Touch != InTouch
	e.Touch, e.LostAt, e.Presumed, e.Missing = InTouch, time.Time{}, false, false
	e.Crossed, e.Severed = txn.Latest(e.Crossed, at), false
	if at.After(e.FlowedUntil) {
		e.FlowedUntil = time.Time{}
	}
	if !e.Pauses && e.quiet() && at.After(e.StoppedAt) {
		e.Pauses, e.news.Save = true, true
	}
	e.probes.insisting, e.probes.deciding, e.probes.overdueAt = false, false, time.Time{}
}

// Interrupt notes an outage of the end's signalling, of which the call hears at the given time.
func (e *End) Interrupt(o Outage, now time.Time) {
	e.loseTouch(Interrupted, o.From, true)
	if !e.IgnoredSince.IsZero() {
		e.IgnoredSince = e.IgnoredSince.Add(max(0, o.To.Sub(txn.Latest(o.From, e.Back, e.IgnoredSince))))
	}
	e.Back = txn.Latest(e.Back, o.To)
	// No wait for a call's turn is long, so a long one was another outage.
	if long := max(o.To.Sub(o.From), now.Sub(o.To)) > LongOutage; long && e.Answered() && !e.Seen.After(e.Back) {
		e.Missing, e.news.Save = true, true
	}
}

// InterruptReports notes an outage in which a report of the end's anchor may have been lost, or after which the anchor
// knows nothing of earlier packets.
func (e *End) InterruptReports(o Outage) {
	until := o.From.Add(-media.StopNoticed / 2) // The middle halves the error.
	if last := e.audio.lastAt; !last.IsZero() {
		until = txn.Earliest(until, last.Add(media.ReportEvery))
	}
	switch {
	case o.To.Sub(e.audio.lastAt) < closeEnough: // The reopened anchor has reported already.
		if e.audio.beganAt.Before(o.From) {
			e.audio.passedAt = o.From
		}
	case e.Flowing || until.Before(e.FlowedUntil) && !e.audio.lastAt.IsZero():
		e.Flowing, e.FlowedUntil, e.probes.sinceFlowing = false, until, false
	}
}

// MoveAnchor is InterruptReports for a move of the anchor's address. The new holder reports no stop of an end that it
// never hears, so a last report from the old one must not leave the end Flowing.
func (e *End) MoveAnchor(o Outage) {
	e.InterruptReports(o)
	if e.audio.passedAt = (time.Time{}); e.Flowing && e.audio.beganAt.Before(o.From) {
		e.Flowing, e.FlowedUntil, e.probes.sinceFlowing = false, e.audio.lastAt, false
	}
}

// LoseOwner is InterruptReports for the loss of the call's owner. Where a BYE may not have got through, a stop is the
// only sign of a hang-up, and the owner may have had one that it had yet to save.
func (e *End) LoseOwner(o Outage) {
	if b := e.Bill; b != nil {
		b.cleared = b.Stage == Clearing && e.Touch == InTouch
	}
	if outlived := e.Touch == Interrupted && e.Seen.After(e.Back) && !e.Rerouted && !e.Severed; e.Touch != InTouch && !outlived {
		unsaved := stopSaved
		if e.Touch == Interrupted && !e.Rerouted { // Until LostAt its BYE would have come.
			unsaved = min(unsaved, max(0, o.From.Sub(e.LostAt)))
		}
		o.From = o.From.Add(-unsaved)
	}
	e.InterruptReports(o)
}

// MoveConnection notes that the end's address has been handed on, which its connection may not have outlived.
// Of the moves since it was last heard from, the first may have been the fatal one.
func (e *End) MoveConnection(at time.Time) {
	if !e.movedAt.After(txn.Latest(e.Known(), e.requestedAt)) {
		e.movedAt = at
	}
}

// Disconnect notes that a message found no connection to the end. Unless a move explains that, nothing says when it was lost.
func (e *End) Disconnect(now time.Time) {
	e.Sever()
	if e.Touch == InTouch && e.movedAt.After(e.Known()) {
		e.loseTouch(Unresponsive, e.movedAt, true)
	}
	e.loseTouch(Unresponsive, now, false)
}

// Sever notes that the end's flow has failed, or been left for another.
func (e *End) Sever() { e.Severed, e.probes.triedAt = true, time.Time{} }

// Reroute notes that the end's service address is gone, or is about to go.
func (e *End) Reroute() { e.Rerouted = true }

// ExpectAudio says whether the end's description has it send audio. Otherwise its silence means nothing.
func (e *End) ExpectAudio(expected bool, now time.Time) {
	if e.audio.expected = expected; !expected {
		e.audio.heldAt = now
		e.audio.unheard, e.StoppedAt = false, time.Time{} // Its audio may be back after a hold, long before the next report.
	}
}

// Report takes a report of the end's anchor.
func (e *End) Report(r media.Report) {
	a, last := &e.audio, r.At.Add(-r.Quiet)
	if r.At.Before(a.reportAt) {
		return // A later report has overtaken it.
	}
	if a.reportAt = r.At; r.Packets > 0 {
		e.probes.waited = 0
	}
	if !r.Heard { // Its address has a new holder, which may never hear it.
		e.InterruptReports(Outage{cmp.Or(a.passedAt, r.At), r.At})
		a.unheard = !a.lastAt.IsZero() || !e.FlowedUntil.IsZero()
		return
	}
	a.passedAt, a.beganAt = time.Time{}, r.At.Add(-max(r.Quiet, r.Began))
	e.prove(last)
	e.heard(a.beganAt, last)
	flowing := r.Flowing() && e.Back.Sub(last) < closeEnough
	e.news.Save = e.news.Save || flowing != e.Flowing && (e.Touch != InTouch || !flowing && (e.talking() || e.savedFlowing))
	e.Flowing, e.FlowedUntil = flowing, time.Time{}
	if a.lastAt, a.unheard, e.StoppedAt = txn.Latest(a.lastAt, last), false, last; r.Flowing() {
		e.StoppedAt = time.Time{}
	} else {
		a.brokeAt = last
	}
	if echoed := e.probes.openAt; flowing && e.Touch == Interrupted && e.Bill == nil && !echoed.IsZero() && last.After(echoed) {
		e.regainTouch(echoed)
	}
}

// BrokeOff reports whether the end's audio stopped in the outage.
func (o Outage) BrokeOff(e *End) bool {
	return o.From.Sub(e.audio.brokeAt) < closeEnough && e.audio.brokeAt.Before(o.To)
}

// MayHaveHeard reports whether the end's audio may have gone on through the outage.
func (o Outage) MayHaveHeard(e *End) bool { return e.Flowing || e.audio.lastAt.After(o.From) }

// Audible reports whether the end's audio has come within AudibleFor.
func (e *End) Audible(now time.Time) bool { return now.Sub(e.audio.lastAt) < AudibleFor }

// Arrival is when and how a request of the end's first reached the cluster.
type Arrival struct {
	At time.Time
	// Late says that the server which took it may have missed earlier copies, or have left it unread.
	Late bool
	// Calm is for how long before At nothing had been wrong that makes it Late; zero if even At is in doubt.
	Calm time.Duration
	// After is the outage of that server which makes it Late, if it had one. The call may have heard of no other.
	After Outage
	// MayBeThird says that a planned move may have lost one of its first two copies.
	MayBeThird bool
	// Detoured, with Late, says that the end may have tried a lost address first.
	Detoured bool
	// Stream says that it came over a connection, which may have been backing off for any length of time.
	Stream bool
	// InOrder says that the end's answers take the same connection, and so cannot have overtaken it.
	InOrder bool
}

// outlasted reports whether the end has shown, since whatever makes a request Late, that it is there and gets through.
func (e *End) outlasted(a Arrival) bool {
	over := a.At.Add(-a.Calm - closeEnough)
	return a.Calm > 0 && !a.Detoured && e.Touch == InTouch && e.Crossed.After(over) && (e.Seen.After(over) || a.InOrder)
}

// dates reports whether a request was sent when it arrived.
func (e *End) dates(a Arrival) bool {
	// It follows, on one connection, a response to a request from after every outage.
	if tried := e.probes.triedAt; a.InOrder && e.Touch == Interrupted && tried.After(e.Back) && (!a.Late || a.At.Sub(tried) < a.Calm) && !a.Detoured {
		return true
	}
	// A datagram that came well before an outage ended was taken by a server that was running. One from an end that was
	// there after the outage was not delayed by it.
	afterOutage := (e.Missing || e.Back.Sub(e.LostAt) > txn.T1) && !a.At.Before(e.LostAt) &&
		e.Back.Sub(a.At) < LongOutage && e.Seen.Sub(e.Back) < closeEnough
	interrupted := e.Touch == Interrupted || a.At.Before(e.unresponsiveAt)
	return (!a.Late || e.outlasted(a)) && (e.Touch == InTouch || interrupted && !a.Stream && !afterOutage)
}

// Requested takes a new request of the end's, other than ACK and BYE. An end sends an ACK, or the copy of a request,
// even after it has hung up.
func (e *End) Requested(a Arrival) {
	e.Rerouted, e.requestedAt = e.Rerouted && a.Late, a.At
	if e.dates(a) && !e.Bill.gone() {
		e.showed(a.At)
	}
}
