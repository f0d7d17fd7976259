package liveness

import (
	"time"

	"stayline/internal/sip/txn"
)

const (
	// answerTrip is the longest round trip that leaves a call's answer as it was given.
	answerTrip = 250 * time.Millisecond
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

	unsent bool // The 200 may be waiting for the store.
}

// Answered reports whether the end has given or been given a 200 to the first INVITE.
func (e *End) Answered() bool { return !e.Answer.Given.IsZero() }

// Confirmed reports whether something has shown that the end has the answer.
func (e *End) Confirmed() bool { return !e.Answer.Shown.IsZero() }

// Start returns the time from which an answered end is billed. Later evidence can only move it back, once it is Confirmed.
func (e *End) Start() time.Time { return txn.Latest(e.Answer.Given, e.Answer.Shown.Add(-answerTrip)) }

// CalleeAnswered notes the end's own 200.
func (e *End) CalleeAnswered(now time.Time) {
	e.Answer, e.Seen = Answer{Given: now, Shown: now}, now
}

// AnswerArrived takes the arrival of any copy of a callee's 200. The first may have waited through a fault, or at
// another server.
func (e *End) AnswerArrived(at time.Time) {
	if a := &e.Answer; at.Before(a.Given) {
		e.news.Save = e.news.Save || a.Given.Sub(at) > closeEnough
		a.Given, a.Shown = at, at
	}
}

// CallerAnswered notes that the end is being sent its 200.
func (e *End) CallerAnswered(now time.Time, earlyMedia bool) {
	e.Answer, e.Seen = Answer{Given: now, EarlyMedia: earlyMedia, unsent: true}, now
}

// Sent says when the messages of the call's last step left, which they did only once the store had taken that step.
func (e *End) Sent(at time.Time) {
	if a := &e.Answer; a.unsent {
		a.Given, a.unsent, e.Seen = txn.Latest(a.Given, at), false, txn.Latest(e.Seen, at)
	}
	e.probes.sent(at)
}

// Acknowledged takes a message that the end sends as soon as it has the answer: its ACK, or its 200 to a re-INVITE.
func (e *End) Acknowledged(at time.Time) {
	if !e.Answered() || e.Confirmed() && !at.Before(e.Answer.Shown) {
		return
	}
	confirmed, start := e.Confirmed(), e.Start()
	e.Answer.Shown = at
	e.news.SaveNow = e.news.SaveNow || !confirmed
	e.news.Save = e.news.Save || start.Sub(e.Start()) > closeEnough
}

// UsedDialog takes a request, which shows that the end has had the answer but not since when. Unless a fault may have
// come between, that was when it was given, so a caller gains nothing by keeping its ACK back.
func (e *End) UsedDialog(a Arrival) {
	if !e.Confirmed() && !a.Late && e.Touch == InTouch && e.Back.Before(e.Answer.Given) && a.At.Sub(e.Answer.Given) > longestHoldUp {
		a.At = e.Answer.Given
	}
	e.Acknowledged(a.At)
}

// heard takes the times of the first and the last packet at the end's anchor. A caller with early media talks to the
// callee from the answer on, whether or not the 200 has reached it, but not in an outage.
func (e *End) heard(first, last time.Time) {
	if e.Answer.EarlyMedia && first.Before(e.Answer.Given) {
		first = txn.Latest(e.Answer.Given, e.Back)
	}
	if !last.Before(first) && last.After(e.Answer.Given) {
		e.Acknowledged(first)
	}
}

// startInDoubt reports whether the anchor may know of an earlier start.
func (e *End) startInDoubt() bool {
	return !e.Confirmed() || e.Start().Sub(e.Answer.Given) > closeEnough
}
