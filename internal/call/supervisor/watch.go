package supervisor

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// maxWatchers and the two ends are as many voices as a mixer takes at once.
	maxWatchers = 4
	// maxMissed is how many renewals a supervisor may miss, in case its Leave is lost. An outage of any length counts as one.
	maxMissed = 6
)

// Watch is what a call stores of its supervisors. The methods that every step calls do nothing for a nil Watch.
type Watch struct {
	Agent    leg.ID    `cbor:"1,keyasint"`
	Mix      media.Mix `cbor:"2,keyasint"`
	Watchers []Watcher `cbor:"3,keyasint"`
}

// Watcher is one supervisor's call, with its last order.
type Watcher struct {
	Call   ident.CallID `cbor:"1,keyasint"`
	Mode   order.Action `cbor:"2,keyasint"`
	Serial uint32       `cbor:"3,keyasint"`

	// A new owner starts these afresh, so a renewal needs no save.
	due    time.Time
	missed int
}

// Take notes a supervisor's order, and reports whether that has to be saved.
func (w *Watch) Take(m *order.Message, now time.Time) (changed bool, _ order.Refusal) {
	next := Watcher{Call: m.From, Mode: m.Order.Action, Serial: m.Serial, due: now.Add(renewEvery)}
	switch i := slices.IndexFunc(w.Watchers, func(known Watcher) bool { return known.Call == m.From }); {
	case i >= 0 && w.Watchers[i].Serial > m.Serial:
	case i >= 0:
		changed, w.Watchers[i] = w.Watchers[i].Mode != next.Mode, next
	case len(w.Watchers) == maxWatchers:
		return false, "the call has all the supervisors that it may"
	default:
		changed, w.Watchers = true, append(w.Watchers, next)
	}
	return changed, ""
}

// Expire forgets the supervisors that have left or fallen silent, and reports whether there were any.
func (w *Watch) Expire(now time.Time) bool {
	before := len(w.Watchers)
	for i := range w.Watchers {
		if known := &w.Watchers[i]; !now.Before(known.due) {
			known.due, known.missed = now.Add(renewEvery), known.missed+1
		}
	}
	w.Watchers = slices.DeleteFunc(w.Watchers, func(known Watcher) bool { return known.Mode == Leave || known.missed > maxMissed })
	return len(w.Watchers) < before
}

// Deadline is when Expire should next be called; zero for never.
func (w *Watch) Deadline() (next time.Time) {
	if w != nil {
		for _, known := range w.Watchers {
			next = txn.Earliest(next, known.due)
		}
	}
	return next
}

// Seat returns that of the agent or of the other end. Each goes on hearing the other directly until a supervisor has something to say to it.
func (w *Watch) Seat(of leg.ID) media.Mix {
	mix := w.Mix
	mix.Speaks = media.Floor
	for _, known := range w.Watchers {
		if of == w.Agent && known.Mode != Listen {
			mix.Hears = media.Floor | media.Whisper
		} else if known.Mode == Join {
			mix.Hears = media.Floor
		}
	}
	return mix
}
