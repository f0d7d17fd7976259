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
	maxBacklog = 10_000
)

// Restore adds records, as from a backup, at the pace that the archives keep. Those already there are skipped.
func Restore(ctx context.Context, client store.Client, all []records.Record) error {
	for batch := range slices.Chunk(all, submitBatch) {
		if err := submit(ctx, client, batch); err != nil {
			return err
		}
		for {
			result, err := client.Do(ctx, store.Txn{Reads: []store.Query{{Key: records.PendingPrefix, Prefix: true, CountOnly: true}}})
			if err != nil {
				return err
			}
			if result.Pages[0].Count < maxBacklog {
				break
			}
			clock.Pause(ctx, briefPause/4)
		}
	}
	return nil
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
