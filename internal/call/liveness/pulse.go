package liveness

import "stayline/internal/media"

// A fault that takes an end's connection or its fixed address may take its BYE too. Nothing then tells whether a silent end
// hung up in the fault, or had vanished before it. So such a phone gets a pulse: OPTIONS every probeOften.
type pulse struct {
	allowed bool
	next    bool   // The next OPTIONS is one.
	seq     uint32 // Of the last.
	replies bool   // It has replied to one. A phone that ignores the first is left alone.
}

// Silence says what would tell that an end has gone without a BYE.
type Silence uint8

// The values are stored.
const (
	NotSilent Silence = iota // Its anchor would.
	Pulsed                   // The next pulse would.
	Unwatched                // Nothing would, until its next probe.
)

// AllowPulses says whether the end may be asked so often.
func (w *Watch) AllowPulses(allowed bool) {
	switch w.pulse.allowed = allowed; {
	case !w.Answered() || !w.GoneBy.IsZero() || w.Touch() != InTouch:
	case !w.audio.silent():
		w.Silence = NotSilent
	case allowed && w.pulse.replies && !w.probes.insisting && !w.probes.deciding:
		w.Silence = Pulsed
	default:
		w.Silence = Unwatched
	}
}

// pulses reports whether the next probe is a pulse.
func (w *Watch) pulses(sparing bool) bool {
	p := &w.pulse
	return p.allowed && (p.seq == 0 || p.replies) && w.audio.silent() && !sparing && !w.Rerouted && w.Touch() == InTouch
}

// silent reports whether the end holds or is muted. A pause in speech is too common to count.
func (a *audio) silent() bool {
	return !a.expected && !a.flowing() || a.quiet() && a.reportedAt().Sub(a.latest.last) > media.ReportEvery
}
