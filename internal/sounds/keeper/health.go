package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
	"stayline/internal/sounds/disk"
)

// The troubles of the store for sound.
const (
	diskUnfit   trouble.Kind = "sounds_disk"
	behind      trouble.Kind = "sounds_behind"
	lost        trouble.Kind = "sounds_lost"
	bucketFails trouble.Kind = "sounds_s3"
	unknown     trouble.Kind = "sounds_unknown"
	tooMany     trouble.Kind = "sounds_too_many"
	filling     trouble.Kind = "sounds_filling"
)

// mostFiles is the number of files from which no call is recorded. Their notes take about 1 GiB of every member's memory.
const mostFiles = 2_000_000

const (
	probeEvery = time.Second
	// stallTime is how long a disk may take before it counts as hung.
	stallTime = 2 * time.Second
	// openTime is the same for the first listing of the folder.
	openTime = 30 * time.Second
	// refuseAfter is how many rounds in a row must find no majority before new recordings are refused.
	refuseAfter = 2
)

var errHung = errors.New("the disk for sound does not answer")

// health is the outcome of the last probe of the disk.
type health struct {
	mu      sync.Mutex
	probed  time.Time
	probing time.Time // Zero between probes.
	failure error
}

func (h *health) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.probing = time.Now()
}

func (h *health) end(failure error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.probed, h.probing, h.failure = time.Now(), time.Time{}, failure
}

func (h *health) due() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.probed) >= probeEvery
}

// problem says why the member takes no new recording.
func (h *health) problem() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case !h.probing.IsZero() && time.Since(h.probing) > stallTime && (!h.probed.IsZero() || time.Since(h.probing) > openTime):
		return errHung
	case h.probed.IsZero():
		return errNotOpen
	}
	return h.failure
}

// tendDisk opens the folder of the member's ledger, again if it has vanished, and probes it.
func (k *Keeper) tendDisk(context.Context) (err error) {
	founding, folder := k.founding(), k.open.Load()
	if founding == "" || !k.health.due() {
		return nil
	}
	k.health.begin()
	if folder == nil || folder.founding != founding {
		k.open.Store(nil)
		folder = &opened{founding: founding}
		if folder.Folder, err = disk.Open(filepath.Join(k.Dir, founding), k.KeepFree); err != nil {
			k.health.end(err)
			return err
		}
		k.open.Store(folder)
	}
	if folder.HasAside() {
		k.Troubles.Raise(sounds.SetAside, fmt.Sprintf("%s has sound that the store no longer knew after a force or a start from an old disk", folder.AsideDir()))
	}
	room, err := folder.Probe()
	if errors.Is(err, fs.ErrNotExist) {
		k.open.Store(nil)
	}
	if roomBytes.Set(float64(room)); err == nil && room == 0 {
		k.health.end(disk.ErrFull)
		return nil
	}
	if _, used := folder.Size(); err == nil && sounds.Filling(used, used+room) {
		k.Troubles.Raise(filling, fmt.Sprintf("%s has room for only %d MB more of sound, after which no call is recorded and no message is taken", k.Dir, room/1e6))
	}
	k.health.end(err)
	return err
}

// syncChunks leaves the disk to the logs for three quarters of the time, however many calls are recorded.
func (k *Keeper) syncChunks(ctx context.Context) error {
	folder := k.open.Load()
	if folder == nil {
		return nil
	}
	return folder.SyncChunks(chore.Share(ctx, 4))
}

// anyNamed reports whether the cluster has any sound at all.
func (k *Keeper) anyNamed(ctx context.Context) (bool, error) {
	for _, prefix := range []string{sounds.DraftPrefix, sounds.FilePrefix} { // A file takes the place of its draft.
		page, err := ledger.Get(ctx, k.Ledger, &ledger.ListNotes{Prefix: prefix, Limit: 1}) // Every level serves this one.
		if err != nil || len(page.Notes) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// watcher shows how the member stands, and keeps sounds.UnavailableKey if it leads.
type watcher struct {
	*Keeper
	short int // The rounds in a row without a majority.
}

func (w *watcher) round(ctx context.Context) error {
	if w.founding() == "" {
		return nil
	}
	noted, err := w.Copy.Find(ctx, notes.Named(sounds.UnavailableKey))
	refusing := len(noted.Notes) > 0
	if w.show(refusing); err != nil || !w.Leads() {
		w.short = 0
		return err
	}
	if err := w.count(ctx); err != nil {
		return err
	}
	if err := w.noteFull(ctx); err != nil {
		return err
	}
	note := notes.Note{Key: sounds.UnavailableKey}
	switch {
	case w.short >= refuseAfter && !refusing:
		w.Log.Warn("new messages are refused: no majority of members has a disk for sound that works and has room")
		note.Value = []byte{1}
	case w.short == 0 && refusing:
		w.Log.Info("new messages are taken again")
	default:
		return nil
	}
	return w.commit(ctx, []notes.Txn{{Put: []notes.Note{note}}}) // The next round undoes a late repeat.
}

// count asks the members whether they take sound. A leader that is cut off hears from none of them, and its refusal would
// be written when it returns. So a round that may lead to one begins only once a majority has answered a read.
func (w *watcher) count(ctx context.Context) error {
	if w.short > 0 {
		ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
		defer cancel()
		if _, err := ledger.Get(ctx, w.Ledger, &ledger.ListNotes{Prefix: sounds.UnavailableKey, Limit: 1}); err != nil {
			return err
		}
	}
	if w.short++; w.Client.Agree(w.Client.Members(), client.Inquiry{}, func(s client.Standing) bool { return s.Takes }) {
		w.short = 0
	}
	return nil
}

// noteFull keeps sounds.FullKey.
func (w *watcher) noteFull(ctx context.Context) error {
	known := w.reached(level.Three)
	full := w.short >= refuseAfter && known && !w.Client.Agree(w.Client.Members(), client.Inquiry{}, func(s client.Standing) bool { return !s.Unfit })
	if most := cmp.Or(w.MostFiles, mostFiles); w.named.Load() >= most && known {
		full = true
		w.Troubles.Raise(tooMany, fmt.Sprintf("no call is recorded, since the cluster has reached its limit of %d sound files; delete recordings, or lower recording_days", most))
	} else if sounds.Filling(w.named.Load(), most) {
		w.Troubles.Raise(filling, fmt.Sprintf("the cluster has %d sound files, and records no call once it has %d", w.named.Load(), most))
	}
	note := notes.Note{Key: sounds.FullKey}
	if full == w.hasNotes(sounds.FullKey) {
		return nil
	} else if full {
		note.Value = []byte{1}
	}
	return w.commit(ctx, []notes.Txn{{Put: []notes.Note{note}}})
}

func (w *watcher) show(refusing bool) {
	if unavailable.Set(0); refusing {
		unavailable.Set(1)
	}
	if folder := w.open.Load(); folder != nil {
		count, size := folder.Size()
		files.Set(float64(count))
		fileBytes.Set(float64(size))
	}
	missing, gone, overdue := w.standing.counts()
	missingFiles.Set(float64(missing))
	lostFiles.Set(float64(gone))
	switch problem := w.health.problem(); {
	case problem == nil, errors.Is(problem, errNotOpen):
	case errors.Is(problem, disk.ErrFull) && !w.hasNotes(sounds.ChangesKey, sounds.DraftPrefix) && !w.Wanted():
		// A cluster that keeps no sound may well have a small disk.
	default:
		w.Troubles.Raise(diskUnfit, fmt.Sprintf("%s takes no new messages: %v", w.Dir, problem))
	}
	if overdue {
		w.Troubles.Raise(behind, fmt.Sprintf("it has %d sound files still to copy from other members", missing))
	}
	if gone > 0 {
		w.Troubles.Raise(lost, fmt.Sprintf("no live member has a sound copy of %d files; the log names them", gone))
	}
}
