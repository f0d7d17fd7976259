package link

import (
	"slices"
	"testing"
	"time"
)

const manyLinks, manyCalm = 99, 300 * time.Millisecond

func manyMeters() (meters []*Meter) {
	for range manyLinks {
		meters = append(meters, new(Meter))
	}
	return meters
}

func TestLossOnEveryLinkOfALargeClusterBringsNoStormOfProbes(t *testing.T) {
	const seconds = 10
	meters, passes, sent := manyMeters(), losing(0.3, 1), 0
	for now := time.Duration(0); now < seconds*time.Second; now += BriskProbes {
		for i, number := range Round(meters, now, manyCalm) {
			if sent++; passes(now) {
				meters[i].Answered(number, now)
			}
		}
	}
	if sent > 1200*seconds {
		t.Errorf("%d probes a second", sent/seconds)
	}
}

func TestEveryCutLinkOfALargeClusterIsFoundAndTheLastMends(t *testing.T) {
	meters, now := manyMeters(), time.Duration(0)
	good := func(m *Meter) bool { _, bad := m.Judge(now); return !bad }
	run := func(length time.Duration, cut int) {
		for end := now + length; now < end; now += BriskProbes {
			for i, number := range Round(meters, now, manyCalm) {
				if i >= cut {
					meters[i].Answered(number, now)
				}
			}
			for _, m := range meters {
				m.Judge(now)
			}
		}
	}
	run(5*time.Second, 0)
	if run(600*time.Millisecond, 50); slices.ContainsFunc(meters[:50], func(m *Meter) bool { return !m.Silent(now) }) {
		t.Error("a cut link is not silent")
	}
	if run(8*time.Second, 50); slices.ContainsFunc(meters[:50], good) {
		t.Error("a cut link is not bad")
	}
	if run(time.Second, 49); !good(meters[49]) {
		t.Error("a mended link is still bad")
	}
}
