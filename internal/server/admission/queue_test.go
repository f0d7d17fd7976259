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

// roundTrip is the time from a challenge to the INVITE that answers it.
const roundTrip = 40 * time.Millisecond

// server sets calls up one at a time, at its capacity, and answers each a store's latency later.
type server struct {
	*Queue
	loop     *looptest.Loop
	random   *rand.Rand
	capacity int
	latency  time.Duration
	freeAt   time.Time
	calls    int
}

type tally struct {
	setups, refusals []time.Duration
	challenged       int
}

func newServer(capacity int, latency time.Duration) *server {
	s := &server{Queue: New(), loop: looptest.New(), random: rand.New(rand.NewPCG(1, 2)), capacity: capacity, latency: latency}
	loop.Every(s.loop, TickEvery, func() { s.Tick(s.loop.Now()) })
	return s
}

// offer makes a tenant's phones call at random times.
func (s *server) offer(tenant string, rate float64, lasting time.Duration) *tally {
	t, end := &tally{}, s.loop.Now().Add(lasting)
	var next func()
	next = func() {
		if s.loop.Now().Before(end) {
			s.call(tenant, t)
			s.loop.After(time.Duration(s.random.ExpFloat64()/rate*float64(time.Second)), next)
		}
	}
	s.loop.Post(next)
	return t
}

func (s *server) call(tenant string, t *tally) {
	s.calls++
	id := ident.CallID(fmt.Sprint(s.calls))
	if s.Sheds(id, tenant) {
		t.refusals = append(t.refusals, 0)
		return
	}
	t.challenged++
	s.loop.After(roundTrip, func() {
		at := s.loop.Now()
		s.Offer(Call{
			ID: id, Tenant: tenant, Emergency: tenant == "emergency", At: at,
			Refuse: func() { t.refusals = append(t.refusals, s.loop.Now().Sub(at)) },
			Admit: func() {
				s.stall(time.Second / time.Duration(s.capacity))
				s.loop.After(s.freeAt.Sub(s.loop.Now())+s.latency, func() {
					t.setups = append(t.setups, s.loop.Now().Sub(at))
					s.Responded(id, false, s.loop.Now())
				})
			},
		}, at)
	})
}

func (s *server) stall(d time.Duration) {
	if s.freeAt.Before(s.loop.Now()) {
		s.freeAt = s.loop.Now()
	}
	s.freeAt = s.freeAt.Add(d)
}

func p99(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)*99/100]
}

func TestASurgeCostsOnlyItsOwnTenant(t *testing.T) {
	const lasting = 90 * time.Second
	for _, c := range []struct {
		capacity int
		latency  time.Duration
	}{{400, 5 * time.Millisecond}, {3000, 5 * time.Millisecond}, {1000, 150 * time.Millisecond}} {
		t.Run(fmt.Sprint(c.capacity, "/s after ", c.latency), func(t *testing.T) {
			s, capacity := newServer(c.capacity, c.latency), float64(c.capacity)
			others := []*tally{s.offer("emergency", 2, lasting)}
			for i := range 20 {
				others = append(others, s.offer(fmt.Sprint(i), capacity/50, lasting))
			}
			surge := s.offer("surge", 2.6*capacity, lasting)
			s.loop.Advance(lasting + time.Second)
			served := len(surge.setups)
			for i, other := range others {
				if served += len(other.setups); len(other.refusals) > 0 || p99(other.setups) > 500*time.Millisecond {
					t.Errorf("tenant %d had %d calls refused, and a p99 of %v", i, len(other.refusals), p99(other.setups))
				}
			}
			if rate := float64(served) / lasting.Seconds(); rate < 0.95*capacity {
				t.Errorf("it set up %.0f calls a second", rate)
			}
			if p99(surge.refusals) > 100*time.Millisecond || p99(surge.setups) > 500*time.Millisecond {
				t.Errorf("at p99 the surge was refused in %v and set up in %v", p99(surge.refusals), p99(surge.setups))
			}
			if surge.challenged > len(surge.setups)*3/2 {
				t.Errorf("%d calls were challenged for %d set-ups", surge.challenged, len(surge.setups))
			}

			s.loop.Advance(calmTime)
			after := s.offer("surge", capacity/2, 5*time.Second)
			if s.loop.Advance(6 * time.Second); len(after.refusals) > 0 {
				t.Errorf("%d calls were refused after the surge", len(after.refusals))
			}
		})
	}
}

func TestWhenAllTenantsAskForTooMuchEachRefusalIsQuick(t *testing.T) {
	const lasting, capacity = time.Minute, 800
	s := newServer(capacity, 20*time.Millisecond)
	var tenants []*tally
	for i := range 100 {
		tenants = append(tenants, s.offer(fmt.Sprint(i), 0.6*capacity/float64(i+1), lasting))
	}
	s.loop.Advance(lasting + time.Second)
	var all tally
	for _, tenant := range tenants {
		all.setups, all.refusals = append(all.setups, tenant.setups...), append(all.refusals, tenant.refusals...)
	}
	if rate := float64(len(all.setups)) / lasting.Seconds(); rate < 0.95*capacity || p99(all.refusals) > 60*time.Millisecond {
		t.Errorf("it set up %.0f calls a second, and refused in %v at p99", rate, p99(all.refusals))
	}
}

func TestAStallOrABurstRefusesNothing(t *testing.T) {
	s := newServer(1000, 5*time.Millisecond)
	steady := s.offer("steady", 600, 20*time.Second)
	s.loop.Advance(5 * time.Second)
	s.stall(time.Second)
	s.loop.Advance(5 * time.Second)
	burst := s.offer("burst", 10_000, 50*time.Millisecond)
	if s.loop.Advance(time.Minute); len(steady.refusals)+len(burst.refusals) > 0 {
		t.Errorf("%d and %d calls were refused", len(steady.refusals), len(burst.refusals))
	}
}

// A paging group, a dialler's batch or a carrier's retries after a fault come so.
func TestABurstThatOutlastsSeveralTicksRefusesNothing(t *testing.T) {
	for _, capacity := range []int{250, 400, 700} {
		for _, lasting := range []time.Duration{400 * time.Millisecond, 500 * time.Millisecond, time.Second} {
			s := newServer(capacity, 5*time.Millisecond)
			steady, burst := s.offer("steady", 20, 10*time.Second), s.offer("burst", 500/lasting.Seconds(), lasting)
			if s.loop.Advance(time.Minute); len(steady.refusals)+len(burst.refusals) > 0 {
				t.Errorf("at %d a second, 500 calls in %v had %d refused, and others %d", capacity, lasting, len(burst.refusals), len(steady.refusals))
			}
		}
	}
}

func TestASlightOverloadThatLastsMakesNoLastingQueue(t *testing.T) {
	s := newServer(400, 5*time.Millisecond)
	calls := s.offer("steady", 520, 10*time.Minute)
	if s.loop.Advance(11 * time.Minute); p99(calls.refusals) > 100*time.Millisecond || slices.Max(calls.setups) > longestWait {
		t.Errorf("it refused in %v at p99, and set up in %v at worst", p99(calls.refusals), slices.Max(calls.setups))
	}
}

func TestAStoreThatBecomesSlowCostsCallsOnlyForAMoment(t *testing.T) {
	s := newServer(3000, 5*time.Millisecond)
	calls := s.offer("steady", 1500, time.Minute)
	s.loop.Advance(10 * time.Second)
	s.latency = 200 * time.Millisecond
	s.loop.Advance(20 * time.Second)
	refused := len(calls.refusals)
	if s.loop.Advance(time.Minute); len(calls.refusals) > refused {
		t.Errorf("it refused %d calls in the first 20 s, and %d later", refused, len(calls.refusals)-refused)
	}
}

func TestAfterAnOutageTheRecentCallsGoInAtAPace(t *testing.T) {
	q, start := New(), time.Unix(1000, 0)
	q.SetPaused(true, start)
	const calls, apart = 1000, 10 * time.Millisecond
	var admitted, refused []int
	for i := range calls {
		q.Offer(Call{
			ID: ident.CallID(fmt.Sprint(i)), At: start.Add(time.Duration(i) * apart),
			Admit: func() { admitted = append(admitted, i) }, Refuse: func() { refused = append(refused, i) },
		}, start.Add(time.Duration(i)*apart))
	}
	end := start.Add(calls * apart)
	if q.Tick(end); len(admitted)+len(refused) > 0 {
		t.Fatalf("in the outage it admitted %v and refused %v", admitted, refused)
	}
	q.SetPaused(false, end)
	if stale := calls - int(longestWait/apart); len(refused) != stale || len(admitted) != calmSize || admitted[0] != stale {
		t.Errorf("it refused %d, and admitted %v", len(refused), admitted)
	}
}

func TestACallKeepsItsFate(t *testing.T) {
	q, now, refused := New(), time.Unix(1000, 0), 0
	for i := range calmSize + 2 {
		q.Offer(Call{ID: ident.CallID(fmt.Sprint(i)), At: now, Admit: func() {}, Refuse: func() { refused++ }}, now)
	}
	cancelled, next := ident.CallID(fmt.Sprint(calmSize)), ident.CallID(fmt.Sprint(calmSize+1))
	if q.Withdraw("0", now) != Admitted || q.Withdraw(cancelled, now) != Refused || q.Fate(next) != Waiting || refused != 1 {
		t.Errorf("a CANCEL refused %d calls", refused)
	}
	q.Responded("0", false, now)
	q.Responded("0", true, now) // A later 503 is the call's own.
	q.Responded("1", true, now)
	for id, want := range map[ident.CallID]Fate{"0": Admitted, "1": Refused, cancelled: Refused, next: Admitted, "other": Unknown} {
		if fate := q.Fate(id); fate != want {
			t.Errorf("call %s has the fate %d, want %d", id, fate, want)
		}
	}
}
