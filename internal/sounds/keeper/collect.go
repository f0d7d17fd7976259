package keeper

import (
	"cmp"
	"context"
	"slices"

	"stayline/internal/base/chore"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/disk"
)

// What the ledger does not name has been deleted, unless a force or an old disk has taken the ledger back. Nobody asked
// for that sound to go, so it is then set aside.

func historyOf(own ledger.Copy) (h disk.History, err error) {
	err = own.Look(func(s *ledger.State) {
		page := ledger.Inspect(s, new(ledger.FindNotes(notes.Named(sounds.ChangesKey))))
		h = disk.History{Fork: ledger.Inspect(s, &ledger.GetStatus{}).Fork(), Changes: notes.Count(notes.Page(page).Value(sounds.ChangesKey))}
	})
	return h, err
}

func (k *Keeper) collectChunks(ctx context.Context) error {
	folder := k.open.Load()
	if folder == nil {
		return nil
	}
	ids, err := folder.Recordings()
	if ids = slices.DeleteFunc(ids, func(id sounds.ID) bool { return k.Unsaved(id.Call) }); err != nil || len(ids) == 0 {
		return err
	}
	last := folder.History()
	current, err := k.current(ctx, folder)
	if err != nil {
		return err
	}
	drafts, err := readDrafts(ctx, current)
	if err != nil {
		return err
	}
	if now, err := historyOf(current); err != nil || !now.Continues(last) {
		return err
	}
	return removeChunks(folder, ids, drafts, disk.Deleted)
}

func removeChunks(folder *opened, ids []sounds.ID, except drafts, fate disk.Fate) (failure error) {
	for _, id := range ids {
		if !except.cover(id) {
			failure = cmp.Or(failure, folder.RemoveChunks(id, fate))
		}
	}
	return failure
}

// listing is what a folder held before the ledger was read.
type listing struct {
	files      map[string]disk.Copy
	recordings []sounds.ID
	history    disk.History
}

func list(folder *opened) listing {
	ids, _ := folder.Recordings() // collectChunks reports a failure.
	return listing{folder.Files(), ids, folder.History()}
}

// collect gives up the copies that are not wanted, and reports whether any stays only because of its draft.
func (r *repairer) collect(ctx context.Context, folder *opened, held listing, wanted named) (undecided bool, failure error) {
	unnamed := disk.Deleted
	if !wanted.history.Continues(held.history) {
		unnamed = disk.SetAside
		failure = removeChunks(folder, held.recordings, wanted.drafts, unnamed)
	}
	rest := chore.Share(ctx, 2) // A tenant may leave with all of them.
	for name, c := range held.files {
		entry := wanted.files[name]
		if entry != nil && !entry.InBucket() {
			continue
		}
		switch file, _ := sounds.ParseName(name); {
		case entry != nil:
			failure = cmp.Or(failure, folder.Remove(ctx, file, c, disk.Deleted))
		case wanted.drafts.cover(file.ID): // If the ledger has gone back to its draft, its chunks may be gone.
			if undecided = true; unnamed == disk.SetAside {
				failure = cmp.Or(failure, folder.CopyAside(file, c))
			}
		default:
			failure = cmp.Or(failure, folder.Remove(ctx, file, c, unnamed))
		}
		if !rest() {
			return undecided, ctx.Err()
		}
	}
	if failure == nil && wanted.history != held.history {
		failure = folder.SetHistory(wanted.history)
	}
	return undecided, failure
}
