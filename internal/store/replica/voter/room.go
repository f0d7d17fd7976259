package voter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"stayline/internal/store"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/wire"
)

// A link is given ordinary batches only for the next linkAhead, and leastRoom at least, because an urgent one cannot pass
// what TCP has taken. A new leader's links are cold, and begin with ten segments a round trip. journal/ledger-window.md
// has the gain.
const linkAhead, leastRoom = 15 * time.Millisecond, 16 << 10

// flows are a leader's links to the voters that answer and are sent each entry as it comes.
type flows struct {
	all    []wire.Flow
	needed int // For a majority.
}

func (ls *links) flows(node *raft.RawNode, seats []quorum.Seat) flows {
	f := flows{needed: store.Majority(len(quorum.Voters(seats))) - 1}
	node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypePeer && progress.State == tracker.StateReplicate && ls.heardWithin(quorum.ID(id), 6*Heartbeat) {
			if conn := ls.to[quorum.ID(id)].conn.Load(); conn != nil {
				f.all = append(f.all, conn.Flow())
			}
		}
	})
	return f
}

// room returns how much the best majority of the links can take. A group must also last until the next one's disk is free.
func (f flows) room(sync time.Duration) int {
	if f.needed == 0 {
		return math.MaxInt
	} else if len(f.all) < f.needed {
		return 0
	}
	room := func(flow wire.Flow) int {
		return max(int(min(float64(flow.PerSecond)*(linkAhead+sync).Seconds(), mostWindow)), leastRoom) - flow.Unsent
	}
	slices.SortFunc(f.all, func(a, b wire.Flow) int { return cmp.Compare(room(b), room(a)) })
	return room(f.all[f.needed-1])
}

// trip returns the round trip to the nearest majority, or 0 if there is none.
func (f flows) trip() time.Duration {
	if f.needed == 0 || len(f.all) < f.needed {
		return 0
	}
	slices.SortFunc(f.all, func(a, b wire.Flow) int { return cmp.Compare(a.Trip, b.Trip) })
	return f.all[f.needed-1].Trip
}
