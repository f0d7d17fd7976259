package archive

import (
	"context"
	"slices"

	"stayline/internal/clock"
	"stayline/internal/records"
	"stayline/internal/store"
)

const (
	submitBatch = 500
	// maxBacklog is how many records may wait in the store before Restore waits for the archives.
	maxBacklog = 20_000
)

// Restore adds records, as from a backup, at the pace that the archives keep. Those already there are skipped.
func Restore(ctx context.Context, client store.Client, all []records.Record) error {
	for part := range slices.Chunk(all, maxBacklog/2) {
		if err := awaitRoom(ctx, client); err != nil {
			return err
		}
		for batch := range slices.Chunk(part, submitBatch) {
			if err := submit(ctx, client, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitRoom counts seldom, since a count walks past every record that has lately left the store, and no write applies meanwhile.
func awaitRoom(ctx context.Context, client store.Client) error {
	for {
		result, err := client.Do(ctx, store.Txn{Reads: []store.Query{{Key: records.PendingPrefix, Prefix: true, CountOnly: true}}})
		if err != nil || result.Pages[0].Count < maxBacklog {
			return err
		}
		clock.Pause(ctx, collectEvery)
	}
}

func submit(ctx context.Context, client store.Client, batch []records.Record) error {
	var txn store.Txn
	for _, record := range batch {
		txn.Then = append(txn.Then, record.Put())
	}
	if txn.Check() != nil && len(batch) > 1 { // Too large, or an id comes twice.
		if err := submit(ctx, client, batch[:len(batch)/2]); err != nil {
			return err
		}
		return submit(ctx, client, batch[len(batch)/2:])
	}
	_, err := client.Do(ctx, txn)
	return err
}
