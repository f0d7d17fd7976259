package callstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/server/part/parttest"
	"stayline/internal/store"
)

// busy refuses its first batches.
type busy struct {
	*ledgertest.Log
	refusals int
}

func (b *busy) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	if b.refusals--; b.refusals >= 0 {
		header := 1 // Alone it takes the batch's number, and saves nothing.
		for _, refusal := b.State.Vet(batch[:header]); refusal != nil; _, refusal = b.State.Vet(batch[:header]) {
			header++
		}
		b.Log.Propose(ctx, batch[:header], urgent, func([]byte, error) { done(nil, store.ErrBusy) })
		return
	}
	b.Log.Propose(ctx, batch, urgent, done)
}

func TestOnlyAnAdmissionThatInsistsWaitsForABusyLedger(t *testing.T) {
	for insist, want := range map[bool]error{false: store.ErrBusy, true: nil} {
		loop := looptest.New()
		session := ledgertest.SessionOn(t.Context(), &busy{ledgertest.New(), 3}, 1)
		calls, got := New(parttest.Env(loop, parttest.View(1), 1, parttest.Dead), session, keys.Secret{}), errors.New("no answer")
		calls.Save([]Write{{Owned: cluster.Owned{ID: "a"}, Machine: call.New("a"), Insist: insist}}, func(_ []Saved, err error) { got = err })
		if loop.Advance(time.Second); !errors.Is(got, want) {
			t.Errorf("with Insist %t: got %v, want %v", insist, got, want)
		}
	}
}
