package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/records"
	"stayline/internal/store"
)

// Restored records pass through the store as a call's do, but many to a key. Each key that has left the store slows
// every list of the pending records until the next compaction.
const (
	bundlePrefix = records.PendingPrefix + "bundle/"
	bundleSize   = 500
	// maxBundles is how many may wait in the store before Restore waits for the archives.
	maxBundles = 80
)

// Restore adds records, as from a backup, at the pace that the archives keep. Those already there are skipped.
func Restore(ctx context.Context, client store.Client, all []records.Record) error {
	for batch := range slices.Chunk(all, bundleSize) {
		if err := awaitRoom(ctx, client); err != nil {
			return err
		}
		if err := submit(ctx, client, batch); err != nil {
			return err
		}
	}
	return nil
}

func awaitRoom(ctx context.Context, client store.Client) error {
	for {
		result, err := client.Do(ctx, store.Txn{Reads: []store.Query{{Key: bundlePrefix, Prefix: true, CountOnly: true}}})
		if err != nil || result.Pages[0].Count < maxBundles {
			return err
		}
		clock.Pause(ctx, briefPause)
	}
}

func submit(ctx context.Context, client store.Client, batch []records.Record) error {
	txn := store.Txn{Then: []store.Op{pack(batch)}}
	if txn.Check() != nil && len(batch) > 1 { // Too large.
		if err := submit(ctx, client, batch[:len(batch)/2]); err != nil {
			return err
		}
		return submit(ctx, client, batch[len(batch)/2:])
	}
	_, err := client.Do(ctx, txn)
	return err
}

// pack names a bundle by its content, so that none replaces another before the archives have taken it.
func pack(batch []records.Record) store.Op {
	if len(batch) == 1 {
		return batch[0].Put()
	}
	bodies := make([][]byte, len(batch))
	for i := range batch {
		bodies[i] = codec.Encode(&batch[i])
	}
	value := s2.Encode(nil, codec.Encode(bodies))
	return store.Op{Key: fmt.Sprintf("%s%x", bundlePrefix, sha256.Sum256(value)), Value: value}
}

func isBundle(entry store.Entry) bool { return strings.HasPrefix(entry.Key, bundlePrefix) }

// unpack returns the stored records of a pending entry.
func unpack(entry store.Entry) ([][]byte, error) {
	if !isBundle(entry) {
		return [][]byte{entry.Value}, nil
	}
	value, err := s2.Decode(nil, entry.Value)
	if err != nil {
		return nil, err
	}
	return codec.Decode[[][]byte](value)
}
