package registrar_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/push"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

var (
	x = netip.MustParseAddr("192.0.2.1")
	y = netip.MustParseAddr("192.0.2.2")
)

const (
	contact    = "Contact: <sip:100@10.0.0.9>;expires=60"
	storeDelay = 2 * time.Millisecond
	phones     = 3000
	upkeep     = 5 * time.Second // Within which each flow has been looked after.
)

// world is a store, and a registrar for each address. It is their ledger's log and their Flows.
type world struct {
	*looptest.Loop
	t     *testing.T
	store *memory.Store
	*ledgertest.Log
	dir             directory.Directory
	secret          keys.Secret
	holders         map[netip.Addr]*registrar.Registrar
	epoch           ident.Epoch
	sent            []sip.Packet
	seated          string    // The extension that was last said to have a NAT's port.
	busyUntil       time.Time // Of the webhook.
	pushes          []push.Notice
	reads, writes   int
	outageEnds      time.Time
	pauseEnds       time.Time
	sessions        map[netip.Addr]*ledger.Session
	sequence        sip.Sequence
	closed, awaited sip.Flow
	forgotten       []sip.Flow
	resets          map[sip.Flow]sip.Sequence
	keptAlive       map[string]int
	unreachable     bool // The next address that is taken over cannot be drawn.
	pages           int
	silent          bool // No phone answers keep-alives.
}

func newWorld(t *testing.T) *world {
	tenant := directory.Tenant{Name: "acme", Domain: "acme.test"}
	for i := range phones {
		tenant.Phones = append(tenant.Phones, directory.Phone{Extension: strconv.Itoa(100 + i), Password: "secret"})
	}
	other := directory.Tenant{Name: "beta", Domain: "beta.test", Phones: []directory.Phone{{Extension: "500", Password: "secret"}}}
	dir, err := directory.Build(directory.File{Tenants: []directory.Tenant{tenant, other}})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{
		Loop: looptest.New(), t: t, store: memory.New(), Log: ledgertest.New(), dir: dir, secret: keys.NewSecret(),
		holders: map[netip.Addr]*registrar.Registrar{}, resets: map[sip.Flow]sip.Sequence{}, keptAlive: map[string]int{},
		sessions: map[netip.Addr]*ledger.Session{},
	}
	w.takeOver(x)
	w.takeOver(y)
	w.Advance(time.Second)
	return w
}

// takeOver gives the address to a new server, and does not tell the old one.
func (w *world) takeOver(ip netip.Addr) {
	w.epoch++
	address, self, began := cluster.Address{IP: ip, Epoch: w.epoch}, ident.Incarnation(w.epoch), w.Now()
	_, _ = w.store.Do(w.t.Context(), store.Txn{Then: []store.Op{{Key: store.WriterKey(self)}}})
	session := ledger.NewSession(w.t.Context(), ledger.SessionConfig{Log: w, Self: self, Run: 1, Uptime: func() time.Duration { return w.Now().Sub(began) }})
	result, _ := w.store.Do(w.t.Context(), store.Txn{Then: []store.Op{{Key: address.Key(), Value: codec.Encode(address)}}})
	address.Rev, w.sessions[ip] = result.Rev, session
	w.holders[ip] = registrar.New(registrar.Config{
		Loop: w, Ledger: session, Store: w.store.Session(w.t.Context(), self), Flows: w, Directory: func() directory.Directory { return w.dir }, Guard: auth.NewGuard(w.secret, self),
		Push: w.push, Vacated: func(sip.Flow) { w.seated = "" },
		Seated: func(b registrar.Binding) { w.seated = b.Extension },
		Send:   func(p sip.Packet) { w.sent = append(w.sent, p) }, Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	})
	w.holders[ip].Hold(address, !w.unreachable)
}

func (w *world) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	for _, command := range ledger.Commands(batch) {
		if _, holds := command.(*ledger.Hold); !holds {
			w.writes++
		}
	}
	w.later(func() { w.Log.Propose(ctx, batch, urgent, done) })
}

func (w *world) Read(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	for _, query := range ledger.Queries(batch) {
		if _, one := query.(*ledger.GetPhone); one {
			w.reads++
		}
		if _, page := query.(*ledger.ListPhones); page {
			w.pages++
		}
	}
	w.later(func() { w.Log.Read(ctx, batch, urgent, done) })
}

// After runs nothing while the servers are paused.
func (w *world) After(d time.Duration, f func()) func() {
	return w.Loop.After(d, func() {
		if left := w.pauseEnds.Sub(w.Now()); left > 0 {
			w.Loop.After(left, f)
		} else {
			f()
		}
	})
}

func (w *world) later(f func()) { w.After(max(storeDelay, w.outageEnds.Sub(w.Now())), f) }

func (w *world) Connected(flow sip.Flow) bool         { return flow != w.closed }
func (w *world) Sequence(sip.Flow) sip.Sequence       { return w.sequence }
func (w *world) Reset(flow sip.Flow, at sip.Sequence) { w.resets[flow] = at }
func (w *world) Silent(sip.Flow) bool                 { return w.silent }
func (w *world) Awaited(flow sip.Flow) bool           { return flow == w.awaited }
func (w *world) Registered(flow sip.Flow)             { delete(w.resets, flow) }

func (w *world) Forget(flow sip.Flow) {
	delete(w.resets, flow)
	w.forgotten = append(w.forgotten, flow)
}

func (w *world) KeepAlive(_ sip.Flow, uri string) time.Duration {
	w.keptAlive[uri]++
	return 20 * time.Second
}

func phoneAt(ip netip.Addr, port uint16) *siptest.Phone {
	return &siptest.Phone{
		Extension: "100", Domain: "acme.test", Password: "secret", CallID: fmt.Sprint("call", port),
		Flow: sip.Flow{Local: netip.AddrPortFrom(ip, 5060), Remote: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.7"), port)},
	}
}

func (w *world) deliver(p *siptest.Phone, data []byte) {
	w.sent = nil
	w.holders[p.Flow.Local.Addr()].Handle(siptest.Parse[*sipgo.Request](w.t, data), p.Flow)
}

// ask delivers an authenticated REGISTER, and returns it without letting time pass.
func (w *world) ask(p *siptest.Phone, lines ...string) []byte {
	data := p.Register(lines...)
	if w.deliver(p, data); len(w.sent) > 0 && p.Learn(w.answer()) {
		data = p.Register(lines...)
		w.deliver(p, data)
	}
	return data
}

// takeInquiries removes and counts the requests that ask who answers on a flow.
func (w *world) takeInquiries(flow sip.Flow) int {
	before := len(w.sent)
	w.sent = slices.DeleteFunc(w.sent, func(p sip.Packet) bool { return p.Flow == flow && bytes.HasPrefix(p.Data, []byte("OPTIONS ")) })
	return before - len(w.sent)
}

func (w *world) answer() *sipgo.Response {
	w.t.Helper()
	if len(w.sent) != 1 {
		w.t.Fatalf("%d answers", len(w.sent))
	}
	return siptest.Parse[*sipgo.Response](w.t, w.sent[0].Data)
}

func (w *world) register(code int, p *siptest.Phone, lines ...string) *sipgo.Response {
	w.t.Helper()
	w.ask(p, lines...)
	w.Advance(10 * storeDelay)
	if w.answer().StatusCode != code {
		w.t.Fatalf("want %d:\n%s", code, w.sent[0].Data)
	}
	return w.answer()
}

func (w *world) lookup() (contacts []registrar.Contact) {
	registrar.Lookup(w.Session(w.t.Context(), 0), w.dir, "acme", "100", func(found []registrar.Contact, err error) {
		if contacts = found; err != nil {
			w.t.Fatal(err)
		}
	})
	return contacts
}

// wantFlows checks extension 100's flows, and that the counts at the addresses agree.
func (w *world) wantFlows(want ...sip.Flow) {
	w.t.Helper()
	var got []sip.Flow
	for _, c := range w.lookup() {
		got = append(got, c.Flows...)
	}
	counts := ledger.Inspect(w.State, &ledger.Count{}).Bindings
	if !slices.Equal(got, want) || counts[x]+counts[y] != len(want) {
		w.t.Fatalf("flows %v, counts %v, want %v", got, counts, want)
	}
}
