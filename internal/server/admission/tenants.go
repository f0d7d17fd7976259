package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// At each tick a tenant's served calls count for decay of what they did, and under forgotten for nothing.
	decay, forgotten = 0.9, 0.05
	// In overload a tenant has surplus times as many calls challenged as can be admitted, so that one always waits.
	// At each tick without a refusal that grows by recovery.
	surplus, recovery = 1.1, 1.07
	// In overload as many calls wait as are set up in shortWait, or leastWaiting.
	shortWait, leastWaiting = 30 * time.Millisecond, 8
	// No call of a heavy tenant then waits for longer than heavyWait.
	heavyWait = 50 * time.Millisecond
	// A light tenant has had under half as many calls as the heaviest. Its calls may fill lightRoom times the queue that a heavy one's may.
	lightRoom = 12
)

// tenants shares the set-ups between tenants: whoever has had the fewest lately goes first, and whoever has had the
// most is refused first. So a tenant that asks for less than an equal share gets all that it asks for.
type tenants struct {
	byName    map[string]*tenant // Those that have called lately.
	queued    []*tenant          // Those with calls that wait.
	waiting   int
	most, all float64 // The highest of served and its sum, at the last tick.
}

type tenant struct {
	calls  []Call // That wait, oldest first.
	served float64
	// Since the last tick.
	offered, refused int
	// share is the part of its calls that are challenged in overload, and credit what has built up towards the next.
	share, credit float64
}

func (t *tenant) challenges() bool {
	if t.credit += t.share; t.credit < 1 {
		return false
	}
	t.credit--
	return true
}

func (t *tenant) load() float64 { return t.served + float64(len(t.calls)) }

func (ts *tenants) add(call Call) {
	t := ts.byName[call.Tenant]
	if t == nil {
		t = &tenant{share: 1}
		ts.byName[call.Tenant] = t
	}
	if len(t.calls) == 0 {
		ts.queued = append(ts.queued, t)
	}
	t.calls = append(t.calls, call)
	t.offered++
	ts.waiting++
}

func (ts *tenants) takeLightest() Call {
	t := slices.MinFunc(ts.queued, func(a, b *tenant) int { return cmp.Compare(a.served, b.served) })
	t.served++
	return ts.take(t)
}

func (ts *tenants) reject(t *tenant) Call {
	if ts.heavy(t) {
		t.refused++
	}
	return ts.take(t)
}

func (ts *tenants) heaviest() *tenant {
	return slices.MaxFunc(ts.queued, func(a, b *tenant) int { return cmp.Compare(a.load(), b.load()) })
}

func (ts *tenants) heavy(t *tenant) bool { return 2*t.load() >= ts.most }

// passedOver returns a heavy tenant whose oldest call has waited too long for a quick refusal to come later, or nil.
func (ts *tenants) passedOver(now time.Time) *tenant {
	for _, t := range ts.queued {
		if ts.heavy(t) && now.Sub(t.calls[0].At) > heavyWait {
			return t
		}
	}
	return nil
}

// tooMany reports whether more calls wait than an overloaded server lets.
func (ts *tenants) tooMany() bool {
	length := max(leastWaiting, int(ts.all*(1-decay)*shortWait.Seconds()/TickEvery.Seconds()))
	return ts.waiting > lightRoom*length || ts.waiting > length && ts.heavy(ts.heaviest())
}

func (ts *tenants) take(t *tenant) Call {
	call := t.calls[0]
	t.calls[0] = Call{}
	if t.calls = t.calls[1:]; len(t.calls) == 0 {
		ts.queued = slices.DeleteFunc(ts.queued, func(other *tenant) bool { return other == t })
	}
	ts.waiting--
	return call
}

func (ts *tenants) remove(chosen func(Call) bool) (removed []Call) {
	ts.queued = slices.DeleteFunc(ts.queued, func(t *tenant) bool {
		t.calls = slices.DeleteFunc(t.calls, func(call Call) bool {
			if !chosen(call) {
				return false
			}
			removed = append(removed, call)
			return true
		})
		return len(t.calls) == 0
	})
	ts.waiting -= len(removed)
	return removed
}

// oldest returns when the call that has waited longest arrived, or now.
func (ts *tenants) oldest(now time.Time) time.Time {
	for _, t := range ts.queued {
		if t.calls[0].At.Before(now) {
			now = t.calls[0].At
		}
	}
	return now
}

// age is called at each tick.
func (ts *tenants) age(overloaded bool) {
	ts.most, ts.all = 0, 0
	maps.DeleteFunc(ts.byName, func(_ string, t *tenant) bool {
		switch {
		case !overloaded:
			t.share = 1
		case t.refused > 0:
			servedPerTick := t.served * (1 - decay)
			t.share *= min(max(surplus*(servedPerTick+1)/float64(t.offered+1), 0.5), 1)
		default:
			t.share = min(t.share*recovery, 1)
		}
		t.served, t.offered, t.refused = t.served*decay, 0, 0
		ts.most, ts.all = max(ts.most, t.served), ts.all+t.served
		return t.served < forgotten && len(t.calls) == 0
	})
}
