package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/capture"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sounds"
	"stayline/internal/store"
	"stayline/internal/store/memory"
	"stayline/internal/voicemail"
)

// harness is three nodes' admin services over one in-memory store.
type harness struct {
	*testing.T
	store     store.Client
	ledger    *ledgertest.Log
	sessions  map[ident.Incarnation]*ledger.Session
	view      atomic.Pointer[cluster.View]
	nodes     []*testNode
	secret    keys.Secret
	token     api.Token
	client    *api.Client
	records   []records.Record
	mailboxes voicemail.Mailboxes
}

type testNode struct {
	cluster.Server
	address      netip.Addr
	provisioning *provision.Provisioning
	stop         func()
	capture      capture.Recorder
	hungUp       chan ident.CallID
	learning     atomic.Bool
	unleased     atomic.Bool
	troubles     trouble.Board
}

func (n *testNode) HangUp(_ context.Context, id ident.CallID) bool { n.hungUp <- id; return true }
func (n *testNode) Serving() bool                                  { return !n.unleased.Load() }
func (n *testNode) admin() string                                  { return n.Endpoint.For(ident.Admin).String() }

func (n *testNode) waiting() string { return map[bool]string{true: "catching up"}[n.learning.Load()] }

func (h *harness) CompleteUntil(context.Context) (time.Time, error) { return time.Unix(1.8e9, 0), nil }

func (h *harness) List(_ context.Context, q records.Query) (page records.Page, _ error) {
	for _, r := range h.records {
		if q.Tenant != "" {
			r = r.For(q.Tenant)
		}
		if (q.Tenant == "" || q.Tenant == r.Tenant) && (q.ID == "" || q.ID == r.ID) && !r.EndedAt.Before(q.Since) && (q.Until.IsZero() || r.EndedAt.Before(q.Until)) {
			page.Records = append(page.Records, r)
		}
	}
	return page, nil
}

func (h *harness) ListPacked(ctx context.Context, q records.Query) (packed records.Packed, _ error) {
	for _, r := range must(h.List(ctx, q)).Records {
		packed.Records = append(packed.Records, codec.Encode(r))
	}
	return packed, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newEmptyHarness(t *testing.T) *harness {
	h := &harness{T: t, store: memory.New(), ledger: ledgertest.New(), sessions: map[ident.Incarnation]*ledger.Session{}}
	secret, log := keys.NewSecret(), slog.New(slog.DiscardHandler)
	h.secret, h.token = secret, must(RootToken(secret))
	h.mailboxes = voicemail.Mailboxes{Notebook: ledger.Notebook{Log: h.ledger}, Files: &memoryFiles{}}
	h.view.Store(new(cluster.View))
	go h.store.Mirror(t.Context(), cluster.Prefix, func(rev store.Revision, changes []store.Entry) {
		h.view.Store(must(h.view.Load().With(rev, changes)))
	})
	network := strings.TrimSuffix(nettest.Loopback24(t).Addr().String(), "0")
	var addresses []string
	var members cluster.Members
	for i := 1; i <= 3; i++ {
		node := &testNode{hungUp: make(chan ident.CallID, 8), address: netip.MustParseAddr(fmt.Sprint(network, 10+i))}
		endpoint := ident.Endpoint{AddrPort: netip.MustParseAddrPort(fmt.Sprint(network, i, ":7400"))}
		var join store.Txn
		node.Server, join = h.view.Load().Join(cluster.Server{Name: ident.NodeName(fmt.Sprint("s", i)), Endpoint: endpoint, KernelGate: true, Standing: cluster.Steady})
		members.List = append(members.List, cluster.Member{Name: node.Name, Endpoint: endpoint})
		h.write(append(join.Then, holding(node.address, node, node), store.Op{Key: cluster.MembersKey, Value: codec.Encode(members)})...)
		h.eventually("the view has the server", func() bool { return h.view.Load().Live(node.Incarnation) })
		ctx, cancel := context.WithCancel(t.Context())
		node.provisioning = provision.New(provision.Config{Store: h.store, Secret: secret, Log: log})
		if err := node.provisioning.Follow(ctx); err != nil {
			t.Fatal(err)
		}
		var serving sync.WaitGroup
		serving.Go(func() {
			if err := Serve(ctx, Config{
				Node: config.Node{Name: node.Name, Endpoint: endpoint}.WithDefaults(), Secret: secret, Store: h.store, Ledger: h.ledger, View: h.view.Load, Records: h, Members: quickMembers{},
				Mailboxes:    h.mailboxes,
				Provisioning: node.provisioning, Leader: func(context.Context) ident.NodeName { return "s2" }, Local: node, Capture: &node.capture, Waiting: node.waiting, Troubles: &node.troubles, Log: log,
			}); err != nil {
				t.Error(err)
			}
		})
		node.stop = func() { cancel(); serving.Wait() }
		t.Cleanup(node.stop)
		h.sessions[node.Incarnation] = h.ledger.Session(t.Context(), node.Incarnation)
		h.nodes, addresses = append(h.nodes, node), append(addresses, node.admin())
	}
	h.client = must(api.NewClient(addresses, h.token))
	for _, address := range addresses {
		h.eventually("the node is ready", func() bool { return h.client.At(address).Ready(t.Context()) == nil })
	}
	return h
}

func newHarness(t *testing.T) *harness {
	h := newEmptyHarness(t)
	must(h.client.Change(t.Context(), directory.Change{
		File: directory.File{Trunks: []directory.Trunk{{Name: "main", Host: "192.0.2.1", Username: "u", Password: "carrier-secret"}}},
		Phones: []directory.PhoneRow{
			{Tenant: "acme", Domain: "acme.example", Extension: "100", Password: "x"},
			{Tenant: "beta", Domain: "beta.example", Extension: "100", Password: "x"},
		},
		Numbers: []directory.NumberRow{{Tenant: "acme", Number: "+12025550100", Destination: "100"}, {Tenant: "beta", Number: "+12025550200", Destination: "100"}},
	}))
	return h
}

func holding(ip netip.Addr, home, holder *testNode) store.Op {
	address := cluster.Address{IP: ip, Home: home.Name, Holder: holder.Incarnation, Epoch: 1}
	return store.Op{Key: address.Key(), Value: codec.Encode(address)}
}

func (h *harness) write(ops ...store.Op) { must(h.store.Do(h.Context(), store.Txn{Then: ops})) }

func (h *harness) addCall(id ident.CallID, tenant string, owner *testNode) cluster.Owned {
	owned := cluster.Owned{ID: id, Owner: owner.Incarnation, Epoch: 1, Summary: cluster.CallSummary{Tenant: tenant, From: "100", To: "101", StartedAt: time.Now()}}
	owned.Serial = must(ledgertest.Submit(h.sessions[owned.Owner], &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(owned)}}})).Serial
	return owned
}

func (h *harness) eventually(what string, holds func() bool) {
	h.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatalf("never true: %s", what)
		}
	}
}

// issue returns a client with a new token.
func (h *harness) issue(grant api.Grant) (*api.Client, api.Token) {
	issued := must(api.Fetch[api.Issued](h.Context(), h.client, api.Request{Method: "POST", Path: "/v1/tokens", Body: grant}))
	client := must(api.NewClient([]string{h.nodes[2].admin()}, issued.Token))
	h.eventually("the token works on another node", func() bool { return client.Do(h.Context(), api.Request{Path: "/v1/token"}, nil) == nil })
	return client, issued.Token
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Status
	}
	if err != nil {
		return 0
	}
	return 200
}

type quickMembers struct{ Members }

func (quickMembers) Patiently(ctx context.Context, least time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, least)
}

func (h *harness) upgraded() *harness {
	h.write(cluster.StartAt(level.Highest)...)
	h.eventually("the level is raised", func() bool { return h.view.Load().Level == level.Highest })
	return h
}

type memoryFiles struct {
	audio  sync.Map
	saving atomic.Pointer[func()]
	full   atomic.Bool
}

func (m *memoryFiles) Save(_ context.Context, file sounds.File, audio []byte) error {
	if saving := m.saving.Load(); saving != nil {
		(*saving)()
	}
	if m.full.Load() {
		return voicemail.ErrUnavailable
	}
	m.audio.Store(file.Name(), audio)
	return nil
}

func (m *memoryFiles) Load(_ context.Context, file sounds.File) ([]byte, error) {
	if audio, saved := m.audio.Load(file.Name()); saved {
		return audio.([]byte), nil
	}
	return nil, sounds.ErrMissing
}
