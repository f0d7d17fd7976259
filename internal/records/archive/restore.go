package archive

import (
	"context"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/ledger"
	"stayline/internal/records"
	"stayline/internal/store/replica"
)

// restoreBytes is about the size of one command. Calls' writes wait behind it in the log.
const restoreBytes = 256 << 10

// Restore adds records, as from a backup, at the pace that the archives keep. Those already there are skipped.
func Restore(ctx context.Context, log replica.Log, all []records.Record) error {
	stored := make([][]byte, len(all))
	for i := range all {
		stored[i] = codec.Encode(&all[i])
	}
	return submit(ctx, log, stored)
}

func submit(ctx context.Context, log replica.Log, stored [][]byte) error {
	for len(stored) > 0 {
		n := 0
		for size := 0; n < len(stored) && size < restoreBytes; n++ {
			size += len(stored[n])
		}
		switch added, err := ledger.Do(ctx, log, &ledger.AddRecords{Bodies: stored[:n]}); {
		case err != nil:
			return err
		case added.OK:
			stored = stored[n:]
		default:
			clock.Pause(ctx, briefPause)
		}
	}
	return nil
}
