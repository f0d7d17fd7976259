package member

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/clock"
)

// strides follows the end of the entries that Raft has handed to etcd. It hands over more only once it has been told
// that the last are applied, so it knows of all up to from.
type strides struct {
	mu       sync.Mutex
	from, to uint64
}

// note returns how many of the entries handed over Raft may still take for unapplied.
func (s *strides) note(handed uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if handed > s.to {
		s.from, s.to = s.to, handed
	}
	return s.to - s.from
}

// campaign starts a pre-vote, unless that would undo an election, or Raft might then look for compacted entries (see
// catchUpEntries). The member still votes, and Raft's own timeout is safe. A founder's first entries are compacted at once, and only a later
// handout shows that Raft has been told of them.
func (r *raftServer) campaign(ctx context.Context, order ...raftID) {
	if !r.shortcuts.MayCampaign(r.log.pace().timeout(), order) {
		return
	}
	if handed := r.CommittedIndex(); r.strides.note(handed) <= catchUpEntries && (r.seating == 0 || handed > r.seating) {
		r.step(ctx, raftpb.MsgHup)
	}
}

// followStrides looks where handouts end. One that it misses only makes the next seem longer.
func (r *raftServer) followStrides(ctx context.Context) {
	for clock.Pause(ctx, heartbeat) {
		r.strides.note(r.CommittedIndex())
	}
}

func (r *raftServer) ledAt() time.Time { return r.shortcuts.LedAt() }

func (r *raftServer) forgetLeader(ctx context.Context) {
	r.step(ctx, raftpb.MsgForgetLeader)
	for _, request := range r.shortcuts.Requests() {
		_ = r.Process(ctx, request) // Its sender may have been removed since.
	}
}

func (r *raftServer) transfer(ctx context.Context, heir raftID) {
	_ = r.MoveLeader(ctx, uint64(r.id()), uint64(heir)) // The caller sees who leads.
}

// step hands Raft a message as from the member itself, which is the only sender whose MsgHup it takes.
func (r *raftServer) step(ctx context.Context, kind raftpb.MessageType) {
	// It fails only when the server stops.
	_ = r.Process(ctx, &raftpb.Message{Type: kind.Enum(), From: new(raft.LocalAppendThread), To: new(uint64(r.id()))})
}
