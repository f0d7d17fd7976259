package owner

import (
	"fmt"
	"slices"
	"testing"

	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/takeover"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// contested is a store in which one ownership record has changed. It counts the claims in each transaction.
type contested struct {
	changed string
	claims  []int
}

func (c *contested) Submit(txn store.Txn, done func(store.Result)) {
	c.claims = append(c.claims, len(txn.If))
	lost := slices.ContainsFunc(txn.If, func(cond store.Cond) bool { return cond.Key == c.changed })
	done(store.Result{OK: !lost, Pages: make([]store.Page, len(txn.Reads)), Err: txn.Check()})
}

func TestSilentCallsAreClaimedTogetherAndAChangedOneCostsOnlyItself(t *testing.T) {
	var bids []takeover.Bid
	won := map[ident.CallID]bool{}
	for i := range callstore.MaxClaims + 2 {
		id := ident.CallID(fmt.Sprint(i))
		bids = append(bids, takeover.Bid{Was: cluster.Owned{ID: id, Owner: 2, Epoch: 1}, Done: func(ok bool) { won[id] = ok }})
	}
	last, loop := bids[len(bids)-1].Was, looptest.New()
	session := &contested{changed: last.Key()}
	env := parttest.Env(loop, parttest.View(1), 1, session)
	New(Config{Env: env, Store: callstore.New(env), Takeover: takeover.New(env, nil, takeover.Effects{})}).Claim(bids)
	loop.Advance(0)
	if want := []int{callstore.MaxClaims, 2, 1, 1}; !slices.Equal(session.claims, want) {
		t.Errorf("the transactions had %v claims, want %v", session.claims, want)
	}
	for _, b := range bids {
		if ok, settled := won[b.Was.ID]; !settled || ok != (b.Was.ID != last.ID) {
			t.Errorf("call %s: settled %t, won %t", b.Was.ID, settled, ok)
		}
	}
}
