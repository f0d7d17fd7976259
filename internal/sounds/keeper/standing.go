package keeper

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/sounds"
)

// behindGrace is how long a member that was whole may lack files and still count as whole. Its copy of a new file is
// often still on the way.
const behindGrace = 5 * time.Second

// standing says whether the member holds every file that a live member does. The zero value does not know yet.
type standing struct {
	mu            sync.Mutex
	missing, gone int
	wholeAt       time.Time // When the last round that left it whole began.
	behindSince   time.Time // Zero while it is whole.
}

func (s *standing) found(at time.Time, missing int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.missing = missing; missing > s.gone && s.behindSince.IsZero() {
		s.behindSince = at
	}
}

func (s *standing) copied() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.missing--
}

func (s *standing) finished(began time.Time, gone int, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone = gone; whole {
		s.missing, s.wholeAt, s.behindSince = 0, began, time.Time{}
	}
}

func (s *standing) counts() (missing, gone int, overdue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.missing, s.gone, !s.behindSince.IsZero() && time.Since(s.behindSince) > behindGrace
}

func (s *standing) wholeSince(t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wholeAt.After(t) && s.behindSince.IsZero()
}

// Lacks says why the member may not vote yet, and is empty once it holds the files. A disk that is full or hung keeps
// nobody from voting, since calls would pay for that. It raises a trouble, and holds up the removal of any member.
func (k *Keeper) Lacks() string {
	var used bool
	_ = k.Copy.Look(func(s *ledger.State) { // The archive says if the ledger is not open.
		used = s.Level() >= level.Two && len(ledger.Inspect(s, &ledger.FindNotes{Prefix: sounds.FilePrefix, Limit: 1}).Notes) > 0
	})
	missing, _, overdue := k.standing.counts()
	switch problem := k.health.problem(); {
	case !used || problem != nil && !errors.Is(problem, errNotOpen):
		return ""
	case overdue || missing > 0 && !k.standing.ever():
		return fmt.Sprintf("it has %d sound files still to copy", missing)
	case !k.standing.ever():
		return "it has not compared its sound files with the ledger yet"
	}
	return ""
}

func (s *standing) ever() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.wholeAt.IsZero()
}
