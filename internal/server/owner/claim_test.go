package owner

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/spool"
	"stayline/internal/server/takeover"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
)

// counting notes how many bids each claim has.
type counting struct {
	*ledgertest.Log
	bids []int
}

func (c *counting) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	for _, command := range ledger.Commands(batch) {
		if claim, ok := command.(*ledger.Claim); ok {
			c.bids = append(c.bids, len(claim.Bids))
		}
	}
	c.Log.Propose(ctx, batch, urgent, done)
}

func TestSilentCallsAreClaimedTogetherAndAChangedOneCostsOnlyItself(t *testing.T) {
	var bids []takeover.Bid
	won, log := map[ident.CallID]bool{}, &counting{Log: ledgertest.New()}
	other := log.Session(t.Context(), 2)
	for i := range callstore.MaxClaims + 2 {
		id := ident.CallID(fmt.Sprint(i))
		saved, err := ledgertest.Submit(other, &ledger.Save{Writes: []ledger.Write{{Call: ledger.Call{ID: id, Offered: true, Value: []byte{0}}}}})
		nettest.Must(t, err)
		bids = append(bids, takeover.Bid{Was: cluster.Owned{ID: id, Owner: 2, Epoch: 1, Serial: saved.Serial}, Done: func(ok bool) { won[id] = ok }})
	}
	last, loop := &bids[len(bids)-1].Was, looptest.New()
	last.Serial--
	env := parttest.Env(loop, parttest.View(1), 1, parttest.Dead)
	calls := callstore.New(env, ledgertest.SessionOn(t.Context(), log, 1), keys.Secret{})
	New(Config{Env: env, Store: spool.New(spool.Config{Env: env, Store: calls}), Takeover: takeover.New(env, takeover.Effects{})}).Claim(bids)
	loop.Advance(0)
	if want := []int{callstore.MaxClaims, 2}; !slices.Equal(log.bids, want) {
		t.Errorf("the commands had %v bids, want %v", log.bids, want)
	}
	for _, b := range bids {
		if ok, settled := won[b.Was.ID]; !settled || ok != (b.Was.ID != last.ID) {
			t.Errorf("call %s: settled %t, won %t", b.Was.ID, settled, ok)
		}
	}
}

// A call that is offered twice in a short time may still have a claim pending for its first offer.
func TestABidForALaterVersionWaitsForAStaleClaim(t *testing.T) {
	log, loop := ledgertest.New(), looptest.New()
	other := log.Session(t.Context(), 2)
	var serial ident.Serial
	for _, id := range []ident.CallID{"a", "b", "call"} {
		saved, err := ledgertest.Submit(other, &ledger.Save{Writes: []ledger.Write{{Call: ledger.Call{ID: id, Offered: true, Value: []byte{0}}}}})
		nettest.Must(t, err)
		serial = saved.Serial
	}
	env := parttest.Env(loop, parttest.View(1), 1, parttest.Dead)
	o := New(Config{Env: env, Store: spool.New(spool.Config{Env: env, Store: callstore.New(env, log.Session(t.Context(), 1), keys.Secret{})}), Takeover: takeover.New(env, takeover.Effects{})})
	var settled, won []int
	for i, age := range []ident.Serial{2, 1, 0, 0, 1} {
		o.claim(takeover.Bid{Was: cluster.Owned{ID: "call", Owner: 2, Epoch: 1, Serial: serial - age}, Done: func(ok bool) {
			if settled = append(settled, i); ok {
				won = append(won, i)
			}
		}})
	}
	loop.Advance(0)
	if slices.Sort(settled); !slices.Equal(settled, []int{0, 1, 2, 3, 4}) || !slices.Equal(won, []int{2}) {
		t.Errorf("the bids %v were settled, and %v won", settled, won)
	}
}
