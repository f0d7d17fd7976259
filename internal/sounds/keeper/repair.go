package keeper

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/chore"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
	"stayline/internal/store"
)

const (
	// copiers each rest for as long as they work, which leaves the disk and the links to the logs.
	copiers = 2
	// retryEvery is how often a member looks again at files that it could neither copy nor delete.
	retryEvery = 2 * time.Second
)

// named is what the ledger wants kept.
type named struct {
	drafts  drafts
	files   map[string]sounds.Entry
	history disk.History
}

type drafts map[sounds.ID]bool

func (d drafts) cover(id sounds.ID) bool { return d[id] || d[sounds.ID{Call: id.Call, Take: id.Take}] }

func readDrafts(ctx context.Context, from ledger.Copy) (drafts, error) {
	drafts := drafts{}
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
	n.history, err = historyOf(current)
	return n, err
}

// changes is the member's count of the changes to the files' notes.
func (k *Keeper) changes(ctx context.Context) int64 {
	page, _ := k.Copy.Find(ctx, notes.Named(sounds.ChangesKey)) // If it fails, so does the round.
	return notes.Count(page.Value(sounds.ChangesKey))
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
	now := sight{folder, folder.Version(), r.changes(ctx), r.checks.last()}
	began, rest := time.Now(), chore.Share(ctx, 10) // A removal waits for a round that began after the check that it has seen.
	if now == r.last && (r.retryAt.IsZero() || began.Before(r.retryAt)) {
		return nil
	}
	held := list(folder)
	wanted, err := r.readNamed(ctx, folder)
	if err != nil {
		return err
	}
	r.named.Store(int64(len(wanted.files)))
	var missing []sounds.File
	for name, entry := range wanted.files {
		if c, has := held.files[name]; !entry.InBucket() && (!has || c.Damaged) {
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
	r.standing.finished(folder, began, gone, copyErr == nil)
	if r.last, r.retryAt = now, (time.Time{}); undecided || gone > 0 || removeErr != nil || copyErr != nil {
		r.retryAt = time.Now().Add(retryEvery)
	}
	return errors.Join(removeErr, copyErr)
}

// copyAll returns how many of the files no live member has.
func (r *repairer) copyAll(ctx context.Context, folder *opened, missing []sounds.File) (gone int, _ error) {
	outcomes := make([]error, len(missing))
	var next atomic.Int64
	var group errgroup.Group
	for range copiers {
		group.Go(func() error {
			rest := chore.Share(ctx, 2)
			for i := int(next.Add(1)) - 1; i < len(missing); i = int(next.Add(1)) - 1 {
				if outcomes[i] = r.copy(ctx, folder, missing[i]); outcomes[i] == nil {
					r.standing.copied()
				} else if errors.Is(outcomes[i], disk.ErrFull) || errors.Is(outcomes[i], errAlone) {
					return outcomes[i]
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
		if name := missing[i].Name(); !errors.Is(outcome, sounds.ErrMissing) {
			failure = cmp.Or(failure, outcome)
		} else if logged[name] = true; !r.logged[name] {
			r.Log.Error("no live member has a sound copy of a file", "file", name)
		}
	}
	r.logged = logged
	return len(logged), failure
}

var errAlone = errors.New("no majority of members is alive to copy sound files from")

// others returns the other live members, if they and this one are a majority.
func (k *Keeper) others() ([]cluster.Member, error) {
	listed := k.Client.Members()
	others := slices.DeleteFunc(slices.Clone(listed), func(m cluster.Member) bool { return m == k.Self || !k.Client.Alive(m) })
	if len(listed) == 0 || len(others)+1 < store.Majority(len(listed)) {
		return nil, errAlone
	}
	return others, nil
}

func (k *Keeper) loadFromOthers(ctx context.Context, file sounds.File) ([]byte, error) {
	others, err := k.others()
	if err != nil {
		return nil, err
	}
	return k.Client.LoadFrom(ctx, others, file)
}

// copy returns sounds.ErrMissing if the file is still wanted, and the live members are a majority and all lack it.
func (r *repairer) copy(ctx context.Context, folder *opened, file sounds.File) error {
	if _, err := folder.Get(ctx, file); err == nil { // It has arrived since the folder was listed.
		return nil
	}
	audio, err := r.loadFromOthers(ctx, file)
	if errors.Is(err, sounds.ErrMissing) {
		if page, unread := (ledger.Notebook{Log: r.Ledger}).Find(ctx, notes.Named(sounds.FilePrefix+file.Name())); len(page.Notes) == 0 {
			return unread // Without an error, it was deleted meanwhile.
		}
	}
	if err == nil {
		if err = folder.Put(ctx, file, audio); err == nil {
			repaired.Inc()
		}
	}
	return err
}
