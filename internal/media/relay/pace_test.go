package relay

import (
	"testing"
	"time"
)

func TestPace(t *testing.T) {
	const us = time.Microsecond
	tests := map[string]struct {
		cpu, wall, late time.Duration // Of each pass.
		period          time.Duration
		load            load
	}{
		"quiet":            {100 * us, 100 * us, 60 * us, 1400 * us, light},
		"busy":             {600 * us, 600 * us, 60 * us, tick, fair},
		"nearly full":      {900 * us, 900 * us, 60 * us, tick, heavy},
		"woken late":       {2000 * us, 2000 * us, 1500 * us, tick + maxStretch, fair},
		"preempted":        {1500 * us, 3000 * us, 0, tick + maxStretch, fair},
		"starved, no rest": {2000 * us, 6000 * us, 0, tick + maxStretch, heavy},
		"hardly runs":      {1000 * us, 6000 * us, 0, tick + maxStretch, sidelined},
	}
	for name, test := range tests {
		var now, cpu, period time.Duration
		p, verdict := newPace(0, 0), fair
		for now < 3*time.Second {
			now, cpu = now+test.wall, cpu+test.cpu
			rest := p.passed(now-test.wall, now)
			if p.windowEnded(now) {
				if l := p.review(now, cpu); l != fair && now > time.Second {
					verdict = l
				}
			}
			p.woke(test.late)
			now, period = now+max(rest, 0)+test.late, test.wall+rest
		}
		if period != test.period || verdict != test.load {
			t.Errorf("%s: a pass each %s under load %d, want %s and %d", name, period, verdict, test.period, test.load)
		}
	}
}
