package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

const stalled = 9 // In the second site.

// afterAStall has members and servers 0 to 5 in one site, and 6 to 9 in another. The last has just stood still for 250 ms.
func afterAStall(t *testing.T, at level.Level) *bench {
	b := newDistantBench(t, 10, 3, Default, 25*step)
	b.change(func(v *cluster.View) {
		v.Level = at
		for inc, server := range v.Servers {
			if inc > 6 {
				server.Place.Site = "west"
			}
			v.Servers[inc] = server
		}
	})
	b.storeHangs = true
	b.stall(250*step, stalled)
	b.run(time.Second)
	b.storeHangs = false
	return b
}

func (b *bench) stall(d time.Duration, machines ...int) {
	b.freeze(true, machines...)
	b.run(d)
	b.freeze(false, machines...)
}

func TestALostSiteWaitsLittleForAServerThatHasStalledOnce(t *testing.T) {
	b := afterAStall(t, level.Highest)
	b.freeze(true, 6, 7, 8, stalled)
	b.expectQuiet(370*step, 3, 6, 7, 8, stalled)
}

func TestAServerThatStallsAgainIsWaitedForUnlessMostOfItsSiteHasGone(t *testing.T) {
	b := afterAStall(t, level.Highest)
	b.freeze(true, 6)
	b.stall(550*step, stalled)
	if b.expectServing(6); b.machines[stalled].holder.Lease(b.now) != Longest(Default) {
		t.Errorf("after two stalls its lease is %v", b.machines[stalled].holder.Lease(b.now))
	}
}

// Level 4 has no leeway, and so is the measure.
func TestLeewayCostsNoTakeoverOfALoneServer(t *testing.T) {
	var fenced, lapses [2]int
	for seed := range uint64(2 * *stallSeeds) {
		for i, at := range []level.Level{level.Four, level.Five} {
			r, b := rand.New(rand.NewPCG(seed, 0)), afterAStall(t, at)
			m, trouble := b.machines[stalled], time.Duration(100+r.IntN(700))*step
			m.lapses = 0
			switch seed % 4 {
			case 0:
				b.stall(trouble, stalled)
			case 1:
				b.cut = func(from, _ int) bool { return from == stalled }
			case 2:
				b.cut = func(_, to int) bool { return to == stalled }
			default:
				b.stall(trouble, 0, 1, 2)
			}
			b.run(trouble)
			b.cut = func(int, int) bool { return false }
			if b.run(time.Second); !b.view.Live(m.holder.self) {
				fenced[i]++
			}
			lapses[i] += m.lapses
		}
	}
	if t.Logf("without leeway and with it: %v false takeovers, %v lapses", fenced, lapses); fenced[1] > fenced[0] {
		t.Fail()
	}
}

// Two of the three grantors are a bare majority, as the three of five are that a lost site leaves.
func TestAGrantorsHiccupsDoNotBeginALongLeaseAnew(t *testing.T) {
	b := afterAStall(t, level.Highest)
	b.stall(400*step, stalled)
	b.run(time.Second)
	b.freeze(true, 2, stalled)
	b.storeHangs = true // Nobody else is in question.
	clear(b.machines[3].verdicts)
	for began := b.now; b.machines[3].verdicts[about{Reported, stalled + 1}] == 0; b.run(Cautious + 60*step) {
		if b.stall(60*step, 1); b.now.Sub(began) > 2*Longest(Default) {
			t.Fatal("it has not been reported")
		}
	}
}
