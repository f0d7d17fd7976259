package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/chore"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

const (
	// copiers each rest for as long as they work, which leaves the disk and the links to the logs.
	copiers = 2
	// behindGrace is how long a member that was whole may lack files and still count as whole. Its copy of a new file is
	// often still on the way.
	behindGrace = 5 * time.Second
	// retryEvery is how often a member looks again at files that it could neither copy nor delete.
	retryEvery = 2 * time.Second
)

// named is what the ledger wants kept.
type named struct {
	drafts map[sounds.ID]bool
	files  map[string]sounds.Entry
}

func readDrafts(ctx context.Context, from ledger.Copy) (map[sounds.ID]bool, error) {
	drafts := map[sounds.ID]bool{}
	for note, err := range ledger.EachNote(ctx, from, sounds.DraftPrefix) {
		if err != nil {
			return nil, err
		}
		id, _ := sounds.ParseID(strings.TrimPrefix(note.Key, sounds.DraftPrefix))
		drafts[id] = true
	}
	return drafts, nil
}

// readNamed may justify deleting only what was listed before it was called. It reads the drafts first, so that it cannot
// miss both a draft and the file that takes its place.
func (k *Keeper) readNamed(ctx context.Context, folder *opened) (n named, _ error) {
	current, err := k.current(ctx, folder)
	if err != nil {
		return n, err
	}
	if n.drafts, err = readDrafts(ctx, current); err != nil {
		return n, err
	}
	n.files = map[string]sounds.Entry{}
	for note, err := range ledger.EachNote(ctx, current, sounds.FilePrefix) {
		if err != nil {
			return n, err
		}
		n.files[strings.TrimPrefix(note.Key, sounds.FilePrefix)] = note.Value
	}
	return n, nil
}

// changes is the member's count of the changes to the files' notes.
func (k *Keeper) changes(ctx context.Context) int64 {
	page, _ := k.Copy.Find(ctx, notes.Named(sounds.ChangesKey)) // If it fails, so does the round.
	return notes.Count(page.Value(sounds.ChangesKey))
}

func (k *Keeper) collectChunks(ctx context.Context) error {
	folder := k.open.Load()
	if folder == nil {
		return nil
	}
	ids, err := folder.Recordings()
	if err != nil || len(ids) == 0 {
		return err
	}
	current, err := k.current(ctx, folder)
	if err != nil {
		return err
	}
	drafts, err := readDrafts(ctx, current)
	for _, id := range ids {
		if err == nil && !drafts[id] {
			err = folder.RemoveChunks(id)
		}
	}
	return err
}

// repairer brings the folder in line with the ledger.
type repairer struct {
	*Keeper
	last    sight
	retryAt time.Time // Zero if the last round left nothing to do.
	logged  map[string]bool
}

// sight changes whenever a round may have something new to do.
type sight struct {
	folder  *opened
	version uint64
	changes int64
	checked time.Time
}

func (r *repairer) round(ctx context.Context) error {
	folder := r.open.Load()
	if folder == nil {
		return nil
	}
	began, rest := time.Now(), chore.Share(ctx, 10)
	now := sight{folder, folder.Version(), r.changes(ctx), r.checks.last()}
	if now == r.last && (r.retryAt.IsZero() || began.Before(r.retryAt)) {
		return nil
	}
	held := folder.Files()
	wanted, err := r.readNamed(ctx, folder)
	if err != nil {
		return err
	}
	var missing []sounds.File
	for name, entry := range wanted.files {
		if c, has := held[name]; !entry.InBucket() && (!has || c.Damaged) {
			file, _ := sounds.ParseName(name)
			missing = append(missing, file)
		}
	}
	r.standing.found(began, len(missing))
	if len(missing) == 0 {
		defer rest() // Reading 100,000 names after each new message would take a core.
	}
	undecided, removeErr := r.collect(ctx, folder, held, wanted) // First, since it makes room.
	gone, copyErr := r.copyAll(ctx, folder, missing)
	r.standing.finished(began, gone, copyErr == nil)
	if r.last, r.retryAt = now, (time.Time{}); undecided || gone > 0 || removeErr != nil || copyErr != nil {
		r.retryAt = time.Now().Add(retryEvery)
	}
	return errors.Join(removeErr, copyErr)
}

// collect deletes the copies that are not wanted, and reports whether any stays only because of its draft.
func (r *repairer) collect(ctx context.Context, folder *opened, held map[string]disk.Copy, wanted named) (undecided bool, _ error) {
	for name, c := range held {
		entry := wanted.files[name]
		if entry != nil && !entry.InBucket() {
			continue
		}
		if file, _ := sounds.ParseName(name); entry == nil && wanted.drafts[file.ID] {
			undecided = true
		} else if err := folder.Remove(ctx, file, c); err != nil {
			return undecided, err
		}
	}
	return undecided, nil
}

// copyAll returns how many of the files no live member has.
func (r *repairer) copyAll(ctx context.Context, folder *opened, missing []sounds.File) (gone int, _ error) {
	others := slices.DeleteFunc(slices.Clone(r.Client.Members()), func(m cluster.Member) bool { return m == r.Self || !r.Client.Alive(m) })
	outcomes := make([]error, len(missing))
	var next atomic.Int64
	var group errgroup.Group
	for range copiers {
		group.Go(func() error {
			rest := chore.Share(ctx, 2)
			for i := int(next.Add(1)) - 1; i < len(missing); i = int(next.Add(1)) - 1 {
				var audio []byte
				if audio, outcomes[i] = r.Client.LoadFrom(ctx, others, missing[i]); outcomes[i] == nil {
					if err := folder.Put(ctx, missing[i], audio); err != nil {
						return err
					}
					repaired.Inc()
					r.standing.copied()
				}
				if !rest() {
					return ctx.Err()
				}
			}
			return nil
		})
	}
	failure, logged := group.Wait(), map[string]bool{}
	for i, outcome := range outcomes {
		name := missing[i].Name()
		if !errors.Is(outcome, sounds.ErrMissing) {
			failure = cmp.Or(failure, outcome)
		} else if page, err := r.Copy.Find(ctx, notes.Named(sounds.FilePrefix+name)); err != nil || len(page.Notes) > 0 { // Or it was deleted meanwhile.
			if gone, logged[name] = gone+1, true; !r.logged[name] {
				r.Log.Error("no live member has a sound copy of a file", "file", name)
			}
		}
	}
	r.logged = logged
	return gone, failure
}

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
