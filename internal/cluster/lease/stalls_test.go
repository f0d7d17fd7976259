package lease

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

var stallSeeds = flag.Int("stalls", 5, "how many seeds TestForgettingAnEvenStallCostsNoTakeoverInTheNext tries")

func newStallingBench(t *testing.T) *bench {
	b := newBench(t, 8, 5, Default)
	b.run(step)
	return b
}

// stallAll stops and wakes the machines in any order, each within the given time of the stall's two ends.
func (b *bench) stallAll(r *rand.Rand, stall, onset, waking time.Duration) {
	turn := func(frozen bool, within time.Duration) {
		for _, i := range r.Perm(len(b.machines)) {
			b.freeze(frozen, i)
			b.run(within / time.Duration(len(b.machines)))
		}
	}
	turn(true, onset)
	b.run(stall - onset - waking)
	turn(false, waking)
}

func TestMachinesThatStallTogetherAndWakeOneByOneAreNotFenced(t *testing.T) {
	for seed := range uint64(10) {
		r, b := rand.New(rand.NewPCG(seed, 0)), newStallingBench(t)
		// Nothing can foresee the first stall, so only later ones begin one by one.
		for onset := time.Duration(0); onset < time.Second; onset += 300 * time.Millisecond {
			stall := 2*time.Second + time.Duration(r.Int64N(int64(3*time.Second)))
			b.stallAll(r, stall, onset, stall/2)
			b.run(time.Duration(r.Int64N(int64(2 * time.Second))))
		}
		if b.expectServing(); b.machines[0].holder.Slack() != Max {
			t.Errorf("a slack of %v", b.machines[0].holder.Slack())
		}
	}
}

func TestAServerThatDiesAmidCommonStallsIsStillReplaced(t *testing.T) {
	r, b := rand.New(rand.NewPCG(1, 0)), newStallingBench(t)
	b.stallAll(r, time.Minute, 0, 0)
	b.run(time.Second)
	b.freeze(true, 7)
	for range 6 { // The wait does not begin anew with each stall.
		b.run(Max / 6)
		b.freeze(true, 0, 1, 2, 3, 4, 5, 6)
		b.run(2 * stallStep)
		b.freeze(false, 0, 1, 2, 3, 4, 5, 6)
	}
	b.expectQuiet(Longest(Default)+2*overhead, 0, 7)

	b.run(stallsLast)
	b.freeze(true, 6)
	b.expectQuiet(Cautious+overhead, 0, 6)
}

func TestTheStallsOfAFewPutOffNoReport(t *testing.T) {
	b := newStallingBench(t)
	b.storeHangs = true
	b.freeze(true, 5, 6)
	b.run(2 * time.Second)
	b.freeze(false, 5, 6)
	b.machines[5].holder.Starved(b.now, time.Second)
	b.machines[6].holder.Starved(b.now, time.Second)
	b.run(time.Second)
	b.storeHangs = false
	if slack := b.machines[5].holder.Slack(); slack != 0 {
		t.Errorf("a slack of %v", slack)
	}
	b.freeze(true, 7)
	b.expectQuiet(Default+overhead, 0, 7)
}

func TestCommonStarvationPutsOffARequestButNotTheReportOfALostMachine(t *testing.T) {
	const starved = 3 * stallStep
	b := newStallingBench(t)
	for _, m := range b.machines[:3] {
		m.holder.Starved(b.now, starved)
	}
	b.run(Default)
	b.freeze(true, 7)
	b.expectQuiet(Default+overhead, 0, 7)
	ask := func(d time.Duration) {
		for end := b.now.Add(d); b.now < end; b.run(stallStep) {
			b.machines[6].holder.AskReplacement(b.now)
		}
	}
	if ask(starvesFactor*starved - stallStep); !b.view.Live(7) || b.machines[6].holder.Slack() != starvesFactor*starved {
		t.Fatalf("live %t, with a slack of %v", b.view.Live(7), b.machines[6].holder.Slack())
	}
	if ask(2 * stallStep); b.view.Live(7) {
		t.Error("a server that goes on asking is not replaced")
	}
	if b.run(stallsLast); b.machines[0].holder.Slack() != 0 {
		t.Error("the slack outlasts the starvation")
	}
}

func TestALargeClusterRenewsLessOftenWhileStarvationIsCommon(t *testing.T) {
	const servers = 40
	b := newBench(t, servers, 3, Default)
	holder := b.machines[servers-1].holder
	calm := holder.Interval()
	for _, m := range b.machines[:servers/2] {
		m.holder.Starved(b.now, stallStep)
	}
	b.run(time.Second)
	if b.expectServing(); holder.Interval() != 2*calm {
		t.Errorf("it renews every %v, and did every %v", holder.Interval(), calm)
	}
}

func newBenchAt(t *testing.T, at level.Level) *bench {
	b := newStallingBench(t)
	b.change(func(v *cluster.View) { v.Level = at })
	b.run(step)
	return b
}

func (b *bench) expectLeases(when string, short bool) {
	b.t.Helper()
	for _, m := range b.machines {
		if lease := m.holder.Lease(b.now); (lease == Default) != short || !b.view.Live(m.holder.self) {
			b.t.Fatalf("%s: %s has a lease of %v, and is live: %t", when, m.name(), lease, b.view.Live(m.holder.self))
		}
	}
}

func TestOneSharedStallIsForgottenInHalfAMinuteAndASecondIsNot(t *testing.T) {
	for seed := range uint64(8) {
		r, b := rand.New(rand.NewPCG(seed, 0)), newBenchAt(t, level.Highest)
		b.run(time.Duration(seed) * step) // At each point between two renewals.
		stall := time.Duration(40+10*seed) * step
		b.stallAll(r, stall, 0, 8*step)
		b.run(sharedFor + time.Second)
		b.expectLeases("after one stall", true)
		b.stallAll(r, stall, 0, 8*step)
		b.run(sharedFor + time.Second)
		b.expectLeases("after two", false)
	}
}

func TestADeathAfterASharedStallIsReportedAsSoonAsAny(t *testing.T) {
	b := newBenchAt(t, level.Highest)
	b.stallAll(rand.New(rand.NewPCG(1, 0)), 90*step, 0, 0)
	b.run(sharedFor + time.Second)
	b.freeze(true, 7)
	b.expectQuiet(Default+overhead, 0, 7)
}

// Here a short lease would cost a takeover, or a lapse of a server that could have relayed.
func TestAStallThatServerAndGrantorsDidNotShareIsRemembered(t *testing.T) {
	for name, stalled := range map[string][]int{"the server": {7}, "a minority with it": {0, 1, 7}, "the grantors": {0, 1, 2, 3, 4}} {
		b := newBenchAt(t, level.Highest)
		b.storeHangs = true
		b.freeze(true, stalled...)
		b.run(60 * step)
		b.freeze(false, stalled...)
		if b.run(sharedFor + time.Second); b.machines[7].holder.Lease(b.now) != Cautious {
			t.Errorf("%s: a lease of %v", name, b.machines[7].holder.Lease(b.now))
		}
	}
}

// Level 3 remembers every stall, and so is the measure. These stalls begin within half a lease on all machines.
// journal/forgetting-a-stall.md has the cost where the second one does not.
func TestForgettingAnEvenStallCostsNoTakeoverInTheNext(t *testing.T) {
	var fenced [2]int
	for seed := range uint64(*stallSeeds) {
		for i, at := range []level.Level{level.Three, level.Four} {
			r, b := rand.New(rand.NewPCG(seed, 0)), newBenchAt(t, at)
			for range 2 {
				stall := time.Duration(40+r.IntN(200)) * step
				b.stallAll(r, stall, time.Duration(r.IntN(16))*step, time.Duration(r.Int64N(int64(stall/2))))
				b.run(stretchFor + time.Second)
			}
			for _, server := range b.view.Servers {
				if server.Fenced {
					fenced[i]++
				}
			}
		}
	}
	if t.Logf("%d false takeovers with every stall remembered, and %d with one forgotten", fenced[0], fenced[1]); fenced[1] > fenced[0] {
		t.Fail()
	}
}

// Had it begun a little less evenly, the first machine to stop would have been replaced.
func TestASharedStallThatMadeAServerSuspectIsRemembered(t *testing.T) {
	b := newBenchAt(t, level.Highest)
	b.freeze(true, 7)
	b.run(Default * 2 / 3)
	b.stallAll(rand.New(rand.NewPCG(1, 0)), 60*step, 0, 0)
	b.run(sharedFor + time.Second)
	b.expectLeases("after it", false)
}

func TestAnUnevenStallSoonAfterASharedOneReplacesNobody(t *testing.T) {
	r, b := rand.New(rand.NewPCG(1, 0)), newBenchAt(t, level.Highest)
	b.stallAll(r, 70*step, 0, 0)
	b.run(sharedFor/2 - time.Second)
	b.freeze(true, 7)
	b.run(80 * step)
	b.stallAll(r, 40*step, 0, 0)
	b.run(time.Second)
	b.expectLeases("after it", false)
}

func TestLeasesAreShortAgainOnceTheSlackHasGone(t *testing.T) {
	b := newBenchAt(t, level.Highest)
	for _, m := range b.machines {
		m.holder.Starved(b.now, 2*time.Second)
	}
	b.run(time.Second)
	b.expectLeases("with the slack", false)
	b.run(45 * time.Second)
	for _, m := range b.machines {
		if lease := m.holder.Lease(b.now); lease > 2*Default {
			t.Errorf("%s has a lease of %v", m.name(), lease)
		}
	}
}
