package admission

import (
	"maps"
	"time"

	"stayline/internal/base/ident"
)

const (
	// queueing is how much longer than the quickest one a set-up may take, on average. Less would leave the store's
	// batches small and the cores idle between them.
	queueing = 60 * time.Millisecond
	// The quickest set-up counts for between one and two quickestLife. A distant or slow store makes it slow.
	quickestLife = 5 * time.Second
	// The window is never under calmSize unless the server is overloaded, so that a slow moment makes no queue.
	// Nor is it ever under leastSize, for not all slowness is of this server's making.
	leastSize, calmSize, mostSize = 64, 128, 4096
)

// window bounds the calls that are in set-up.
type window struct {
	size   int
	ration ration
	since  map[ident.CallID]time.Time // When each entered.

	// Since the last adjust: whether a call found it full, how many set-ups have finished, and their time together.
	filled   bool
	finished int
	took     time.Duration

	quickest   [2]time.Duration // Of this quickestLife and the last.
	quickestAt time.Time
	turns      int
}

func newWindow() window {
	return window{size: calmSize, since: map[ident.CallID]time.Time{}, quickest: [2]time.Duration{Patience, Patience}}
}

func (w *window) hasRoom() bool {
	room := len(w.since) < w.size
	w.filled = w.filled || !room
	return room && w.ration.allows(len(w.since))
}

// rationed reports whether the ledger's slowness is what keeps calls waiting.
func (w *window) rationed() bool { return w.ration.size > 0 && w.ration.size < w.size }

func (w *window) enter(id ident.CallID, now time.Time) { w.since[id] = now }

func (w *window) leave(id ident.CallID, now time.Time) {
	if since, entered := w.since[id]; entered {
		delete(w.since, id)
		took := now.Sub(since)
		w.finished, w.took, w.quickest[0] = w.finished+1, w.took+took, min(w.quickest[0], took)
	}
}

// adjust resizes a window that was full: by a tenth upwards while set-ups are quick, and downwards by up to a quarter.
func (w *window) adjust(now time.Time, overloaded bool) {
	// Their owner has refused them by now, or was lost.
	maps.DeleteFunc(w.since, func(_ ident.CallID, since time.Time) bool { return now.Sub(since) > Patience+time.Second })
	w.ration.adjust(now, w.took/time.Duration(max(w.finished, 1)), len(w.since)+w.finished)
	if w.filled && w.finished > 0 {
		target, mean := min(w.quickest[0], w.quickest[1])+queueing, w.took/time.Duration(w.finished)
		if mean <= target {
			w.size += 1 + w.size/10
		} else {
			w.size = max(w.size*3/4, int(time.Duration(w.size)*target/mean))
		}
	}
	if now.Sub(w.quickestAt) > quickestLife {
		w.quickest, w.quickestAt = [2]time.Duration{Patience, w.quickest[0]}, now
		// In a lasting overload every set-up queues. Emptying the queues now and then keeps the quickest from creeping up.
		if w.turns++; w.turns%2 == 0 && w.filled {
			w.size /= 2
		}
	}
	if w.size = min(max(w.size, leastSize), mostSize); !overloaded {
		w.size = max(w.size, calmSize)
	}
	w.filled, w.finished, w.took = false, 0, 0
}
