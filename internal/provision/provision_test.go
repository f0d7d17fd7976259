package provision

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"stayline/internal/base/keys"
	"stayline/internal/provision/directory"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

var secret = keys.NewSecret()

func follow(t *testing.T, client store.Client, changed func(directory.Directory)) *Provisioning {
	t.Helper()
	p := New(Config{Store: client, Secret: secret, Changed: changed, Log: slog.New(slog.DiscardHandler)})
	if err := p.Follow(t.Context()); err != nil {
		t.Fatal(err)
	}
	return p
}

func phones(tenant string, count int, password string) directory.Change {
	var change directory.Change
	for i := range count {
		change.Phones = append(change.Phones, directory.PhoneRow{Tenant: tenant, Domain: tenant + ".example", Extension: fmt.Sprint(10000 + i), Password: password})
	}
	return change
}

func apply(t *testing.T, p *Provisioning, change directory.Change) Outcome {
	t.Helper()
	outcome, err := p.Apply(t.Context(), change, Options{})
	if err != nil {
		t.Error(err)
	}
	return outcome
}

func count(s *directory.Snapshot, tenant string) int {
	return len(slices.Collect(s.Refs(directory.KindPhone, tenant, "")))
}

func stored(t *testing.T, client store.Client) []store.Entry {
	t.Helper()
	result, err := client.Do(t.Context(), store.Txn{Reads: []store.Query{{Key: "provision/", Prefix: true}}})
	if err != nil {
		t.Fatal(err)
	}
	return result.Pages[0].Entries
}

// meddler passes each write through a function.
type meddler struct {
	store.Client
	write writer
}

type writer func(ctx context.Context, txn store.Txn) (store.Result, error)

// oneByOne puts a change's writes in an order, so that they can be counted.
func oneByOne(write writer) writer {
	var mu sync.Mutex
	return func(ctx context.Context, txn store.Txn) (store.Result, error) {
		mu.Lock()
		defer mu.Unlock()
		return write(ctx, txn)
	}
}

func (m meddler) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	if len(txn.Then) == 0 {
		return m.Client.Do(ctx, txn)
	}
	return m.write(ctx, txn)
}

func TestConcurrentChangesAllSurviveWhole(t *testing.T) {
	const writers, each = 6, 3000
	client := memory.New()
	reader := follow(t, client, func(d directory.Directory) {
		if total := count(d.(*directory.Snapshot), ""); total%each != 0 {
			t.Errorf("a node saw %d phones: part of a change", total)
		}
	})
	var group sync.WaitGroup
	for i := range writers {
		p := follow(t, client, nil)
		group.Go(func() { apply(t, p, phones(fmt.Sprint("t", i), each, "x")) })
	}
	group.Wait()
	if err := reader.Await(t.Context(), writers); err != nil || count(reader.Current(), "") != writers*each {
		t.Fatalf("%d phones, %v", count(reader.Current(), ""), err)
	}
	if entries, chunks := len(stored(t, client)), len(reader.Current().Table()); entries != chunks+1 {
		t.Errorf("%d keys for %d chunks and a manifest", entries, chunks)
	}
}

func TestAWriterThatDiesAtAnyWriteLeavesAllOrNothing(t *testing.T) {
	const size = 15000
	for survived := 0; ; survived++ {
		client, writes := memory.New(), 0
		apply(t, follow(t, client, nil), phones("old", 10, "x"))
		dying := follow(t, meddler{client, oneByOne(func(ctx context.Context, txn store.Txn) (store.Result, error) {
			if writes++; writes > survived {
				return store.Result{}, errors.New("dead")
			}
			return client.Do(ctx, txn)
		})}, nil)
		_, err := dying.Apply(t.Context(), phones("new", size, "x"), Options{})
		heir := follow(t, client, nil)
		if got := count(heir.Current(), "new"); err == nil && got != size || err != nil && got != 0 {
			t.Fatalf("after %d writes: %d phones, %v", survived, got, err)
		}
		apply(t, heir, phones("old", 1, "y"))
		if entries, chunks := len(stored(t, client)), len(heir.Current().Table()); entries != chunks+1 {
			t.Errorf("after %d writes: %d keys for %d chunks", survived, entries, chunks)
		}
		if writes <= survived {
			return
		}
	}
}

func TestAWriteThatAppliesTwiceCountsOnce(t *testing.T) {
	client := memory.New()
	p := follow(t, meddler{client, func(ctx context.Context, txn store.Txn) (store.Result, error) {
		_, _ = client.Do(ctx, txn)
		return client.Do(ctx, txn)
	}}, nil)
	if outcome := apply(t, p, phones("a", 5, "x")); outcome.Version != 1 || outcome.Diff.Added != 6 {
		t.Errorf("%+v", outcome)
	}
}

func TestChangingOnePhoneWritesLittle(t *testing.T) {
	client := memory.New()
	var written atomic.Int64
	p := follow(t, meddler{client, func(ctx context.Context, txn store.Txn) (store.Result, error) {
		for _, op := range txn.Then {
			written.Add(int64(len(op.Value)))
		}
		return client.Do(ctx, txn)
	}}, nil)
	apply(t, p, phones("a", 30000, "x"))
	written.Store(0)
	if apply(t, p, phones("a", 1, "y")); written.Load() == 0 || written.Load() > 100<<10 {
		t.Errorf("wrote %d bytes", written.Load())
	}
}

func TestTheStoreHoldsNoSecretInTheClear(t *testing.T) {
	client := memory.New()
	p := follow(t, client, nil)
	apply(t, p, directory.Change{File: directory.File{Trunks: []directory.Trunk{{Name: "t", Host: "h", Username: "u", Password: "carrier-secret"}}}})
	for _, entry := range stored(t, client) {
		if bytes.Contains(entry.Value, []byte("carrier-secret")) {
			t.Errorf("%s holds the password", entry.Key)
		}
	}
	if trunk, _ := follow(t, client, nil).Current().Trunk("t"); trunk.Password != "carrier-secret" {
		t.Errorf("another node reads %+v", trunk)
	}
	if New(Config{Store: client, Secret: keys.NewSecret()}).Follow(t.Context()) == nil {
		t.Error("another secret opens the provisioning")
	}
}

func TestTheWorkOnAChangeEndsWithItsRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	change, checked := phones("acme", 100, "x"), 0
	for i := range change.Phones {
		change.Phones[i].Forward = &directory.Forward{Busy: "+12125550100"}
	}
	change.CheckForward = func(directory.Directory, string, string, directory.Destination) string {
		checked++
		cancel()
		return ""
	}
	if _, err := follow(t, memory.New(), nil).Apply(ctx, change, Options{DryRun: true}); !errors.Is(err, context.Canceled) || checked != 1 {
		t.Errorf("%d forwards were checked, and the error is %v", checked, err)
	}
}
