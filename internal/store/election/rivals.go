package election

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/store/quorum"
)

// requestLife is how long a request for a pre-vote counts.
const requestLife = 500 * time.Millisecond

// rivals lets members that are far apart all start their pre-votes at once, and so wait for none that is dead. Each hears
// the others' requests before its own answers, and all but one drop those answers.
type rivals struct {
	asked map[uint64]request // The last from each member, since a leader was heard.
	own   *raftpb.Message
	order []quorum.ID // Empty if this campaign gives way to nobody.
	// helped is the request of the last candidate that was sent a tail, as it is with that. See tail.go.
	helped *raftpb.Message
}

type request struct {
	message *raftpb.Message
	at      time.Time
}

// note counts a tail that is still on its way as part of the asker's log, and has Raft do so. The asker may have asked again
// meanwhile, and the two would both stand.
func (r *rivals) note(m *raftpb.Message) {
	if len(r.order) > 0 && m.GetFrom() == r.helped.GetFrom() && m.GetTerm() == r.helped.GetTerm() && m.GetIndex() < r.helped.GetIndex() {
		m.Index, m.LogTerm = r.helped.Index, r.helped.LogTerm
	}
	r.asked[m.GetFrom()] = request{m, time.Now()}
}

func (r *rivals) recent() (requests []*raftpb.Message) {
	for _, asked := range r.asked {
		if time.Since(asked.at) < requestLife {
			requests = append(requests, asked.message)
		}
	}
	return requests
}

func (r *rivals) oneGoesFirst() bool {
	place := func(m *raftpb.Message) int { return slices.Index(r.order, quorum.ID(m.GetFrom())) }
	return slices.ContainsFunc(r.recent(), func(other *raftpb.Message) bool {
		return place(other) >= 0 && other.GetTerm() == r.own.GetTerm() && cmp.Or(
			cmp.Compare(other.GetLogTerm(), r.own.GetLogTerm()), cmp.Compare(other.GetIndex(), r.own.GetIndex()), cmp.Compare(place(r.own), place(other))) > 0
	})
}
