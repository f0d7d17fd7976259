package relay

import "time"

const (
	// Packets gather between passes, since waking once for many costs far less than waking for each. From one
	// pass to the next is at least a tick, and longer while the pass is short enough to fit delayBudget.
	tick        = time.Millisecond
	delayBudget = 1500 * time.Microsecond
	// A thread that is kept from a core for starvedAbove of a window is late anyway. It then waits up to
	// maxStretch longer, which leaves the machine fewer wake-ups and fuller bundles to deal with.
	starvedAbove = 0.1
	maxStretch   = 3 * time.Millisecond

	window = 20 * time.Millisecond
	// The shares of a core above which a thread needs help, and below which it could do twice its work.
	heavyAbove, lightBelow = 0.7, 0.33
	// A starved thread gets help only when it has next to no rest, since more threads starve the machine further.
	swampedAbove = 0.95
	calmTime     = 500 * time.Millisecond
)

type load uint8

const (
	fair load = iota
	heavy
	light
	// sidelined is a thread that has no rest although it gets little of a core, for which no ordinary thread would do better.
	sidelined
)

// pace decides how long one thread rests, and judges its load window by window.
type pace struct {
	start, cpu time.Duration // The clock and the thread's CPU time at the window's start.
	busy, late time.Duration // In passes, and overslept.
	calmSince  time.Duration
	strained   bool // The last window was heavy. One alone may be a hiccup, if it left any rest.
	stretch    time.Duration
}

func newPace(now, cpu time.Duration) pace { return pace{start: now, cpu: cpu, calmSince: now} }

// passed notes a pass, and returns the rest that is due.
func (p *pace) passed(began, now time.Duration) time.Duration {
	took := now - began
	p.busy += took
	return max(tick, delayBudget-took) + p.stretch - took
}

// woke notes how much too late a rest ended. Some of that is only the timer's slack.
func (p *pace) woke(late time.Duration) { p.late += max(0, late-tick/4) }

func (p *pace) windowEnded(now time.Duration) bool { return now-p.start >= window }

func (p *pace) review(now, cpu time.Duration) load {
	share := func(d time.Duration) float64 { return float64(d) / float64(now-p.start) }
	used, busy, kept := share(cpu-p.cpu), share(p.busy), share(p.late+max(0, p.busy-(cpu-p.cpu)))
	p.start, p.cpu, p.busy, p.late = now, cpu, 0, 0
	if kept > starvedAbove {
		p.stretch = min(p.stretch+tick/2, maxStretch)
	} else {
		p.stretch = max(p.stretch-tick/8, 0)
	}
	strained := p.strained
	p.strained = busy > swampedAbove || used > heavyAbove && p.stretch < tick
	switch {
	case used >= lightBelow || p.strained:
		p.calmSince = now
		if used < lightBelow {
			return sidelined
		}
		if busy > swampedAbove || strained && p.strained {
			return heavy
		}
	case now-p.calmSince > calmTime:
		p.calmSince = now
		return light
	}
	return fair
}
