package liveness

import (
	"time"

	"stayline/internal/sip/txn"
)

// News is what has changed that calls for action.
type News struct {
	// Save says that a new owner would give a different bill without the change.
	Save bool
	// SaveNow says that the difference may be large: the end has shown that it has the answer, or had it much sooner,
	// has outlived a long outage, has missed a pulse or made up for that, or has stopped its audio while its BYE might not get through.
	SaveNow bool
	// Returned says that the end is back in touch, or no longer Missing.
	Returned bool
}

// summary is what follows from the evidence that News tells of.
type summary struct {
	touch         Touch
	lostAt, start time.Time // The start is zero until it is confirmed.
	lastSign      time.Time // Roughly, and only of an end whose bill would rest on that.
	findings      finding
	verdicts      [methods]verdict
	silence       Silence
	renewal       Renewal
	delay         time.Duration

	missing, flowing, talking, disowned bool
}

func (w *Watch) summary() summary {
	s := summary{touch: w.Touch(), lostAt: w.lost().at, findings: w.findings, missing: w.Missing(), flowing: w.audio.flowing(), talking: w.talking()}
	s.renewal, s.delay = w.Renewal, w.Answer.Delay
	if s.disowned, s.silence = !w.bye.disownedAt.IsZero(), w.Silence; w.Confirmed() {
		s.start = w.Start()
	}
	for by, echoes := range w.stack {
		s.verdicts[by] = echoes.Verdict
	}
	if w.Silence == Unwatched {
		step := txn.T1
		if w.pulse.every > probeOften && w.pulse.replies { // Its turns cost no more saves than probes would.
			step = ProbeAfter
		}
		s.lastSign = txn.Latest(w.Seen, w.stack.last()).Truncate(step)
	}
	return s
}

// TakeNews returns what has changed since it was last called.
func (w *Watch) TakeNews() News {
	was, is := w.told, w.summary()
	w.told = is
	began, stopped := is.flowing && !was.flowing, was.flowing && !w.audio.latest.flowing
	found, sooner := was.missing && !is.missing, was.start.Sub(is.start)
	return News{
		Save: is.touch != was.touch || !is.lostAt.Equal(was.lostAt) || is.missing != was.missing || is.findings != was.findings ||
			is.verdicts != was.verdicts || is.silence != was.silence || !is.lastSign.Equal(was.lastSign) ||
			is.renewal != was.renewal || is.delay != was.delay || is.disowned != was.disowned || sooner > closeEnough || began && is.touch != InTouch || stopped && (was.talking || w.savedFlowing),
		SaveNow: found && w.Seen.After(w.Back()) || was.start.IsZero() != is.start.IsZero() || sooner > txn.T1 ||
			stopped && is.touch != InTouch || was.silence == Pulsed && is.silence == Unwatched || was.silence == Unwatched && is.silence == Pulsed && (w.probes.last.seq != w.pulse.seq || w.pulse.repeated == w.pulse.seq),
		Returned: found || is.touch == InTouch && was.touch != InTouch,
	}
}

// Saved notes that the end has been stored.
func (w *Watch) Saved() { w.savedFlowing = w.audio.flowing() }
