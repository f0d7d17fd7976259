package keeper

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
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
	wholeIn       *opened   // The folder of the last round that left it whole.
	wholeAt       time.Time // When that round began.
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

func (s *standing) finished(folder *opened, began time.Time, gone int, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone = gone; whole {
		s.missing, s.wholeIn, s.wholeAt, s.behindSince = 0, folder, began, time.Time{}
	}
}

func (s *standing) counts() (missing, gone int, overdue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.missing, s.gone, s.missing > 0 && !s.behindSince.IsZero() && time.Since(s.behindSince) > behindGrace
}

func (s *standing) wholeSince(folder *opened, t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wholeIn == folder && s.wholeAt.After(t) && s.behindSince.IsZero()
}

// Lacks says why the member does not count as a copy of all sound, and is empty once it does. Whoever replaces disks
// in turn goes on to the next on that word.
func (k *Keeper) Lacks() string {
	lack, problem := k.lack(), k.health.problem()
	switch {
	case lack == "" || !k.hasNotes(sounds.FilePrefix, sounds.DraftPrefix):
		return ""
	case problem != nil && !errors.Is(problem, errNotOpen):
		return fmt.Sprintf("%s: %v", lack, problem)
	}
	return lack
}

func (k *Keeper) lack() string {
	ever := k.standing.ever(k.open.Load())
	down := func(m cluster.Member) bool { return m != k.Self && !k.Client.Alive(m) }
	switch missing, gone, overdue := k.standing.counts(); {
	case overdue || missing > 0 && !ever:
		return fmt.Sprintf("it has %d sound files still to copy", missing)
	case !ever:
		return "it has not compared its sound files with the ledger yet"
	case k.partial():
		return "it has the sound of calls in progress still to copy"
	case gone > 0 && slices.ContainsFunc(k.Client.Members(), down):
		return fmt.Sprintf("only a member that is down may have %d sound files; start or remove it", gone)
	}
	return ""
}

// hasNotes reports whether the member's ledger has a note under any of some prefixes.
func (k *Keeper) hasNotes(prefixes ...string) (has bool) {
	_ = k.Copy.Look(func(s *ledger.State) { // The archive says if the ledger is not open.
		for _, prefix := range prefixes {
			has = has || s.Level() >= level.Two && len(ledger.Inspect(s, &ledger.FindNotes{Prefix: prefix, Limit: 1}).Notes) > 0
		}
	})
	return has
}

func (s *standing) ever(folder *opened) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return folder != nil && s.wholeIn == folder
}
