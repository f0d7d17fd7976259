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

// AllowPulses says whether the end may be asked so often.
func (w *Watch) AllowPulses(allowed bool) { w.pulse.allowed = allowed }

// pulses reports whether the next probe is a pulse. A pause in speech is too common to draw one.
func (w *Watch) pulses(sparing bool) bool {
	a, p := &w.audio, &w.pulse
	silent := !a.expected && !a.flowing() || a.quiet() && a.reportedAt().Sub(a.latest.last) > media.ReportEvery
	return p.allowed && (p.seq == 0 || p.replies) && silent && !sparing && !w.Rerouted && w.Touch() == InTouch
}
