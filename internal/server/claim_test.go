package server

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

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
	var bids []bid
	won := map[ident.CallID]bool{}
	for i := range mostTogether + 2 {
		id := ident.CallID(fmt.Sprint(i))
		bids = append(bids, bid{was: cluster.Owned{ID: id, Owner: 2, Epoch: 1}, done: func(ok bool) { won[id] = ok }})
	}
	last, loop := bids[len(bids)-1].was, looptest.New()
	session, self := &contested{changed: last.Key()}, cluster.Server{Incarnation: 1}
	s := New(Config{Self: self, Loop: loop, Log: slog.New(slog.DiscardHandler), Store: session}, &cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: self}})
	s.claimTogether(bids)
	loop.Advance(0)
	if want := []int{mostTogether, 2, 1, 1}; !slices.Equal(session.claims, want) {
		t.Errorf("the transactions had %v claims, want %v", session.claims, want)
	}
	for _, b := range bids {
		if ok, settled := won[b.was.ID]; !settled || ok != (b.was.ID != last.ID) {
			t.Errorf("call %s: settled %t, won %t", b.was.ID, settled, ok)
		}
	}
}
