package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/store"
	"stayline/internal/store/memory"
	"stayline/internal/store/storetest"
)

// TestConformance holds both implementations to the same contract.
func TestConformance(t *testing.T) {
	c := storetest.New(t, 3)
	c.Up(1, 2, 3)
	for implementation, client := range map[string]store.Client{"memory": memory.New(), "etcd": c.Client(t)} {
		for name, test := range map[string]func(*testing.T, store.Client){
			"conditions": conditions, "queries": queries, "limits": limits, "order": order, "race": race,
			"fence": fence, "closed": closed, "mirror": mirror, "history": history,
		} {
			t.Run(implementation+"/"+name, func(t *testing.T) { test(t, client) })
		}
	}
}

func session(t *testing.T, client store.Client, writer ident.Incarnation) store.Session {
	storetest.Do(t, client, storetest.Put(store.WriterKey(writer), ""))
	return client.Session(t.Context(), writer)
}

// submit sends transactions back to back, and waits for them all.
func submit(s store.Session, txns ...store.Txn) []store.Result {
	var waiting sync.WaitGroup
	results := make([]store.Result, len(txns))
	for i, txn := range txns {
		waiting.Add(1)
		s.Submit(txn, func(result store.Result) {
			results[i] = result
			waiting.Done()
		})
	}
	waiting.Wait()
	return results
}

func swap(key string, rev store.Revision, value string) store.Txn {
	txn := storetest.Put(key, value)
	txn.If, txn.Reads = []store.Cond{{Key: key, Rev: rev}}, []store.Query{{Key: key}}
	return txn
}

func conditions(t *testing.T, client store.Client) {
	created := storetest.Do(t, client, swap("cond", 0, "a"))
	if seen := created.Pages[0].Entries[0]; !created.OK || seen.Rev != created.Rev || string(seen.Value) != "a" {
		t.Fatalf("creating: %+v", created)
	}
	if again := storetest.Do(t, client, swap("cond", 0, "b")); again.OK || string(again.Pages[0].Entries[0].Value) != "a" {
		t.Fatalf("creating again: %+v", again)
	}
	for rev, holds := range map[store.Revision]bool{0: false, created.Rev: true, created.Rev + 1: false} {
		if storetest.Do(t, client, store.Txn{If: []store.Cond{{Key: "cond", Rev: rev}}}).OK != holds {
			t.Errorf("a read's condition on revision %d is not %v", rev, holds)
		}
	}
	storetest.Do(t, client, store.Txn{If: []store.Cond{{Key: "cond", Rev: created.Rev}}, Then: []store.Op{{Key: "cond", Delete: true}}})
	if left := storetest.Get(t, client, "cond"); left.Rev != 0 {
		t.Fatalf("deleted, but %+v is left", left)
	}
}

func keysOf(entries []store.Entry) (keys []string) {
	for _, entry := range entries {
		if entry.Deleted {
			entry.Key = "-" + entry.Key
		}
		keys = append(keys, entry.Key)
	}
	return keys
}

func queries(t *testing.T, client store.Client) {
	storetest.Do(t, client, store.Txn{Then: []store.Op{{Key: "q"}, {Key: "q/c"}, {Key: "q/a"}, {Key: "q/b", Fleeting: true}, {Key: "q0"}}})
	for query, want := range map[store.Query]string{
		{Key: "q"}:                                 "[q] 0 false",
		{Key: "q/"}:                                "[] 0 false",
		{Key: "q/", Prefix: true}:                  "[q/a q/b q/c] 0 false",
		{Key: "q/", Prefix: true, Limit: 2}:        "[q/a q/b] 0 true",
		{Key: "q/", Prefix: true, Limit: 3}:        "[q/a q/b q/c] 0 false",
		{Key: "q/", Prefix: true, After: "q/a"}:    "[q/b q/c] 0 false",
		{Key: "q/", Prefix: true, After: "a"}:      "[q/a q/b q/c] 0 false",
		{Key: "q/", Prefix: true, After: "z"}:      "[] 0 false",
		{Key: "q/", Prefix: true, CountOnly: true}: "[] 3 false",
	} {
		page := storetest.Do(t, client, store.Txn{Reads: []store.Query{query}}).Pages[0]
		if got := fmt.Sprint(keysOf(page.Entries), page.Count, page.More); got != want {
			t.Errorf("%+v gave %s, not %s", query, got, want)
		}
	}
}

func limits(t *testing.T, client store.Client) {
	var largest store.Txn
	for i := range store.MaxOps {
		largest.Then = append(largest.Then, store.Op{Key: fmt.Sprintf("big/%04d", i), Value: make([]byte, store.MaxBytes/store.MaxOps-8)})
	}
	storetest.Do(t, client, largest)
	largest.Then[0].Value = make([]byte, 1024)
	for _, txn := range []store.Txn{largest, storetest.Put("", ""), {Then: []store.Op{{Key: "twice"}, {Key: "twice", Delete: true}}}} {
		if _, err := client.Do(t.Context(), txn); !errors.Is(err, store.ErrInvalid) {
			t.Errorf("got %v, not ErrInvalid", err)
		}
	}
}

func order(t *testing.T, client store.Client) {
	var txns []store.Txn
	for i := range 300 {
		txns = append(txns, storetest.Put("order/"+strconv.Itoa(i%7), strconv.Itoa(i)))
	}
	results := submit(session(t, client, 1), txns...)
	for i, result := range results {
		if !result.OK || i >= 7 && result.Rev <= results[i-7].Rev {
			t.Fatalf("write %d: %+v", i, result)
		}
	}
	if last := storetest.Get(t, client, "order/5"); string(last.Value) != "299" {
		t.Fatalf("the last write lost: %+v", last)
	}
}

func race(t *testing.T, client store.Client) {
	var txns []store.Txn
	for i := range 60 {
		txns = append(txns, swap("race/"+strconv.Itoa(i/3), 0, strconv.Itoa(i)))
	}
	for i, result := range submit(session(t, client, 2), txns...) {
		if result.OK != (i%3 == 0) || string(result.Pages[0].Entries[0].Value) != strconv.Itoa(i-i%3) {
			t.Errorf("claim %d: %+v", i, result)
		}
	}
}

func fence(t *testing.T, client store.Client) {
	s := session(t, client, 3)
	submit(s, storetest.Put("fence", "before"))
	storetest.Do(t, client, store.Txn{Then: []store.Op{{Key: store.WriterKey(3), Delete: true}}})
	// A session that never wrote expects an empty counter, which a missing one must not pass for.
	for _, s := range []store.Session{s, s, client.Session(t.Context(), 3)} {
		for _, urgent := range []bool{true, false} {
			write := storetest.Put("fence", "after")
			write.Urgent = urgent
			if result := submit(s, write)[0]; !errors.Is(result.Err, store.ErrFenced) {
				t.Errorf("a fenced write gave %+v", result)
			}
		}
	}
	if got := storetest.Get(t, client, "fence"); string(got.Value) != "before" {
		t.Fatalf("a fenced write applied: %+v", got)
	}
}

func closed(t *testing.T, client store.Client) {
	ctx, cancel := context.WithCancel(t.Context())
	s := client.Session(ctx, 4)
	cancel()
	for _, result := range submit(s, storetest.Put("closed", ""), store.Txn{Reads: []store.Query{{Key: "closed"}}}) {
		if !errors.Is(result.Err, store.ErrClosed) {
			t.Errorf("got %+v", result)
		}
	}
}

func mirror(t *testing.T, client store.Client) {
	storetest.Do(t, client, storetest.Put("mirror/a", ""))
	calls := make(chan []store.Entry, 16)
	go client.Mirror(t.Context(), "mirror/", func(_ store.Revision, changes []store.Entry) { calls <- changes })
	seen := <-calls
	storetest.Do(t, client, storetest.Put("mirrorless", ""))
	storetest.Do(t, client, store.Txn{Then: []store.Op{{Key: "mirror/b"}, {Key: "mirror/a", Delete: true}}})
	storetest.Do(t, client, storetest.Put("mirror/c", ""))
	for len(seen) < 4 {
		seen = append(seen, <-calls...)
	}
	if got := keysOf(seen); !slices.Equal(got, []string{"mirror/a", "mirror/b", "-mirror/a", "mirror/c"}) {
		t.Fatal(got)
	}
}

func history(t *testing.T, client store.Client) {
	storetest.Do(t, client, storetest.Put("history/0", ""))
	from := storetest.Do(t, client, storetest.Put("history/1", "")).Rev
	storetest.Do(t, client, store.Txn{Then: []store.Op{{Key: "history/1", Delete: true}}})
	var seen []store.Entry
	enough := errors.New("enough")
	err := client.History(t.Context(), "history/", from, func(change store.Entry) error {
		if seen = append(seen, change); len(seen) == 2 {
			return enough
		}
		return nil
	})
	if got := keysOf(seen); !errors.Is(err, enough) || !slices.Equal(got, []string{"history/1", "-history/1"}) {
		t.Fatal(got, err)
	}
}
