// Package election shortens the way from a lost leader to the next one's first write, in both of the store's logs. It
// stands between a Raft with asynchronous storage and that Raft's disk and links, and changes none of its rules.
//
// That way takes two syncs in a row, one for the votes and one for the write, and three round trips with the pre-vote.
// journal/store-first-write.md counts them.
package election

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"stayline/internal/base/clock"
	"stayline/internal/base/queue"
	"stayline/internal/store/quorum"
)

const (
	// After a sync of over slowSync the log's writer lingers for a share of that time. The writes that the last sync or an
	// election has just set off then join the next, and do not wait for two.
	slowSync, lingerShare, mostLinger = 100 * time.Millisecond, 12, 200 * time.Millisecond
)

// Votes is a VoteFile.
type Votes interface {
	Save(term, candidate uint64) error
}

// Shortcuts serves one run of one log. Any goroutine may use it.
type Shortcuts struct {
	self  uint64
	file  Votes
	apart func() bool
	votes *queue.Queue[*raftpb.Message] // Answers that wait for the file.

	mu      sync.Mutex
	opening opening
	rivals  rivals
	ledAt   time.Time
	// While the election in which the member last voted is undecided, votedAt is when it did.
	votedAt   time.Time
	votedTerm uint64
	// held is closed when the log's writer may go on after a vote, and is nil if it may now.
	held     chan struct{}
	lastSync time.Duration
}

// New returns the shortcuts of the member with an ID. Votes go to the file while apart says so. Otherwise they wait for
// the log, which is all that a build below level 2 reads.
func New(self uint64, file Votes, apart func() bool) *Shortcuts {
	return &Shortcuts{self: self, file: file, apart: apart, votes: queue.New[*raftpb.Message](), rivals: rivals{asked: map[uint64]request{}}}
}

// Sort is given the messages of each Ready, before any is handled. It takes the answers that need not wait for the log out
// of the message to the log's writer, and returns what is to be delivered at once, after the Ready's own messages.
func (s *Shortcuts) Sort(messages []*raftpb.Message) (now []*raftpb.Message) {
	i := slices.IndexFunc(messages, func(m *raftpb.Message) bool { return m.GetTo() == raft.LocalAppendThread })
	if i < 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	write := messages[i]
	write.Responses = slices.DeleteFunc(write.Responses, func(answer *raftpb.Message) bool {
		switch {
		case answer.GetReject() || answer.GetType() == raftpb.MsgPreVoteResp: // These promise nothing.
			now = append(now, answer)
			return true
		case answer.GetType() == raftpb.MsgVoteResp:
			return s.vote(answer)
		}
		return false
	})
	if last := len(write.Entries) - 1; last >= 0 && write.Entries[last].GetTerm() >= s.votedTerm || write.Snapshot != nil {
		s.votedAt = time.Time{}
		s.release()
	}
	for _, m := range messages {
		switch m.GetType() {
		case raftpb.MsgApp:
			s.opening.begin(m, write.Entries)
		case raftpb.MsgPreVote:
			s.rivals.own = m
		default:
		}
	}
	return append(now, s.opening.follow(s.self, write.Entries)...)
}

// vote reports whether the answer goes by way of the file.
func (s *Shortcuts) vote(answer *raftpb.Message) bool {
	if answer.GetTerm() > s.votedTerm {
		s.votedAt, s.votedTerm = time.Now(), answer.GetTerm()
	}
	if !s.apart() {
		return false
	}
	if s.held == nil {
		s.held = make(chan struct{})
	}
	s.votes.Add(answer, queue.NoLimit) // There is one for each request, and a candidate asks once in an election.
	return true
}

func (s *Shortcuts) release() {
	if s.held != nil {
		close(s.held)
		s.held = nil
	}
}

// Run syncs the member's votes, and only then delivers them. It returns the disk's error, or nil when ctx ends.
func (s *Shortcuts) Run(ctx context.Context, deliver func(*raftpb.Message)) error {
	var undecided <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-undecided:
			s.mu.Lock()
			s.release()
			s.mu.Unlock()
			continue
		case <-s.votes.Ready():
		}
		answers := s.votes.Take(nil)
		if len(answers) == 0 {
			continue
		}
		// A later term binds the member as much as any vote in an earlier one.
		last, began := answers[len(answers)-1], time.Now()
		if err := s.file.Save(last.GetTerm(), last.GetTo()); err != nil {
			return err
		}
		s.NoteSync(time.Since(began))
		undecided = time.After(time.Since(began))
		for _, answer := range answers {
			deliver(answer)
		}
	}
}

// NoteSync is told how long each sync of the log took.
func (s *Shortcuts) NoteSync(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSync = took
}

// Gather is called by the log's writer before it takes its next group, and reports false if ctx ends first. A sync that
// began during a vote would be in the way of the winner's first entries. So it waits for those, for one more sync's time
// at most.
func (s *Shortcuts) Gather(ctx context.Context) bool {
	for lingered := false; ctx.Err() == nil; {
		s.mu.Lock()
		held, lastSync := s.held, s.lastSync
		s.mu.Unlock()
		switch {
		case held != nil:
			select {
			case <-ctx.Done():
			case <-held:
			}
			lingered = false
		case lingered || lastSync < slowSync:
			return true
		default:
			lingered = clock.Pause(ctx, min(lastSync/lingerShare, mostLinger))
		}
	}
	return false
}

// Hear is given each message from another member, and reports whether Raft is to get it.
func (s *Shortcuts) Hear(m *raftpb.Message) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch m.GetType() {
	case raftpb.MsgPreVote:
		s.rivals.note(m)
	case raftpb.MsgPreVoteResp:
		return m.GetReject() || !s.rivals.oneGoesFirst()
	case raftpb.MsgAppResp:
		if m.GetTerm() == s.opening.term {
			s.opening.answered(m.GetFrom())
		}
	case raftpb.MsgVoteResp:
		if m.GetReject() && m.GetTerm() == s.votedTerm { // The votes are split.
			s.votedAt = time.Time{}
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetTerm() >= s.votedTerm {
			s.votedAt = time.Time{}
			s.ledAt = time.Now()
			clear(s.rivals.asked)
		}
	default:
	}
	return true
}

// LedAt returns when a leader was last heard.
func (s *Shortcuts) LedAt() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledAt
}

// Requests returns the recent requests for a pre-vote. Raft ignores those that come before it has forgotten its leader,
// and should be given them again then.
func (s *Shortcuts) Requests() []*raftpb.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rivals.recent()
}

// MayCampaign reports false if the member has voted within a time-out, in an election that a campaign would undo.
// A campaign gives way to those of the members in an order that come before this one, or whose logs are longer.
func (s *Shortcuts) MayCampaign(timeout time.Duration, order []quorum.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rivals.order = order
	return time.Since(s.votedAt) > timeout
}
