package election

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/store/quorum"
)

// When a leader is cut off, the follower nearest to it has the longest log, and a bare majority can elect no other. That is
// often a tie-breaker, under which each write crosses between sites twice. So it sends its log's tail to a better candidate,
// together with its pre-vote, and the election takes no longer. See journal/store-first-write.md.
//
// No rule of Raft changes. A log that ends with an entry of the present term is a prefix of that term's leader's, so the
// tail is an append which that leader could have sent, and which the network could have delayed.

// tailMark is the context of such an append, whose sender does not lead.
var tailMark = []byte("tail")

// IsTail reports whether a message came from Tail. Only a member that is asking for pre-votes in its term may take it.
// That one must then forget the sender as its leader, and campaign again.
func IsTail(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgApp && bytes.Equal(m.Context, tailMark)
}

// Tail is for a member that is asking for pre-votes. It returns the append that lets the best candidate before it in the
// order catch up, and that one's request as it will then be, for Raft to answer. It returns nils if there is none, and
// after the first time in a term.
func (s *Shortcuts) Tail(log raft.Storage) (tail, request *raftpb.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.rivals
	own, asked := r.own, r.bestBefore(quorum.ID(s.self))
	if asked == nil || r.helped.GetTerm() == own.GetTerm() || asked.GetIndex() >= own.GetIndex() || own.GetLogTerm() != own.GetTerm()-1 {
		return nil, nil
	}
	if term, err := log.Term(asked.GetIndex()); err != nil || term != asked.GetLogTerm() {
		return nil, nil
	}
	if last, err := log.LastIndex(); err != nil || last != own.GetIndex() { // Some are still on their way to the disk.
		return nil, nil
	}
	entries, err := log.Entries(asked.GetIndex()+1, own.GetIndex()+1, maxOpening)
	if err != nil || entries[len(entries)-1].GetIndex() != own.GetIndex() || entries[len(entries)-1].GetTerm() != own.GetLogTerm() {
		return nil, nil
	}
	tail = &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: own.From, To: asked.From, Term: own.LogTerm, Context: tailMark,
		Index: asked.Index, LogTerm: asked.LogTerm, Entries: entries,
	}
	request = &raftpb.Message{Type: asked.Type, From: asked.From, To: asked.To, Term: asked.Term, Index: own.Index, LogTerm: own.LogTerm}
	r.helped = request
	r.note(request)
	return tail, request
}

// bestBefore returns the request of the first in the order among those that ask for the same term, if that is another's.
func (r *rivals) bestBefore(self quorum.ID) *raftpb.Message {
	recent := r.recent()
	for _, id := range r.order[:max(0, slices.Index(r.order, self))] {
		if i := slices.IndexFunc(recent, func(m *raftpb.Message) bool { return quorum.ID(m.GetFrom()) == id && m.GetTerm() == r.own.GetTerm() }); i >= 0 {
			return recent[i]
		}
	}
	return nil
}
