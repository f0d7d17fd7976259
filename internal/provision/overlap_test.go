package provision

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

const roundTrip = 70 * time.Millisecond

type distant struct{ store.Client }

func (d distant) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	if !clock.Pause(ctx, roundTrip) { // A sleeper that outlived the test would fail it.
		return store.Result{}, ctx.Err()
	}
	return d.Client.Do(ctx, txn)
}

func TestALargeDirectoryDoesNotWaitOutEachRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far := distant{memory.New()}
		writer := follow(t, far, nil)
		began := time.Now()
		apply(t, writer, phones("acme", 60_000, "x"))
		wrote := time.Now()
		reader := follow(t, far, nil)
		inTurn := time.Duration(len(reader.Current().Table())/chunksPerRequest) * roundTrip
		if write, read := wrote.Sub(began), time.Since(wrote); write >= inTurn || read >= inTurn {
			t.Errorf("writing took %v and reading %v, and the chunks one request after another take %v", write, read, inTurn)
		}
	})
}
