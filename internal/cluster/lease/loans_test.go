package lease

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// The machines of newLendingBench, after its three members.
const lender, nearStandby, farStandby = 3, 4, 5

var lentIP = netip.MustParseAddr("192.0.2.1")

func standbyAt(machine int) cluster.Standby {
	return cluster.Standby{IP: lentIP, Epoch: 1, Server: ident.Incarnation(machine + 1), Copy: cluster.CopyID(machine)}
}

func newLendingBench(t *testing.T, delay time.Duration) *bench {
	b := newDistantBench(t, 6, 3, Default, delay)
	b.storeHangs = true
	b.record(nearStandby, farStandby)
	b.run(time.Second)
	return b
}

func (b *bench) record(standbys ...int) {
	b.change(func(v *cluster.View) {
		record := cluster.Standbys{Of: lender + 1, Rev: v.Rev}
		for _, machine := range standbys {
			record.List = append(record.List, standbyAt(machine))
		}
		v.Standbys[record.Of] = record
	})
}

func (b *bench) fenceLender(heirs ...cluster.Heir) {
	b.change(func(v *cluster.View) {
		server := v.Servers[lender+1]
		server.Fenced, server.Heirs = true, heirs
		v.Servers[lender+1] = server
	})
}

// checkLoans fails if a standby may be at the address beside its holder, the other standby or another heir.
func (m *machine) checkLoans() {
	for _, standby := range m.machines {
		if standby.lentUntil <= m.now {
			continue
		}
		named := slices.Contains(m.view.Servers[lender+1].Heirs, standbyAt(standby.index).Heir())
		if m.machines[lender].until > m.now || m != standby && m.lentUntil > m.now || m.verdicts[about{Quiet, lender + 1}] != 0 && !named {
			m.t.Fatalf("%s is not alone at the address", standby.name())
		}
	}
}

// expectLoan runs for a time, all through which the machine must have the loan.
func (b *bench) expectLoan(machine int, d time.Duration) {
	b.t.Helper()
	for end := b.now.Add(d); b.now < end; b.run(step) {
		if b.machines[machine].lentUntil <= b.now {
			b.t.Fatalf("machine %d has no loan, %v before the end", machine, end.Sub(b.now))
		}
	}
}

func TestAStandbyHasItsLoanWithTheReportAndWithoutTheStore(t *testing.T) {
	for _, delay := range []time.Duration{0, 35 * time.Millisecond, 60 * time.Millisecond} {
		for heir, lost := range map[int][]int{nearStandby: {lender}, farStandby: {lender, nearStandby}} {
			b := newLendingBench(t, delay)
			b.freeze(true, lost...)
			for b.machines[heir].verdicts[about{Reported, lender + 1}] == 0 {
				b.run(step)
			}
			b.expectLoan(heir, time.Second)
			b.freeze(false, lost...) // It gets no lease back, so nothing moves twice.
			b.expectLoan(heir, time.Second)
			b.fenceLender(standbyAt(heir).Heir())
			b.expectQuiet(delay+overhead, heir, lender)
			b.expectLoan(heir, time.Second)
		}
	}
}

func TestAnotherHeirWaitsForTheLoansEnd(t *testing.T) {
	b := newLendingBench(t, 0)
	b.freeze(true, lender)
	b.run(time.Second)
	b.fenceLender(standbyAt(farStandby).Heir())
	b.expectQuiet(LongestLoan+overhead, 0, lender)
}

func TestAServerThatFewGrantorsMissedKeepsItsLease(t *testing.T) {
	b := newLendingBench(t, 0)
	b.cut = func(from, to int) bool { return from == lender && to == 0 }
	b.run(time.Second)
	b.cut = func(int, int) bool { return false }
	b.run(Cautious + overhead)
	b.cut = func(from, to int) bool { return from == lender && to == 1 }
	b.expectServing()
	if m := b.machines[lender]; m.verdicts[about{Suspended, lender + 1}] != 0 || b.machines[nearStandby].lentUntil != 0 {
		t.Error("it lost its lease or its address")
	}
}

// A grantor that has lent under the old record says nothing of the new one until that loan is over.
func TestNewStandbysAreKnownOnlyOnceOlderLoansAreOver(t *testing.T) {
	b := newLendingBench(t, 0)
	b.cut = func(from, to int) bool { return from == lender && to == 0 }
	b.run(time.Second)
	b.cut = func(from, to int) bool { return from == 1 && to == lender }
	delete(b.machines[lender].verdicts, about{StandbysKnown, lender + 1})
	b.record()
	changed := b.now
	b.run(time.Second)
	if took := b.machines[lender].verdicts[about{StandbysKnown, lender + 1}].Sub(changed); took < Cautious-Default || took > Cautious+Default {
		t.Errorf("known after %v", took)
	}
}

func TestLoansExcludeEachOtherThroughCutsFreezesAndRestarts(t *testing.T) {
	for seed := range uint64(6) {
		r, b := rand.New(rand.NewPCG(seed, 0)), newLendingBench(t, 0)
		for run := Run(2); run < 100; run++ {
			cuts := r.Uint64() & r.Uint64()
			b.cut = func(from, to int) bool { return cuts>>(6*from+to)&1 == 1 }
			b.freeze(r.IntN(2) == 0, lender+r.IntN(3))
			for _, m := range b.machines[:lender] {
				if r.IntN(3) == 0 {
					m.grantor = NewGrantorCore(m.name(), run, b.now)
					m.granted(m.grantor.SetView(b.now, b.view))
				}
			}
			if run == 90 {
				b.fenceLender(standbyAt(nearStandby + r.IntN(2)).Heir())
			}
			b.run(time.Duration(r.IntN(900)) * step)
		}
	}
}

func TestServersThatStandInForEachOtherResumeAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{2 * Default, time.Second} {
		b := newLendingBench(t, 0)
		b.change(func(v *cluster.View) {
			v.Standbys[nearStandby+1] = cluster.Standbys{Of: nearStandby + 1, Rev: v.Rev, List: []cluster.Standby{standbyAt(lender)}}
			v.Standbys[lender+1] = cluster.Standbys{Of: lender + 1, Rev: v.Rev, List: []cluster.Standby{standbyAt(nearStandby)}}
		})
		b.cut = func(from, _ int) bool { return from >= lender }
		b.run(outage)
		b.cut = func(int, int) bool { return false }
		if b.run(LongestLoan); b.machines[lender].until <= b.now || b.machines[nearStandby].until <= b.now {
			t.Fatalf("no lease after an outage of %v", outage)
		}
	}
}

// The other servers have no standbys, so they get their leases at once, and the grantors hear them.
func TestAGrantorThatAssumesALoanReportsNobodyForThat(t *testing.T) {
	b := newLendingBench(t, 0)
	b.storeHangs = false
	b.cut = func(_, to int) bool { return to == 2 }
	m := b.machines[1]
	m.grantor = NewGrantorCore(m.name(), 2, b.now)
	m.granted(m.grantor.SetView(b.now, b.view))
	b.expectServing(2)
}
