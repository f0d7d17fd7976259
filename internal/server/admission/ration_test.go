package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/loop/looptest"
)

func TestManyServersAdmitWhatTheirLedgerTakes(t *testing.T) { overfill(t, true, 2*time.Second) }

// The queue may be at a busy trunk's server, or at a leader that is too old to tell of it.
func TestManyServersAdmitWhatTheyCanSetUpThoughNobodyTellsThem(t *testing.T) {
	overfill(t, false, 2500*time.Millisecond)
}

func overfill(t *testing.T, told bool, longest time.Duration) {
	t.Helper()
	const capacity, latency = 250, 600 * time.Millisecond
	for _, servers := range []int{4, 24, 100} {
		clock, random := looptest.New(), rand.New(rand.NewPCG(1, 2))
		ledger, calls := &server{loop: clock}, 0
		queues := make([]*Queue, servers)
		for i := range queues {
			queues[i] = New()
			loop.Every(clock, TickEvery, func() {
				if queues[i].SetLedger(servers, 0); told {
					queues[i].SetLedger(servers, max(ledger.freeAt.Sub(clock.Now()), 0))
				}
				queues[i].Tick(clock.Now())
			})
		}
		offer := func(rate int, lasting time.Duration) *tally {
			all := &tally{}
			for range int(lasting.Seconds()) * rate {
				calls++
				q, id, at := queues[random.IntN(servers)], ident.CallID(fmt.Sprint(calls)), clock.Now()
				q.Offer(Call{
					ID: id, Tenant: fmt.Sprint(random.IntN(60)), At: at,
					Refuse: func() { all.refusals = append(all.refusals, clock.Now().Sub(at)) },
					Admit: func() {
						ledger.stall(time.Second / capacity)
						clock.After(ledger.freeAt.Sub(clock.Now())+latency, func() {
							all.setups = append(all.setups, clock.Now().Sub(at))
							q.Responded(id, false, clock.Now())
						})
					},
				}, at)
				clock.Advance(time.Second / time.Duration(rate))
			}
			return all
		}
		offer(2*capacity, 20*time.Second)
		over := offer(2*capacity, 30*time.Second)
		offer(capacity/2, 10*time.Second)
		after := offer(capacity/2, 10*time.Second)
		if slices.Sort(over.setups); len(over.refusals) == 0 {
			t.Fatalf("%d servers refused nothing", servers)
		}
		if typical := over.setups[len(over.setups)/2]; typical > longest || len(over.setups) < 27*capacity || p99(over.refusals) > time.Second {
			t.Errorf("%d servers set up %d calls a second, typically in %v, and refused the rest in %v", servers, len(over.setups)/30, typical, p99(over.refusals))
		}
		if len(after.refusals) > 0 {
			t.Errorf("%d servers refused %d calls afterwards", servers, len(after.refusals))
		}
	}
}

func TestTheOnlyBusyServerIsNotRationedForSlowDisks(t *testing.T) {
	for _, latency := range []time.Duration{1300 * time.Millisecond, 2 * time.Second, 2800 * time.Millisecond} {
		s := newServer(1000, latency)
		s.SetLedger(60, 0)
		calls := s.offer("tenant", 18, time.Minute)
		if s.loop.Advance(time.Minute); len(calls.refusals) > 0 {
			t.Errorf("with saves of %v it refused %d calls", latency, len(calls.refusals))
		}
	}
}
