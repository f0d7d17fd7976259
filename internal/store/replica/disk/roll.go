package disk

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/codec"
	"stayline/internal/store/quorum"
)

// Roll is the log's members as of one entry. It is a value: a change returns a new one.
type Roll struct {
	Seats []quorum.Seat `cbor:"1,keyasint"` // In order of ID.
	// Removed members are never listened to again. After a forced restart they could have a leader of their own.
	Removed []quorum.ID `cbor:"2,keyasint,omitempty"`
}

// Change returns Raft's form of adding a learner, promoting it or removing a seat.
func Change(kind raftpb.ConfChangeType, s quorum.Seat) *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(s.ID)), Context: codec.Encode(s)}
}

// After returns the roll after a committed entry, and the change that Raft must make. That is nil for an entry
// of another type, and for a change that an earlier one has made pointless or unsafe.
func (r Roll) After(entry *raftpb.Entry) (Roll, *raftpb.ConfChange) {
	if entry.GetType() != raftpb.EntryConfChange {
		return r, nil
	}
	change := &raftpb.ConfChange{}
	if proto.Unmarshal(entry.Data, change) != nil {
		return r, nil
	}
	s, err := codec.Decode[quorum.Seat](change.Context)
	if err != nil {
		return r, nil
	}
	_, seated := quorum.Find(r.Seats, s.ID)
	others := slices.DeleteFunc(slices.Clone(r.Seats), func(other quorum.Seat) bool { return other.ID == s.ID })
	taken := slices.ContainsFunc(r.Seats, func(other quorum.Seat) bool { return other.Member.Endpoint == s.Member.Endpoint })
	switch kind := change.GetType(); {
	case kind == raftpb.ConfChangeRemoveNode && seated && len(quorum.Voters(others)) > 0:
		return Roll{others, append(slices.Clone(r.Removed), s.ID)}, change
	case kind == raftpb.ConfChangeAddNode && seated, kind == raftpb.ConfChangeAddLearnerNode && !taken && !slices.Contains(r.Removed, s.ID):
		s.Learner = kind == raftpb.ConfChangeAddLearnerNode
		r.Seats = inOrder(append(others, s))
		return r, change
	}
	return r, nil
}

func inOrder(seats []quorum.Seat) []quorum.Seat {
	return slices.SortedFunc(slices.Values(seats), func(a, b quorum.Seat) int { return cmp.Compare(a.ID, b.ID) })
}

func (r Roll) confState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, s := range r.Seats {
		if s.Learner {
			state.Learners = append(state.Learners, uint64(s.ID))
		} else {
			state.Voters = append(state.Voters, uint64(s.ID))
		}
	}
	return state
}
