package voicemail

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

const (
	batchSize = 500
	// pageBytes ends a page of a backup, which may then have one more file.
	pageBytes   = 8 << 20
	filesAtOnce = 8
)

// Item is one of a tenant's notes with its sound, as a backup has it.
type Item struct {
	Note  notes.Note
	File  *sounds.File // Nil if the note uses none.
	Audio []byte       // Nil if the file is lost.
}

// NewItem checks what a backup has.
func NewItem(note notes.Note, audio []byte) (Item, error) {
	item := Item{note, fileOf(note), audio}
	if _, _, ok := notes.ParseKey(note.Key); !ok || len(note.Value) == 0 || derived(note.Key) {
		return item, fmt.Errorf("%.80q is no note of a tenant", note.Key)
	}
	if item.File == nil && len(audio) == 0 {
		return item, nil
	}
	if item.File == nil || !item.File.Is(audio) || int64(len(audio)) > sounds.MaxSamples {
		return item, fmt.Errorf("the sound of %.80q is damaged", note.Key)
	}
	if _, ok := sounds.ParseName(item.File.Name()); !ok {
		return item, fmt.Errorf("the sound of %.80q has a malformed name", note.Key)
	}
	return item, nil
}

// Export returns a page of the present tenants' notes from a key, and the key of the next page or "".
func (m Mailboxes) Export(ctx context.Context, dir notes.Directory, from string, limit int) (items []Item, next string, _ error) {
	return m.export(ctx, dir, from, limit, true)
}

// ExportSettings is Export without the notes that have sound.
func (m Mailboxes) ExportSettings(ctx context.Context, dir notes.Directory, from string, limit int) (items []Item, next string, _ error) {
	return m.export(ctx, dir, from, limit, false)
}

func (m Mailboxes) export(ctx context.Context, dir notes.Directory, from string, limit int, withSound bool) (items []Item, next string, _ error) {
	page, err := m.Find(ctx, notes.Query{Prefix: notes.TenantPrefix, From: from, Limit: min(limit, batchSize)})
	if err != nil {
		return nil, "", err
	}
	size := 0
	for _, note := range page.Notes {
		if size >= pageBytes {
			page.Next = note.Key
			break
		}
		if tenant, _, _ := notes.ParseKey(note.Key); !tenant.Deleted(dir) && !derived(note.Key) && (withSound || fileOf(note) == nil) {
			item := Item{Note: note, File: fileOf(note)}
			if items = append(items, item); item.File != nil {
				size += item.File.Samples
			}
		}
	}
	err = eachFile(ctx, items, m.load)
	return slices.DeleteFunc(items, func(item Item) bool { return item.Note.Key == "" }), page.Next, err
}

// load follows a note that has changed since it was listed, and empties the item of one that has been deleted.
func (m Mailboxes) load(ctx context.Context, item *Item) (failure error) {
	for item.File != nil {
		if item.Audio, failure = m.Files.Load(ctx, *item.File); failure == nil {
			return nil
		}
		page, err := m.Find(ctx, notes.Named(item.Note.Key))
		if err != nil {
			return err
		}
		was := *item.File
		if *item = (Item{}); len(page.Notes) > 0 {
			*item = Item{Note: page.Notes[0], File: fileOf(page.Notes[0])}
		}
		if item.File != nil && *item.File == was {
			if errors.Is(failure, sounds.ErrMissing) {
				return nil
			}
			return fmt.Errorf("the sound of %s: %w", item.Note.Key, failure)
		}
	}
	return nil
}

// Import adds those of a backup's items whose keys are free, and so may be repeated.
func (m Mailboxes) Import(ctx context.Context, items []Item) error {
	for batch := range slices.Chunk(items, batchSize) {
		if err := m.upload(ctx, batch); err != nil {
			return err
		}
		var txns []notes.Txn
		for _, item := range batch {
			if txns = append(txns, restore(item.Note)); item.File != nil {
				txns = append(txns, uploadOf(*item.File).Discard()) // For one that was there already.
			}
		}
		if _, err := m.Commit(ctx, txns...); err != nil {
			return err
		}
	}
	return nil
}

// upload stores the items' files under drafts.
func (m Mailboxes) upload(ctx context.Context, items []Item) error {
	var drafts []notes.Txn
	for _, item := range items {
		if item.File != nil {
			drafts = append(drafts, uploadOf(*item.File).Begin(0, 0))
		}
	}
	results, err := m.Commit(ctx, drafts...)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(results, func(r notes.Result) bool { return !r.Done }) {
		return ErrUnavailable
	}
	return eachFile(ctx, items, func(ctx context.Context, item *Item) error { return m.Files.Save(ctx, *item.File, item.Audio) })
}

func eachFile(ctx context.Context, items []Item, do func(context.Context, *Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for i := range items {
		if items[i].File != nil {
			group.Go(func() error { return do(ctx, &items[i]) })
		}
	}
	return group.Wait()
}
