package liveness

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

// Some stacks, and some proxies before them, accept OPTIONS, INFO or BYE for any dialog. So a 200 to those is only an echo.
// There is one rule: an echo counts once the end has refused an unknown dialog by the same method, with 481.
//
//   - An end without audio is asked about a dialog that it never had as soon as it has given an echo. If it accepts that, its
//     probes take another method, and in the end each is a re-INVITE.
//   - If a bill rests on an echo when the dialog is over, the end is asked about that dialog too. One that still accepts it
//     is caught out, whatever it has refused before.

// Method is one whose 200 is an echo.
type Method uint8

// They are tested in this order.
const (
	ByOptions Method = iota
	ByInfo
	ByBye
	methods
)

// testTries allows for the loss of tests. An end that ignores so many is taken to accept any dialog.
const testTries = 3

// verdict is what an end's stack has shown of one method. It only rises, and the values are stored.
type verdict uint8

const (
	untested   verdict = iota
	lenient            // It has not refused a dialog that it never had.
	discerning         // It has refused that, or one that was over.
	caughtOut          // It has accepted a dialog that was over.
)

// echoes are an end's 200s to one method.
type echoes struct {
	// At rises. The last request that got one was made then.
	At      time.Time `cbor:"1,keyasint,omitzero"`
	Verdict verdict   `cbor:"2,keyasint,omitempty"`
}

func (e *echoes) find(v verdict) { e.Verdict = max(e.Verdict, v) }

func (e echoes) worthless() bool { return e.Verdict == lenient || e.Verdict == caughtOut }

// stack has the echoes of each method.
type stack [methods]echoes

// last returns the time of the last echo, whether or not that counts.
func (s *stack) last() time.Time { return txn.Latest(s[ByOptions].At, s[ByInfo].At, s[ByBye].At) }

// trusted returns the first method whose echoes count.
func (s *stack) trusted() (by Method, found bool) {
	i := slices.IndexFunc(s[:ByBye], func(e echoes) bool { return e.Verdict == discerning })
	return Method(max(i, 0)), i >= 0
}

// acceptsAny reports whether the end has given worthless echoes, and no others.
func (s *stack) acceptsAny() bool {
	_, found := s.trusted()
	return !found && slices.ContainsFunc(s[:], echoes.worthless)
}

// EchoesAny reports whether a 200 to the method is known to show nothing.
func (e *Evidence) EchoesAny(by Method) bool { return e.stack[by].worthless() }

// echo returns when the last request was made whose echo counts, or zero.
func (e *Evidence) echo() (last time.Time) {
	for by := range methods {
		if e.stack[by].Verdict == discerning {
			raise(&last, e.echoTo(by))
		}
	}
	return last
}

// echoTo returns the same of one method, whatever its verdict.
func (e *Evidence) echoTo(by Method) time.Time {
	// A stack may keep the dialog until its BYE is answered, which only a loss of touch can have held up.
	a, at := e.bye.first(), e.stack[by].At
	if a != nil && e.Touch() != InTouch && !at.Before(txn.Latest(e.Back(), e.lost().at)) && !e.Rerouted && !e.dates(a) {
		return time.Time{}
	}
	return at
}

// TestsStack returns a method by which the end is now to be asked about a dialog that it never had, if there is one.
// That takes a new echo each time.
func (w *Watch) TestsStack() (by Method, due bool) {
	if w.audio.flowing() || !w.audio.absent() && !w.audio.unheard() && !w.Rerouted {
		return 0, false
	}
	for by := range ByBye {
		e, t := &w.stack[by], &w.probes.tests[by]
		switch {
		case e.Verdict != untested || !e.At.After(txn.Latest(w.Seen, t.of)):
		case t.tries == testTries:
			e.find(lenient)
		default:
			t.of, t.tries = e.At, t.tries+1
			return by, true
		}
	}
	return 0, false
}

// tests are those that this owner has made by one method.
type tests struct {
	of    time.Time // The echo that the last one followed.
	tries int
}

// Tested takes the final response to a request for a dialog that the end never had. It reports whether a re-INVITE must
// now tell a pause from the end's leaving.
func (w *Watch) Tested(by Method, echo Echo) (reinvite bool) {
	if w.stack[by].find(lenient); echo == Unknown {
		w.stack[by].find(discerning)
	}
	if q := w.inquiry; q != nil {
		q.closeTest(by)
		return false
	}
	reinvite = w.stack.acceptsAny() && !w.lastStop().IsZero()
	w.probes.insisting = w.probes.insisting || reinvite
	return reinvite
}

func (q *inquiry) closeTest(by Method) { q.tested[by], q.testDue = true, time.Time{} }

// wantsTest returns a method of which the open bill waits to learn what the end says about a dialog that is over.
func (w *Watch) wantsTest(now time.Time) (by Method, wanted bool) {
	q := w.inquiry
	q.over = q.over && !txn.Due(q.testDue, now)
	for by := range methods {
		suspect := by == ByBye && w.Vouched && w.stack.acceptsAny() && w.stack[by].Verdict == untested
		if q.over && !q.tested[by] && (suspect || w.restsOn(by)) {
			q.testDue = cmp.Or(q.testDue, now.Add(endPatience))
			return by, true
		}
	}
	q.testDue = time.Time{}
	return 0, false
}

// restsOn reports whether a test of the method could change the bill or its doubt.
func (e *Evidence) restsOn(by Method) bool {
	sure, at, verdict := e.proved(), e.echoTo(by), e.stack[by].Verdict
	if e.found(saidBye) { // Else a presumption leaves a doubt, which an echo may not end untested.
		raise(&sure, e.presumed())
	}
	switch {
	case at.IsZero() || verdict == caughtOut:
		return false
	case verdict == discerning:
		return txn.Earliest(at, e.GoneBy).Sub(sure) >= txn.T1
	}
	return txn.Earliest(at, e.GoneBy).Sub(txn.Latest(sure, e.echo())) >= closeEnough
}

// Informed is Responded for a 200 to INFO.
func (w *Watch) Informed(seq uint32) {
	w.responded(seq, func(asked time.Time) {
		raise(&w.stack[ByInfo].At, asked)
		if w.stack[ByInfo].Verdict == discerning {
			w.prove(asked)
		}
		w.crossBy(ByInfo, asked)
	})
}

// crossBy is cross for an echo.
func (w *Watch) crossBy(by Method, asked time.Time) {
	if w.stack[by].Verdict == discerning {
		w.cross(asked)
	} else {
		w.crossAs(asked, seemsToPause)
	}
}

// onlyReinvitesTell reports whether the end is known to give no echo that counts.
func (w *Watch) onlyReinvitesTell() bool {
	_, trusted := w.stack.trusted()
	return w.stack.acceptsAny() || !trusted && w.pulse.failed >= pulseTries
}

// acceptBye takes the 200 to our BYE, once none of the end's own can have crossed it. It is an echo if the bill of an end
// without audio would rest on it.
func (w *Watch) acceptBye() {
	told := txn.Earliest(w.ToldAt, w.GoneBy)
	if w.audio.flowing() || !w.audio.absent() && !w.stack.acceptsAny() || told.Sub(txn.Latest(w.proved(), w.echo())) < presumedFreely {
		w.prove(told)
	} else {
		raise(&w.stack[ByBye].At, told)
	}
}
