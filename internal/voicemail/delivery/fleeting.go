package delivery

import (
	"context"
	"slices"

	"stayline/internal/call/order"
	"stayline/internal/events/feed"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
)

// forget deletes old events, and the keys of calls that were placed long ago, while the member leads.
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
	for batch := range slices.Chunk(deletions, batchSize) {
		if err == nil {
			_, err = c.commit(ctx, notes.Txn{Put: batch})
		}
	}
	return err
}
