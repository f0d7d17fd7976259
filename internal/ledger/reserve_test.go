package ledger_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/records"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

func TestOrdinaryCallsLeaveRoomForAnEmergencyCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, loop, reserve := ledgertest.New(), looptest.New(), new(ledger.Reserve)
		go reserve.Watch(t.Context(), log)
		calls := callstore.New(parttest.Env(loop, parttest.View(1), 1, parttest.Dead), ledger.NewSession(t.Context(), ledger.SessionConfig{
			Log: log, Self: 1, Run: 1, Uptime: func() time.Duration { return 0 }, Reserve: reserve,
		}), keys.Secret{})
		var last callstore.Version
		expect := func(id ident.CallID, w callstore.Write, want error) {
			t.Helper()
			w.Owned, w.Machine = cluster.Owned{ID: id}, call.New(id)
			got := errors.New("no answer")
			calls.Save([]callstore.Write{w}, func(saves []callstore.Saved, err error) {
				if got = err; err == nil {
					last = saves[0].Version
				}
			})
			if loop.Advance(time.Second); !errors.Is(got, want) {
				t.Errorf("%s: got %v, want %v", id, got, want)
			}
		}
		pending := func(bytes int) {
			log.Inspect(func(replica.Index) { log.State.PretendPending(bytes) })
			time.Sleep(time.Second)
		}

		const limit = 384 << 20 // The manual's, which a member with 2 GB can hold.
		pending(limit)
		expect("early", callstore.Write{}, nil)
		early := last
		pending(limit + 1)
		expect("ordinary", callstore.Write{}, store.ErrBusy)
		expect("emergency", callstore.Write{Insist: true}, nil)
		expect("early", callstore.Write{}, callstore.ErrTaken) // A repeated INVITE must not be refused.
		expect("early", callstore.Write{Was: early, Record: new(records.Record), Done: true}, nil)
		pending(0)
		expect("ordinary", callstore.Write{}, nil)
	})
}
