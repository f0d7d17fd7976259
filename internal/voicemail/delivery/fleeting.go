package delivery

import (
	"context"
	"slices"

	"stayline/internal/call/order"
	"stayline/internal/events/feed"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/voicemail/mailbox"
)

// forget deletes old events, the keys of calls that were placed long ago and the notes of empty messages, while the member leads.
func (c Config) forget(ctx context.Context) error {
	if !c.Leads() {
		return nil
	}
	deletions, err := feed.Expired(ctx, c.Copy, c.Now())
	for note, err := range ledger.EachNote(ctx, c.Copy, order.PlacedPrefix) {
		if err != nil {
			return err
		}
		if order.Forgotten(note, c.Now()) {
			deletions = append(deletions, notes.Note{Key: note.Key})
		}
	}
	for note, err := range ledger.EachNote(ctx, c.Copy, mailbox.EmptyPrefix) {
		if err != nil {
			return err
		}
		if draft := mailbox.ReadDraft(note); draft != nil && c.outlived(draft) {
			deletions = append(deletions, notes.Note{Key: note.Key})
		}
	}
	for batch := range slices.Chunk(deletions, batchSize) {
		if err == nil {
			_, err = c.commit(ctx, notes.Txn{Put: batch})
		}
	}
	return err
}

// outlived reports whether a message would have been deleted by now.
func (c Config) outlived(draft *mailbox.Draft) bool {
	dir := c.Directory()
	tenant, _ := dir.Tenant(draft.Box.Tenant.Name)
	return draft.Box.Tenant.Deleted(dir) || tenant.MessageDays > 0 && draft.At.Before(c.Now().AddDate(0, 0, -int(tenant.MessageDays)))
}
