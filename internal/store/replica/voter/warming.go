package voter

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/store/replica/wire"
)

const (
	firstPadding, lastPadding = 16 << 10, leastWindow
	// Before judgedPadding, delayed acknowledgements look like a queue.
	judgedPadding = 256 << 10
	// A nearer link warms up within a few milliseconds of its first use.
	farTrip = 5 * time.Millisecond
	// warmAfter is how long a link must be idle first. It waits up to as long again, so that the links take turns.
	warmAfter = 2 * time.Second
	// A round is given so many trips. One of them may go to a lost packet, and one to its repeat being lost.
	tripsPerRound = 5
)

// warming shows TCP what a far link between two followers can carry, once for each connection. It is idle until one of
// them is elected, and the fences and claims that follow would have to wait for a slow start. BBR remembers what it has seen.
// Each round is twice the last, until one is late or meets a queue. journal/ledger-window.md has the gain.
type warming struct {
	timer   *time.Timer
	padding int // Of the next round.
}

func newWarming() *warming {
	w := &warming{timer: time.NewTimer(0), padding: firstPadding}
	w.putOff()
	return w
}

// putOff is called when the link is in use.
func (w *warming) putOff() {
	if w.padding <= lastPadding {
		w.timer.Reset(warmAfter + rand.N(warmAfter))
	}
}

// next returns a message for nobody, which every release drops, or nil once the link is as warm as it gets.
func (w *warming) next(flow wire.Flow) *raftpb.Message {
	size := w.padding
	if flow.Trip < farTrip || flow.Unsent+flow.Unacked > 0 || size >= judgedPadding && flow.Queueing > flow.Trip/4 {
		w.padding = 2 * lastPadding
		return nil
	}
	if w.padding *= 2; w.padding <= lastPadding {
		w.timer.Reset(tripsPerRound * flow.Trip)
	}
	return &raftpb.Message{Context: make([]byte, size)}
}
