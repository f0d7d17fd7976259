package voter

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store/replica"
)

// pollGap is how often a waiting poll looks again at most.
const pollGap = 5 * time.Millisecond

// State is a member's copy of the machine. It outlives each Voter.
type State struct {
	// Empty writes the state that the machine began with.
	Empty func(io.Writer) error

	mu      sync.Mutex
	machine replica.Machine
	applied replica.Index
	more    chan struct{} // nil while nobody waits.
}

var _ replica.Local = (*State)(nil)

// NewState takes charge of a machine to which nothing has been applied.
func NewState(machine replica.Machine) *State {
	var empty bytes.Buffer
	err := machine.Snapshot()(&empty)
	return &State{machine: machine, Empty: func(w io.Writer) error {
		if err != nil {
			return err
		}
		_, err := w.Write(empty.Bytes())
		return err
	}}
}

// Inspect implements replica.Local.
func (s *State) Inspect(look func(applied replica.Index)) (more <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	look(s.applied)
	if s.more == nil {
		s.more = make(chan struct{})
	}
	return s.more
}

// advance lets change bring the machine to an index.
func (s *State) advance(index uint64, change func(replica.Machine) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := change(s.machine); err != nil {
		return err
	}
	s.applied = replica.Index(index)
	if s.more != nil {
		close(s.more)
		s.more = nil
	}
	return nil
}

func (s *State) read(query []byte) (answer []byte, more <-chan struct{}) {
	more = s.Inspect(func(replica.Index) { answer = s.machine.Read(query) })
	return answer, more
}

// poll returns nil if ctx ends before there is an answer.
func (s *State) poll(ctx context.Context, query []byte) []byte {
	for {
		answer, more := s.read(query)
		if answer != nil || !clock.Pause(ctx, pollGap) {
			return answer
		}
		select {
		case <-ctx.Done():
			return nil
		case <-more:
		}
	}
}
