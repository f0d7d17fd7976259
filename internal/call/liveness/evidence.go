// Package liveness keeps what is known of one end of a call, and gives the bill that follows from it.
//
//	Watch     decides when the end is probed and cleared, and notes what its messages show
//	Evidence  is what they have shown, with the lapses of the end's two addresses
//	Bill      is a pure function of the Evidence
//
// There is one rule: an end is billed from the first sign that it had the answer until the last moment at which it is
// known to have been in the call. Three things show that an end was there at a given time:
//
//   - its anchor had a packet from it;
//   - it sent a request, or gave one that was made at that time an answer that only its dialog can give;
//   - nothing said that it had gone, while something would have. That is its BYE while it is in touch, and its anchor's
//     report of a stop while its audio flows.
//
// The first two are proof. The third is a presumption, which holds until the next lapse of that address.
// A 200 to OPTIONS, INFO or BYE is less than proof, since some stacks give one for any dialog: see stack.go.
// The package has no clock and sends nothing: its user reports what happened, and asks what to do.
package liveness

import (
	"slices"
	"time"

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
)

// Evidence is what is known of one end. Each time moves one way only, and each list is a set, so neither the order in
// which a call hears of things nor their copies can change what follows from it.
type Evidence struct {
	Answer Answer
	// Seen only rises until the bill is final. It is the last proof that the end was in the call.
	Seen time.Time
	// ToldAt is the soonest that our BYE can have reached it. It is zero until the end leaves its call.
	ToldAt time.Time `level:"5"`
	// GoneBy is when the end first showed that its dialog was over, or was given up. ToldAt stands in for that meanwhile.
	GoneBy time.Time
	untold bool // It was given up without having accepted our BYE, and so may have stayed past GoneBy.
	// Rerouted says that its service address is gone. An end that sends everything to its outbound proxy, whatever
	// our Contact, answers our requests but cannot reach us with its own. Frequent probes stand in for its BYE.
	Rerouted bool

	// Silence is as it was when the end was last in touch.
	Silence Silence `level:"3"`

	// Reinvited rises. A re-INVITE came then, which may have been of any age, and whose response the end has acknowledged.
	// It does that after hanging up too, but then it is still repeating its BYE.
	Reinvited time.Time `level:"2"`
	// ByeAt falls. Its BYE first came then. It is zero at an heir that was not told.
	ByeAt time.Time `level:"2"`

	// DeafUntil rises. Its anchor may have missed its audio until then.
	DeafUntil time.Time `level:"3"`

	// These rise. Each is when the last request was made that
	crossed time.Time // showed that signalling works both ways,
	tried   time.Time // or got any response on the end's present connection.
	// These rise too: when the end was last found unresponsive, and the last such finding that it has got over.
	ignored, recovered time.Time

	// holderBack rises. An outage of a server that took one of its responses was over then.
	holderBack time.Time
	// requestedAt rises. It is when its last request came, however late that may have been.
	requestedAt time.Time
	// RangAt rises. A callee had not yet answered then. It is zero at an heir that was not told.
	RangAt time.Time `level:"2"`
	// CancelledAt is when a callee left its call unanswered, and then when our CANCEL left. It is cleared if no answer comes.
	CancelledAt time.Time `level:"3"`
	rung        bool      // It has given this owner a provisional response.

	findings finding
	stack    stack
	ringing  ringing
	signal   lapses // Of its service address.
	audio    audio
	bye      bye
	handedAt time.Time // When the last planned move of its connection began.
}

// finding is a set of things that, once found, stay true.
type finding uint8

const (
	// pauses says that the end has stayed in the call through a stop of its audio.
	pauses finding = 1 << iota
	// seemsToPause is pauses, if only an echo says so that has yet to be tested.
	seemsToPause
	// saidBye says that it has sent a BYE of its own.
	saidBye
	// wordless says that it sent no BYE, though one would have come after any fault. So the lack of one shows nothing.
	wordless
	// declined says that a callee has refused its INVITE.
	declined
)

func (e *Evidence) found(f finding) bool { return e.findings&f != 0 }

// pauses reports whether a stop of the end's audio may be a pause.
func (e *Evidence) pauses() bool {
	return e.found(pauses) || e.found(seemsToPause) && !e.stack.acceptsAny()
}

// Touch says whether a BYE from the end would reach the call's owner at once.
type Touch uint8

// An end that is out of touch is back in touch when it is known to be there, and a request has crossed since the last outage.
const (
	InTouch      Touch = iota
	Interrupted        // A fault has come between the end and the owner.
	Unresponsive       // It has left a probe unanswered, or has no connection.
)

// Touch returns the end's present state.
func (e *Evidence) Touch() Touch {
	switch {
	case e.ignored.After(e.recovered):
		return Unresponsive
	case e.Back().After(e.crossed):
		return Interrupted
	}
	return InTouch
}

// Back returns the end of the last lapse of the end's signalling, or zero.
func (e *Evidence) Back() time.Time { return e.signal.end() }

// UnheardThrough reports whether the end has been out of touch since before the given time, for a fault that outlasted it.
func (e *Evidence) UnheardThrough(o Outage) bool {
	return txn.Due(e.lost().at, o.From) && e.Back().After(o.To)
}

// Missing reports whether the end has given no sign since a long lapse.
func (e *Evidence) Missing() bool {
	return slices.ContainsFunc(e.signal, func(l lapse) bool { return l.kind == long && l.To.After(e.crossed) && !e.Seen.After(l.To) })
}

// loss is how an end fell out of touch.
type loss struct {
	at time.Time // Zero if it has not.
	// presumed says that a fault did it, so that a BYE would have come until then.
	presumed bool
}

// or returns the earlier of two, and else the other.
func (l loss) or(other loss) loss {
	if l.at.IsZero() || !other.at.After(l.at) {
		return other
	}
	return l
}

// lost returns the first loss since the end was last in touch.
func (e *Evidence) lost() (first loss) {
	if e.ignored.After(e.recovered) {
		first.at = e.ignored
	}
	if l, found := e.signal.first(func(l lapse) bool { return l.To.After(e.crossed) }); found {
		return first.or(loss{l.From, l.kind != unexplained})
	}
	return first
}

// stoppedBefore reports whether the end's audio stopped, for no reason that we know, so shortly before the given time
// that nobody may have found out why. Something then did say that it had gone.
func (e *Evidence) stoppedBefore(at time.Time) bool {
	stop := e.lastStop()
	return !stop.IsZero() && at.Sub(stop) < stopChecked
}

// lastStop returns when the audio stopped of an end that had never paused, if that is its last sign, and else zero.
func (e *Evidence) lastStop() time.Time {
	stop := e.audio.stoppedAt()
	unseen := e.Seen.Sub(stop) < closeEnough // Each report dates the same packet a little differently.
	if e.audio.expected && !e.pauses() && unseen && e.audio.heldAt.Before(stop) {
		return stop
	}
	return time.Time{}
}

// flowedUntil returns until when the audio is presumed to have flowed, if a lapse has ended that and the end has not been
// in touch since. It also returns when that lapse was over.
func (e *Evidence) flowedUntil() (until, back time.Time) {
	if until, back = e.audio.flowedUntil(); !e.crossed.Before(back) {
		return time.Time{}, time.Time{}
	}
	return until, back
}

// talking reports whether the end has sent audio without a pause for as long as its anchor could tell.
func (e *Evidence) talking() bool {
	until, _ := e.flowedUntil()
	return e.audio.expected && !e.pauses() && (e.audio.flowing() || !until.IsZero())
}

// Audible reports whether the end's audio has come within AudibleFor.
func (e *Evidence) Audible(now time.Time) bool { return now.Sub(e.audio.lastAt) < AudibleFor }

// BrokeOff reports whether the end's audio stopped in the outage.
func (e *Evidence) BrokeOff(o Outage) bool {
	return o.From.Sub(e.audio.brokeAt) < closeEnough && e.audio.brokeAt.Before(o.To)
}

// SilenceIn leaves out of an outage the time in which the end's audio still came.
func (e *Evidence) SilenceIn(o Outage) Outage {
	if stop := txn.Latest(e.audio.brokeAt, e.audio.stoppedAt()); stop.Before(o.To) && !e.audio.pausedAt.After(o.From) {
		raise(&o.From, stop)
	}
	return o
}

// MayHaveSent reports whether the end's audio may have gone on through the outage.
func (e *Evidence) MayHaveSent(o Outage) bool {
	return e.audio.flowing() || e.audio.lastAt.After(o.From)
}

func raise(t *time.Time, to time.Time) { *t = txn.Latest(*t, to) }

// lower takes zero for no bound.
func lower(t *time.Time, to time.Time) { *t = txn.Earliest(*t, to) }
