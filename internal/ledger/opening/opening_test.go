package opening_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/opening"
	"stayline/internal/ledger/opening/openingtest"
	"stayline/internal/operation/localcluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/memory"
	"stayline/internal/store/replica"
	"stayline/internal/store/storetest"
)

// oldKeys starts the fixture's members without a ledger or an archive, and reads the root store as the crash left it.
func oldKeys(t *testing.T) []store.Entry {
	dir := t.TempDir()
	openingtest.Unpack(t, "../../../cmd/stayline/testdata/format1/crashed.tar.zst", dir)
	old, err := localcluster.Open(filepath.Join(dir, "cluster"))
	nettest.Must(t, err)
	var client *etcd.Client
	for _, node := range old.Nodes {
		secret, err := keys.Load(node.SecretFile)
		nettest.Must(t, err)
		config := etcd.Config{Name: node.Name, Endpoint: node.Endpoint, Secret: secret, DataDir: node.DataDir, Log: storetest.Log(t)}
		for _, founder := range node.Members {
			config.Members = append(config.Members, cluster.Member(founder))
		}
		client, err = etcd.Dial(t.Context(), config)
		nettest.Must(t, err)
		defer client.Close()
		voter, err := member.Start(t.Context(), member.Config{Store: client, Founders: config.Members, DataDir: node.DataDir, Log: config.Log})
		nettest.Must(t, err)
		defer voter.Close()
	}
	return storetest.Do(t, client, store.Txn{Reads: []store.Query{{Prefix: true}}}).Pages[0].Entries
}

// crashing is both logs as one member sees them. It ends the member's run just after some number of requests.
type crashing struct {
	*memory.Store
	replica.Log
	book  *ledgertest.Log
	left  int
	crash context.CancelFunc
}

func (c *crashing) count() {
	if c.left--; c.left == 0 {
		c.crash()
	}
}

func (c *crashing) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	defer c.count()
	return c.Store.Do(ctx, txn)
}

func (c *crashing) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	defer c.count()
	c.Log.Propose(ctx, batch, urgent, done)
}

func TestACrashAtAnyStepLosesNothing(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	entries, counts := oldKeys(t), map[string]int{}
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Key, "/")
		counts[prefix]++
	}
	if counts["owned"] == 0 || counts["use"] == 0 || counts["reg"] == 0 || counts["record"] == 0 {
		t.Fatalf("the fixture lacks something: %v", counts)
	}
	for steps, crashed := 1, true; crashed; steps++ {
		ctx, crash := context.WithCancel(t.Context())
		book := ledgertest.Unopened()
		c := &crashing{memory.New(), book, book, steps, crash}
		for _, entry := range entries {
			storetest.Do(t, c.Store, store.Txn{Then: []store.Op{{Key: entry.Key, Value: entry.Value}}})
		}
		opening.Run(ctx, c, c, slog.New(slog.DiscardHandler))
		crashed = ctx.Err() != nil
		crash()
		opening.Run(t.Context(), c.Store, c.Log, slog.New(slog.DiscardHandler))
		t.Run(fmt.Sprint(steps), func(t *testing.T) { check(t, c, entries, counts) })
	}
}

func check(t *testing.T, c *crashing, entries []store.Entry, counts map[string]int) {
	uses, bindings, calls := 0, 0, ledger.Inspect(c.book.State, &ledger.ListCalls{}).Calls
	for _, listed := range calls {
		uses += len(listed.Uses) + len(listed.Absorbed)
	}
	for _, n := range ledger.Inspect(c.book.State, &ledger.Count{}).Bindings {
		bindings += n
	}
	got := fmt.Sprint(len(calls), uses, bindings, len(c.book.State.Pending(0)))
	if want := fmt.Sprint(counts["owned"], counts["use"], counts["bound"], counts["record"]); got != want {
		t.Fatalf("the calls, uses, bindings and records are %s, but were %s", got, want)
	}
	heir := c.book.Session(t.Context(), 1000)
	for _, listed := range calls {
		fenced, err := ledgertest.Submit(heir, &ledger.Fence{Server: listed.Owner})
		nettest.Must(t, err)
		claimed, err := ledgertest.Submit(heir, &ledger.Claim{Bids: []ledger.Bid{{ID: listed.ID, Serial: listed.Serial}}})
		nettest.Must(t, err)
		if _, err := call.Decode(claimed.Values[0]); err != nil || fenced.LastAlive.IsZero() {
			t.Errorf("call %s: %v; its owner was last alive at %v", listed.ID, err, fenced.LastAlive)
		}
	}
	for _, entry := range entries {
		switch prefix, id, _ := strings.Cut(entry.Key, "/"); prefix {
		case "head":
			saved, err := ledgertest.Submit(heir, &ledger.Save{Writes: []ledger.Write{{Call: ledger.Call{ID: ident.CallID(id)}}}})
			if err != nil || saved.Refusal != ledger.Taken {
				t.Errorf("call %s could be admitted again: %v", id, err)
			}
			fallthrough
		case "owned", "call", "use", "reg", "bound", "record", "alive", "writer":
			if storetest.Get(t, c.Store, entry.Key).Rev != 0 {
				t.Errorf("%s is left", entry.Key)
			}
		}
	}
}

func TestTheOwnerOfACallIsListedAgainAfterTheLogsHaveParted(t *testing.T) {
	root, log := memory.New(), ledgertest.Unopened()
	opening.Run(t.Context(), root, log, storetest.Log(t))
	view := func() *cluster.View {
		result := storetest.Do(t, root, store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
		view, err := new(cluster.View).With(result.Rev, result.Pages[0].Entries)
		nettest.Must(t, err)
		return view
	}
	live, join := view().Join(cluster.Server{Name: "s1"})
	storetest.Do(t, root, join)
	for _, owner := range []ident.Incarnation{live.Incarnation, 7} {
		_, err := ledgertest.Submit(log.Session(t.Context(), owner), &ledger.Save{Writes: []ledger.Write{{Call: ledger.Call{ID: ident.CallID(fmt.Sprint(owner))}}}})
		nettest.Must(t, err)
	}
	opening.Run(t.Context(), root, log, storetest.Log(t))
	if now := view(); !now.Live(live.Incarnation) || !now.Servers[7].Fenced || now.Last != 7 {
		t.Errorf("the view is %+v", now)
	}
}
