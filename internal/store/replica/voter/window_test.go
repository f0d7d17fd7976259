package voter

import (
	"testing"
	"time"
)

// path is the way to a majority: a bottleneck, and a delay that no amount of data changes.
type path struct {
	perSecond   int
	trip, delay time.Duration
}

// flood keeps the window full for 5 s. It returns what the last second carried, and the longest commit in that.
func (p path) flood(w *window) (carried int, longest time.Duration) {
	const batch, lasting = 32 << 10, 5 * time.Second
	type flight struct {
		ahead        int
		began, ended time.Duration
	}
	var (
		flights     []flight
		now, freeAt time.Duration
	)
	for w.trip = p.trip; now < lasting; flights = flights[1:] {
		for len(flights)*batch < w.size() {
			freeAt = max(freeAt, now) + batch*time.Second/time.Duration(p.perSecond)
			flights = append(flights, flight{(len(flights) + 1) * batch, now, freeAt + p.delay})
		}
		now = flights[0].ended
		if w.note(batch, flights[0].ahead, now-flights[0].began); now > lasting-time.Second {
			carried, longest = carried+batch, max(longest, now-flights[0].began)
		}
	}
	return carried, longest
}

func TestTheWindowFillsAFarLinkAndKeepsItsQueueShort(t *testing.T) {
	const trip = 50 * time.Millisecond
	for _, p := range []path{{100 << 20, trip, trip}, {100 << 20, trip, 2 * trip}, {30 << 20, trip, trip}} {
		if carried, longest := p.flood(&window{}); carried < p.perSecond*9/10 || longest > 3*trip {
			t.Errorf("%+v carried %d bytes a second, and a commit took %v", p, carried, longest)
		}
	}
}

func TestTheWindowComesBackWhenOnlyAQueueWouldGrow(t *testing.T) {
	const trip = 50 * time.Millisecond
	for name, p := range map[string]path{
		"a thin link":    {12 << 20, trip, trip},
		"slow disks":     {100 << 20, trip, 600 * time.Millisecond},
		"a slow machine": {50 << 20, 0, time.Millisecond},
	} {
		w := window{extra: mostWindow - leastWindow}
		if p.flood(&w); w.size() != leastWindow {
			t.Errorf("with %s it stays at %d bytes", name, w.size())
		}
	}
}

func TestAWindowThatIsNotUsedDoesNotGrow(t *testing.T) {
	w := window{trip: 50 * time.Millisecond}
	for range 10_000 {
		w.note(4<<10, 100<<10, w.trip)
	}
	if w.size() != leastWindow {
		t.Errorf("it has %d bytes", w.size())
	}
}
