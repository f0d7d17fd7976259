package feed

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/events"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

var acme, namesake = notes.Tenant{Name: "acme"}, notes.Tenant{Name: "acme", After: 1}

type site struct {
	*testing.T
	*Feed
}

func newSite(t *testing.T) site {
	root, view := memory.New(), &atomic.Pointer[cluster.View]{}
	view.Store(&cluster.View{})
	go root.Mirror(t.Context(), cluster.Prefix, func(rev store.Revision, changes []store.Entry) {
		next, _ := view.Load().With(rev, changes)
		view.Store(next)
	})
	return site{t, &Feed{Book: ledger.Notebook{Log: ledgertest.New()}, Store: root, View: view.Load}}
}

func (s site) follow(tenant notes.Tenant) *Follower {
	follower, err := s.Follow(s.Context(), tenant)
	nettest.Must(s, err)
	return follower
}

func (s site) add(tenant notes.Tenant, types ...events.Type) {
	var txn notes.Txn
	for _, what := range types {
		txn.Put = append(txn.Put, (&events.Event{Type: what, At: clock.Now()}).Notes(tenant)...)
	}
	s.commit(txn)
}

func (s site) commit(txn notes.Txn) {
	_, err := s.Book.Commit(s.Context(), txn)
	nettest.Must(s, err)
}

func (s site) expect(follower *Follower, want string) {
	s.Helper()
	items, err := follower.Next(s.Context(), time.Second)
	var got []events.Type
	for _, item := range items[:min(len(items), 3)] {
		got = append(got, item.Type)
	}
	if err != nil || fmt.Sprint(got) != want {
		s.Errorf("got %v and %v, want %s", got, err, want)
	}
}

func TestAFollowerGetsItsOwnEventsOnceAndGoesOnFromAnyPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.add(acme, "unwanted")
		own, later, all := s.follow(acme), s.follow(namesake), s.follow(notes.Tenant{})
		s.add(acme, "a", "b")
		s.add(namesake, "c")
		s.expect(own, "[a b]")
		s.expect(own, "[]")
		s.expect(later, "[c]")
		s.expect(all, "[a b c]")

		s.add(acme, "d")
		resumed := s.follow(acme)
		resumed.At, _ = ParsePosition(own.At.String())
		s.expect(resumed, "[d]")
	})
}

func TestAFollowerIsToldOfEachWayToMissEvents(t *testing.T) {
	for want, meanwhile := range map[string]func(site){
		"[gap new]": func(s site) {
			s.add(acme, "old")
			time.Sleep(Kept)
			s.add(acme, "new")
			expired, err := Expired(s.Context(), s.Book, clock.Now())
			nettest.Must(s, err)
			s.commit(notes.Txn{Put: expired})
		},
		"[gap  ]": func(s site) { s.add(acme, make([]events.Type, notes.LogLength+1)...) },
		"[gap]":   func(site) { time.Sleep(2 * followTime) },
		"[]":      func(site) { time.Sleep(followTime + time.Hour) },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t)
			follower := s.follow(acme)
			meanwhile(s)
			s.expect(follower, want)
		})
	}
}

func TestAPositionInAnotherLogGivesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		former := s.follow(acme).At
		time.Sleep(time.Second)
		for tenant, from := range map[notes.Tenant]Position{{Name: "acme", After: clock.Now().UnixMilli()}: former, acme: {former.Since, former.Number + 5}} {
			resumed := s.follow(tenant)
			resumed.Resume(from)
			s.expect(resumed, "[gap]")
			s.add(tenant, "new")
			s.expect(resumed, "[new]")
		}
	})
}
