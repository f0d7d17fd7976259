package election

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxOpening bounds the bytes that a new leader sends a follower which has not answered yet.
const maxOpening = 1 << 20

// opening is the start of a leader's term. Raft sends each follower the term's empty first entry, and nothing more until
// that is answered, so the first write would take two syncs and two round trips. A leader may send any part of its log at
// any time, and a follower whose log does not lead up to it refuses it.
type opening struct {
	term       uint64
	unanswered []uint64
	sent       uint64 // The last index.
	bytes      int
}

// begin looks at an append that Raft sends. The first of a term ends with that term's first entry.
func (o *opening) begin(m *raftpb.Message, appended []*raftpb.Entry) {
	if len(m.Entries) != 1 || m.Entries[0].GetTerm() != m.GetTerm() || m.GetLogTerm() == m.GetTerm() || !slices.Contains(appended, m.Entries[0]) {
		return
	}
	if o.term != m.GetTerm() {
		*o = opening{term: m.GetTerm(), sent: m.Entries[0].GetIndex()}
	}
	if !slices.Contains(o.unanswered, m.GetTo()) {
		o.unanswered = append(o.unanswered, m.GetTo())
	}
}

func (o *opening) answered(by uint64) {
	o.unanswered = slices.DeleteFunc(o.unanswered, func(id uint64) bool { return id == by })
}

// follow returns the appends that carry new entries to the followers for which Raft waits.
func (o *opening) follow(self uint64, appended []*raftpb.Entry) (appends []*raftpb.Message) {
	if len(o.unanswered) == 0 {
		return nil
	}
	var entries []*raftpb.Entry
	previous := o.sent
	for _, entry := range appended {
		if entry.GetTerm() == o.term && entry.GetIndex() == o.sent+1 && o.bytes+len(entry.Data) <= maxOpening {
			entries, o.sent, o.bytes = append(entries, entry), o.sent+1, o.bytes+len(entry.Data)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	for _, to := range o.unanswered {
		appends = append(appends, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &self, To: &to, Term: new(o.term), Index: &previous, LogTerm: new(o.term), Commit: new(uint64(0)), Entries: entries,
		})
	}
	return appends
}
