package relay

import (
	"slices"
	"sync"
	"time"

	"stayline/internal/media/engine"
	"stayline/internal/media/link"
)

// lane is a queue of packets, from ends or from other servers, with those of them that are parked.
type lane struct {
	fd int
	// When it is late, receive has the worker discard all that it does not know to be fresh.
	receive func(w *worker, late bool) (entries []link.Entry, drained bool)

	mu sync.Mutex // Held by the worker that serves it.
	// drained is when the queue was last known to be empty. Nothing in it is older.
	drained time.Duration
	asked   time.Duration // When it was last read.
	lot     lot
	// The worker that served it last holds its packets until its count of flushes has passed this one.
	servedBy *worker
	flushes  uint64
}

// arrivals presents what an engine receives as entries.
func arrivals(from engine.Lane) *lane {
	entries := make([]link.Entry, engine.BatchSize)
	return &lane{fd: from.FD(), receive: func(w *worker, late bool) ([]link.Entry, bool) {
		packets, drained := from.Receive()
		if len(packets) > 0 && packets[0].Arrived != 0 {
			waits.Observe(time.Since(time.Unix(0, packets[0].Arrived)).Seconds())
		}
		count := 0
		for _, p := range packets {
			entries[count] = link.Entry{Kind: link.Arrival, To: p.Local, From: p.Remote, Data: p.Data}
			switch {
			case p.Surplus:
				w.salvage(&entries[count])
			case late && time.Since(time.Unix(0, p.Arrived)).Abs() > staleAfter:
				w.discard(&entries[count])
			default:
				count++
			}
		}
		return entries[:count], drained
	}}
}

// bundles presents what the link receives.
func bundles(from *link.Receiver) *lane {
	return &lane{fd: from.FD(), receive: func(w *worker, late bool) ([]link.Entry, bool) {
		entries, drained := from.Receive()
		if !late {
			return entries, drained
		}
		// A thread that is starved is always late, and without the fresh ones its calls would be silent for as long.
		old := from.Older(staleAfter, time.Now())
		kept := slices.DeleteFunc(entries[:old], func(e link.Entry) bool {
			if !e.Kind.IsSound() {
				return false // A late probe still shows that the link works.
			}
			w.discard(&e)
			return true
		})
		return append(kept, entries[old:]...), drained
	}}
}
