package liveness

import (
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

// A fault may take every copy of an end's BYE. Nothing then tells whether a silent end hung up in the fault, or had vanished
// before it. So it gets a pulse every probeOften: OPTIONS, or an empty INFO if it does not take that.
type pulse struct {
	every    time.Duration // Zero if it gets none.
	pending  wiretime.Time // When the first left that is unanswered, if the end has answered others.
	trip     time.Duration // About the longest that its last few answers took.
	next     bool          // The next OPTIONS is one.
	seq      uint32        // Of the last.
	replies  bool          // It has replied to one.
	failed   int           // How many it has refused or echoed in vain, or ignored before it had replied to any.
	overdue  int           // How many in a row it has left unanswered for too long, after it had replied to one.
	repeated uint32        // The last that was sent twice.
}

// pulseTries allows for the loss of one pulse of each kind. An end that has failed so many is left alone.
const pulseTries = 4

// overduePulses in a row have each cost a re-INVITE. The end then gets no more until it accepts another probe in time.
const overduePulses = 2

func (p *pulse) fail() {
	if p.replies, p.failed = false, p.failed+1; p.failed < pulseTries {
		p.seq = 0
	}
}

// method returns that of the present pulses.
func (p *pulse) method() Method { return Method(p.failed % 2) }

// ProbesBy returns the method of the probe that is being sent. Between pulses it is one whose echo counts, if there is any.
func (w *Watch) ProbesBy() Method {
	if w.pulse.next {
		return w.pulse.method()
	}
	by, _ := w.stack.trusted()
	return by
}

// leftBetweenPulses reports whether the end answered one pulse, and was gone at the next.
func (e *Evidence) leftBetweenPulses() bool {
	return e.bye.missedAt.After(e.Seen) && e.bye.missedAt.Sub(e.Seen) < Precision
}

// betweenPulses returns when a BYE on UDP was first sent, if two pulses tell that, and else zero. Only one age of it fits between them.
func (e *Evidence) betweenPulses(a *Arrival) time.Time {
	if e.leftBetweenPulses() && !a.Stream && !a.Detoured && a.readAtOnce() {
		for _, age := range [...]time.Duration{txn.T1, thirdCopy, fourthCopy} {
			if sent := a.At.Add(-age); sent.After(e.Seen) && sent.Before(e.bye.missedAt) {
				return sent
			}
		}
	}
	return time.Time{}
}

// leastPatience allows for a pulse's jitter.
const leastPatience = 150 * time.Millisecond

// Patience returns how long a probe on UDP may go unanswered. A pulse is repeated as soon as its answer is clearly late, since an
// heir bills the end as one that answers until that is saved.
func (w *Watch) Patience(seq uint32) time.Duration {
	if p := &w.pulse; p.replies && seq == p.seq && p.trip > 0 {
		return min(max(3*p.trip, leastPatience), txn.T1)
	}
	return txn.T1
}

// RepeatsPulse reports whether an unanswered probe is sent once more, so that a lost datagram costs no re-INVITE.
func (w *Watch) RepeatsPulse(seq uint32) bool {
	p := &w.pulse
	repeats := p.replies && seq == p.seq && seq != p.repeated
	p.repeated = seq
	return repeats
}

// Silent reports whether the end holds or is muted.
func (e *Evidence) Silent() bool { return e.audio.silent() }

// Silence says what would tell that an end has gone without a BYE.
type Silence uint8

// The values are stored.
const (
	NotSilent Silence = iota // Its anchor would.
	Pulsed                   // The next pulse would.
	Unwatched                // Nothing would, until its next probe.
)

// AllowPulses says how many ends take turns at each pulse, or with 0 that the end gets none. One that takes turns is Unwatched.
func (w *Watch) AllowPulses(crowd float64) {
	if w.pulse.every = time.Duration(crowd * float64(probeOften)); w.pulse.overdue >= overduePulses || w.pulse.every >= ProbeAfter {
		w.pulse.every = 0
	}
	switch allowed := w.pulse.every == probeOften; {
	case !w.Answered() || !w.GoneBy.IsZero() || w.Touch() != InTouch:
	case !w.audio.silent():
		w.Silence = NotSilent
	case w.pulse.repeated == w.pulse.seq && !w.pulse.pending.Earliest().IsZero():
		w.Silence = Unwatched
	case allowed && w.pulse.replies && w.stack[w.pulse.method()].Verdict == discerning && !w.probes.insisting && !w.probes.deciding:
		w.Silence = Pulsed
	case allowed && (w.audio.expected || w.Silence == Pulsed) && w.pulse.failed < pulseTries && !w.probes.insisting && !w.probes.deciding:
		// It has muted or has a new owner, and its first pulse is on the way.
	default:
		w.Silence = Unwatched
	}
}

// pulses reports whether the next probe is a pulse.
func (w *Watch) pulses(sparing bool) bool {
	p := &w.pulse
	return p.every > 0 && (p.seq == 0 || p.replies) && w.WantsPulses() && !sparing && w.Touch() == InTouch
}

// WantsPulses reports whether nothing else would date the end's leaving. The BYE of one that is Rerouted may go to an
// address that is gone, so even a pause in its speech counts.
func (e *Evidence) WantsPulses() bool { return e.audio.silent() || e.Rerouted && !e.audio.flowing() }

// absent reports whether the end holds, or its audio has stopped.
func (a *audio) absent() bool { return !a.expected || a.quiet() }

// silent reports whether the end holds or is muted. A pause in speech is too common to count.
func (a *audio) silent() bool {
	return !a.expected && !a.flowing() || a.quiet() && a.reportedAt().Sub(a.latest.last) > media.ReportEvery
}
