package trunk_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/limit"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/session"
)

// reinviting is the ends that want a re-INVITE, and what their carrier has seen.
type reinviting struct {
	asks  map[ident.CallID]func() // Of those that have had none.
	ends  int
	began time.Time
	// late is how long a call takes to step once it is woken, and way how long its re-INVITE then takes. Nil is no time.
	late, way func() time.Duration
	arrivals  []time.Time
	lastOf    [session.Urgencies]time.Time
}

func drawn(d func() time.Duration) time.Duration {
	if d == nil {
		return 0
	}
	return d()
}

func (w *world) wake(id ident.CallID) bool {
	ask := w.asks[id]
	if ask != nil {
		w.After(drawn(w.late), ask)
	}
	return ask != nil
}

func (w *world) reinvite(server int, spec directory.Trunk, urgency session.Urgency, ends int) {
	if w.asks == nil {
		w.asks, w.began = map[ident.CallID]func(){}, w.Now()
	}
	for range ends {
		w.ends++
		id, m := ident.CallID(strconv.Itoa(w.ends)), w.managers[server]
		w.asks[id] = func() {
			turn := w.Now()
			if m.Pace(session.Ticket{Trunk: spec.Name, Call: id}, urgency, turn).After(turn) {
				return
			}
			delete(w.asks, id)
			w.After(drawn(w.way), func() {
				w.arrivals, w.lastOf[urgency] = append(w.arrivals, w.Now()), w.Now()
				w.After(delay, func() { m.Responded(spec.Name, turn, w.Now()) })
			})
		}
		w.asks[id]()
	}
}

// wantRate wants no second to have more than the rate, and all ends served in so many times what the rate needs.
func (w *world) wantRate(spec directory.Trunk, times float64) {
	w.t.Helper()
	rate := int(spec.ReinvitesPerSecond)
	allowed := time.Duration(times * float64(w.ends) / float64(rate) * float64(time.Second))
	if w.Advance(w.began.Add(allowed).Sub(w.Now())); len(w.arrivals) != w.ends {
		w.t.Errorf("%d of %d ends have had their turn after %v, at %d a second", len(w.arrivals), w.ends, allowed, rate)
	}
	for i := rate; i < len(w.arrivals); i++ {
		if w.arrivals[i].Sub(w.arrivals[i-rate]) < time.Second {
			w.t.Fatalf("more than %d turns in the second from %v", rate, w.arrivals[i-rate].Sub(w.began))
		}
	}
}

func limited(t *testing.T, rate int) (*world, directory.Trunk) {
	spec := directory.Trunk{Name: "main", Host: "203.0.113.1", ReinvitesPerSecond: limit.Positive(rate)}
	w := newWorld(t, false, spec)
	w.view.Level = level.Highest
	return w, spec
}

func TestARateBelowTheNumberOfServersIsKept(t *testing.T) {
	for reached := level.Oldest; reached <= level.Highest; reached++ {
		for rate := 1; rate < servers; rate++ {
			w, spec := limited(t, rate)
			w.view.Level = reached
			for server := range servers {
				w.Advance(130 * time.Millisecond)
				w.reinvite(server, spec, session.Patient, 20)
			}
			w.wantRate(spec, 1.1)
		}
	}
}

func TestARateIsUsedInFullHoweverItsEndsAreShared(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rate := 3 + random.IntN(100)
		w, spec := limited(t, rate)
		w.view.Level -= level.Level(random.IntN(int(level.Highest-level.Oldest) + 1))
		for server := range servers {
			w.reinvite(server, spec, session.Urgency(random.IntN(3)), random.IntN(2)*random.IntN(4*rate))
		}
		w.reinvite(random.IntN(servers), spec, session.Silent, 2*rate)
		w.wantRate(spec, 1.2)
	}
}

func TestEndsWithoutAudioGoFirstInTheWholeCluster(t *testing.T) {
	const rate = 30
	w, spec := limited(t, rate)
	for server := range servers {
		w.reinvite(server, spec, session.Patient, 3*rate)
	}
	w.reinvite(0, spec, session.Silent, 2*rate) // The first second's turns are gone.
	w.wantRate(spec, 1.2)
	if took := w.lastOf[session.Silent].Sub(w.began); took > 2500*time.Millisecond {
		t.Errorf("the last end without audio had its turn after %v", took)
	}
}

func TestServersThatAreLateSendNoTwoSecondsTurnsTogether(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, spec := limited(t, 30)
		w.late = func() time.Duration { return time.Duration(random.IntN(400)) * time.Millisecond }
		w.way = w.late
		for server := range servers {
			w.reinvite(server, spec, session.Silent, 1000)
		}
		w.Advance(20 * time.Second)
		if w.ends = len(w.arrivals); w.ends < 20*30/2 {
			t.Errorf("%d turns in 20 s", w.ends)
		}
		w.began = w.Now()
		w.wantRate(spec, 0)
	}
}

func TestACallThatHasEndedCostsNoTurn(t *testing.T) {
	w, spec := limited(t, servers)
	w.reinvite(0, spec, session.Silent, 100)
	for i := 2; i < 100; i++ {
		delete(w.asks, ident.CallID(strconv.Itoa(i)))
	}
	if w.Advance(1100 * time.Millisecond); len(w.arrivals) != 2 || w.managers[0].Queued(spec.Name) {
		t.Errorf("the turns are %v", w.arrivals)
	}
}

func TestEndsStopWaitingWhenTheLimitIsLifted(t *testing.T) {
	w, spec := limited(t, 1)
	w.reinvite(0, spec, session.Patient, 50)
	spec.ReinvitesPerSecond = 0
	w.provision(spec)
	if w.Advance(200 * time.Millisecond); len(w.asks) > 0 {
		t.Errorf("%d ends wait", len(w.asks))
	}
}

func TestEndsWithAudioLeaveTheFirstTurnsToThoseThatAreStillBeingClaimed(t *testing.T) {
	const share = 10
	w, spec := limited(t, servers*share)
	for range share {
		for server := range servers {
			w.reinvite(server, spec, session.Silent, 1)
			w.reinvite(server, spec, session.Patient, 2)
		}
		w.Advance(50 * time.Millisecond)
	}
	if w.wantRate(spec, 1.2); w.lastOf[session.Silent].Sub(w.began) > share*50*time.Millisecond {
		t.Errorf("the last end without audio had its turn after %v", w.lastOf[session.Silent].Sub(w.began))
	}
}
