package lease

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
)

// overhead is what a takeover may take beyond the lease: five packets or writes in a row.
const overhead = 6 * step

// usualLeases are those of a server with real-time priority, and of one without.
var usualLeases = []time.Duration{Default, Cautious}

func TestDeadServerIsQuietOneLeaseLater(t *testing.T) {
	for _, lease := range []time.Duration{Min, Default, 60 * time.Millisecond, Cautious, time.Second} {
		b := newBench(t, 4, 3, lease)
		died, early := b.now, lease/2-b.machines[0].holder.Interval()
		b.freeze(true, 0)
		b.expectQuiet(lease+overhead, 3, 0)
		if warned := b.machines[1].silent["n0"].Sub(died); warned < early || warned > lease/2+overhead {
			t.Errorf("lease %v: warned of the silence after %v", lease, warned)
		}
		if suspected := b.machines[3].verdicts[about{Suspected, 1}].Sub(died); suspected < early || suspected > lease/2+overhead {
			t.Errorf("lease %v: suspected after %v", lease, suspected)
		}
		if unheard := b.machines[3].unheard; unheard < lease || unheard > lease+overhead {
			t.Errorf("lease %v: reported as unheard for %v", lease, unheard)
		}
		b.freeze(false, 0)
		b.expectServing(0)
		if b.machines[0].verdicts[about{Fenced, 1}] == 0 || b.machines[0].until > died.Add(lease) {
			t.Errorf("lease %v: the old holder missed its fence, or got a lease", lease)
		}
	}
}

func TestExcusesPutOffAReportAndGrantNothing(t *testing.T) {
	const lease = 50 * time.Millisecond
	stall := func(d time.Duration) *bench {
		b := newBench(t, 4, 3, lease)
		late, began := b.machines[3], b.now
		for b.freeze(true, 3); b.now.Sub(began) < d; {
			b.run(lease / 4)
			late.held(HolderEffects{Send: late.holder.Excuse()})
		}
		for _, m := range b.machines[:3] {
			if g := find(m.grantor.grants, 4); g.until > began.Add(lease+overhead) {
				t.Errorf("a grant runs until %v after the stall began", g.until.Sub(began))
			}
		}
		return b
	}
	b := stall(longestExcuse - lease)
	b.freeze(false, 3)
	b.expectServing()
	if b.machines[0].verdicts[about{Suspected, 4}] != 0 {
		t.Error("an excused server was suspected")
	}
	stall(2*lease).expectQuiet(lease+overhead, 0, 3) // Its machine is lost meanwhile.
	stall(longestExcuse).expectQuiet(overhead, 0, 3)
}

func TestPatiencePutsOffAReportAndGrantsNothing(t *testing.T) {
	const patience = 600 * time.Millisecond
	b := newBench(t, 4, 3, Default)
	b.machines[3].holder.Patience = patience
	b.run(Default)
	began := b.now
	b.freeze(true, 3)
	if b.run(500 * time.Millisecond); b.machines[3].until > began.Add(Default) {
		t.Errorf("its lease ran for %v", b.machines[3].until.Sub(began))
	}
	b.freeze(false, 3)
	b.expectServing()
	b.freeze(true, 3)
	b.expectQuiet(max(patience, Longest(Default))+overhead, 0, 3)
}

func TestLastSurvivorFencesAllTheOthers(t *testing.T) {
	for _, lease := range usualLeases {
		b := newBench(t, 12, 3, lease)
		b.cut = func(from, _ int) bool { return from > 2 && from < 11 }
		for _, m := range b.machines[:3] { // These are members only from now on.
			m.holder = NewHolderCore(m.holder.self, 2, lease)
		}
		b.expectQuiet(lease+overhead, 11, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	}
}

func TestStallOfEveryMachineFencesNobody(t *testing.T) {
	for _, lease := range usualLeases {
		for stall := 10 * step; stall < 3*lease; stall += 10 * step {
			b := newBench(t, 5, 3, lease)
			b.freeze(true, 0, 1, 2, 3, 4)
			b.run(stall)
			for i := range b.machines { // They do not wake at the same instant.
				b.freeze(false, i)
				b.run(10 * step)
			}
			b.expectServing()
		}
	}
}

func TestLossOfTheMajorityIsASuspension(t *testing.T) {
	for _, lease := range usualLeases {
		faults := map[string]func(b *bench, on bool){
			"frozen members": func(b *bench, on bool) { b.freeze(on, 0, 1) },
			"all cut apart":  func(b *bench, on bool) { b.cut = func(int, int) bool { return on } },
		}
		for name, fault := range faults {
			b := newBench(t, 5, 3, lease)
			fault(b, true)
			b.run(lease)
			last := b.machines[4]
			if last.until > b.now || last.verdicts[about{Suspended, 5}] == 0 {
				t.Fatalf("%s: not suspended within the lease", name)
			}
			b.run(time.Second)
			fault(b, false)
			b.expectServing()
			if last.verdicts[about{Resumed, 5}] == 0 {
				t.Fatalf("%s: not resumed", name)
			}
		}
	}
}

func TestDeafServerIsReplaced(t *testing.T) {
	for _, lease := range usualLeases {
		b := newBench(t, 4, 3, lease)
		b.cut = func(_, to int) bool { return to == 3 }
		b.expectQuiet(lease*3/2+2*overhead, 0, 3)
		b.expectServing(3)
	}
}

func TestServerThatReachesOneOfTwoLiveGrantorsIsReplaced(t *testing.T) {
	for _, lease := range usualLeases {
		b := newBench(t, 4, 3, lease)
		b.freeze(true, 0)
		b.cut = func(from, to int) bool { return from == 3 && to == 2 }
		b.expectQuiet(3*lease, 1, 0, 3)
		b.expectServing(0, 3)
	}
}

func TestRestartedGrantorAllowsForAStretchedLease(t *testing.T) {
	b := newBench(t, 4, 3, Cautious)
	slow := b.machines[3]
	b.freeze(true, 3)
	b.run(Cautious * 3 / 4)
	b.freeze(false, 3)
	b.run(Cautious)
	if left := slow.until.Sub(b.now); left < Cautious*5/4 {
		t.Fatalf("after a slow renewal %v of the lease is left", left)
	}
	b.freeze(true, 3)
	for _, m := range b.machines[:3] {
		m.grantor = NewGrantorCore(m.name(), 2, b.now)
	}
	b.fences = append(b.fences, 4)
	b.expectQuiet(Longest(Cautious)+overhead, 0, 3)
	b.expectServing(3)
}

func TestStretchedLeaseReturnsToItsBase(t *testing.T) {
	b := newBench(t, 3, 3, Cautious)
	b.freeze(true, 0)
	b.run(Cautious * 3 / 4)
	b.freeze(false, 0)
	b.run(rememberFor)
	b.freeze(true, 0)
	b.expectQuiet(Cautious+overhead, 1, 0)
}

func TestFreshIncarnationHasTimeForItsFirstRenewal(t *testing.T) {
	b := newBench(t, 3, 3, Cautious)
	b.change(func(v *cluster.View) { v.Last, v.Servers[4] = 4, cluster.Server{Incarnation: 4} })
	if b.run(firstStart - step); !b.view.Live(4) {
		t.Fatal("fenced early")
	}
	b.expectQuiet(2*overhead, 0, 3)
}

func TestOneAskerIsReplacedButNotAll(t *testing.T) {
	b := newBench(t, 4, 3, Cautious)
	for round := range 10 {
		for i, m := range b.machines {
			if round < 6+i { // They recover one after another.
				m.holder.AskReplacement(b.now)
			}
		}
		b.run(AskFor / 2)
	}
	b.expectServing()
	b.run(aloneFor + AskFor)
	b.machines[3].holder.AskReplacement(b.now)
	b.expectQuiet(2*Cautious, 0, 3)
}

func TestSeveralAskersAreNotReplacedByThoseThatDoNotAsk(t *testing.T) {
	b := newBench(t, 5, 3, Cautious)
	b.machines[3].holder.AskReplacement(b.now)
	b.machines[4].holder.AskReplacement(b.now)
	b.run(5 * AskFor)
	b.expectServing()
	b.machines[2].holder.AskReplacement(b.now)
	b.run(5 * AskFor)
	b.expectServing()
}

func TestSurrenderSparesTheWait(t *testing.T) {
	for _, lease := range usualLeases {
		b := newBench(t, 4, 3, lease)
		leaver := b.machines[3]
		leaver.until = 0
		leaver.held(HolderEffects{Send: leaver.holder.Surrender()})
		b.freeze(true, 3)
		b.expectQuiet(overhead, 0, 3)
	}
}

func TestNewListCountsAsInstalledOnlyWhenOldGrantsAreOver(t *testing.T) {
	for _, lease := range usualLeases {
		b := newBench(t, 4, 4, lease)
		b.change(func(v *cluster.View) { v.Members = cluster.Members{Version: 2, List: v.Members.List[:3]} })
		if b.run(lease * 3 / 4); b.machines[0].installed != 1 {
			t.Fatalf("installed version %d too soon", b.machines[0].installed)
		}
		if b.run(lease / 2); b.machines[0].installed != 2 {
			t.Fatalf("installed version is still %d", b.machines[0].installed)
		}
		if b.machines[3].verdicts[about{Suspended, 4}] != 0 {
			t.Fatal("the change cost a lease")
		}
	}
}

func TestGrantorRefuses(t *testing.T) {
	b := newBench(t, 3, 3, Cautious)
	grantor := b.machines[0].grantor
	granted := func(edit func(*Renewal)) bool {
		b.now++
		r := Renewal{Incarnation: 2, GrantorRun: 1, Sent: b.now, Version: 1, Base: Cautious, Lease: Cautious}
		edit(&r)
		answers := grantor.Receive(b.now, Received{Renewal: r}).Send
		return len(answers) > 0 && answers[len(answers)-1].Message.Granted > 0
	}
	for name, edit := range map[string]func(*Renewal){
		"a replay":               func(r *Renewal) { r.Sent -= clock.Boot(Cautious) },
		"another run's renewal":  func(r *Renewal) { r.GrantorRun = 2 },
		"another member list":    func(r *Renewal) { r.Version = 2 },
		"an unknown incarnation": func(r *Renewal) { r.Incarnation = 9 },
	} {
		if granted(edit) {
			t.Errorf("granted %s", name)
		}
	}
	if !granted(func(*Renewal) {}) {
		t.Error("refused a sound renewal")
	}
	grantor = NewGrantorCore("n0", 1, b.now)
	if granted(func(*Renewal) {}) {
		t.Error("granted before catching up")
	}
}

func TestLeaseFollowsTheDelaysDownAndUp(t *testing.T) {
	b := newBench(t, 4, 3, Default)
	m := b.machines[3]
	expect := func(when string, least, most time.Duration) {
		t.Helper()
		if lease := m.holder.Lease(b.now); lease < least || lease > most {
			t.Errorf("%s: a lease of %v, want %v to %v", when, lease, least, most)
		}
	}
	expect("on a quiet network", Default, Default)
	b.freeze(true, 3)
	b.run(15 * step)
	b.freeze(false, 3)
	b.run(Default)
	expect("after a stall", 36*step, 100*step)
	b.run(rememberFor)
	expect("long after it", Default, Default)
	if m.verdicts[about{Suspended, 4}] != 0 {
		t.Error("the stall cost the lease")
	}
}

func TestAHolderThatFollowsAnotherAsksForMore(t *testing.T) {
	b := newBench(t, 3, 3, Default)
	holder := b.machines[0].holder
	holder.Follow(b.now, Default)
	if b.run(time.Minute); holder.Lease(b.now) < 2*Default || holder.Lease(b.now) > 3*Default {
		t.Errorf("a lease of %v", holder.Lease(b.now))
	}
}

func TestDefaultLeaseFindsItsLengthAcrossSites(t *testing.T) {
	for _, oneWay := range []time.Duration{5 * step, 15 * step, 40 * step, 100 * step} {
		b := newDistantBench(t, 4, 3, Default, oneWay)
		b.expectServing()
		for _, m := range b.machines {
			m.verdicts = map[about]clock.Boot{}
		}
		b.run(3 * stretchFor)
		for _, m := range b.machines {
			if len(m.verdicts) > 0 {
				t.Errorf("%v each way: %s had the verdicts %v", oneWay, m.name(), m.verdicts)
			}
		}
		lease := b.machines[3].holder.Lease(b.now)
		b.freeze(true, 3)
		b.expectQuiet(lease+3*oneWay+overhead, 0, 3)
	}
}

func TestLostPacketsCostNoLease(t *testing.T) {
	for _, loss := range []float64{0.01, 0.05} {
		b, random := newBench(t, 5, 3, Default), rand.New(rand.NewPCG(1, 2))
		b.cut = func(int, int) bool { return random.Float64() < loss }
		b.run(5 * time.Minute)
		b.expectServing()
		for _, m := range b.machines {
			if m.verdicts[about{Suspended, m.holder.self}] != 0 {
				t.Errorf("%v lost: the lease of %s lapsed", loss, m.name())
			}
		}
	}
}

func TestAGrantorSaysWhenALengthChanges(t *testing.T) {
	b := newBench(t, 3, 3, Default)
	if got, want := b.machines[0].lengths["n1"], []time.Duration{Cautious, Default}; !slices.Equal(got, want) {
		t.Errorf("lengths %v, want %v", got, want)
	}
}

func TestANodeThatAsksAgainIsNotTakenForASecondAsker(t *testing.T) {
	b := newBench(t, 5, 3, Cautious)
	b.machines[3].holder.AskReplacement(b.now)
	b.expectQuiet(2*Cautious, 0, 3)
	b.change(func(v *cluster.View) { // The last machine stands for its next incarnation.
		next := v.Servers[5]
		next.Name = v.Servers[4].Name
		v.Servers[5] = next
	})
	b.machines[4].holder.AskReplacement(b.now)
	b.expectQuiet(2*Cautious, 0, 4)
}

func TestAServerThatLearnsLateOfNewMembersIsWaitedFor(t *testing.T) {
	for late, replaced := range map[time.Duration]bool{longestExcuse / 2: false, 2 * longestExcuse: true} {
		b := newBench(t, 4, 3, Default)
		b.change(func(v *cluster.View) { v.Members.Version++ })
		b.machines[3].inbox = b.machines[3].inbox[:len(b.machines[3].inbox)-1]
		if b.run(late); b.view.Live(4) == replaced {
			t.Errorf("%v late: replaced %v", late, !replaced)
		}
	}
}
