package registrar_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/auth"
	"stayline/internal/cluster"
	"stayline/internal/codec"
	"stayline/internal/directory"
	"stayline/internal/ident"
	"stayline/internal/keys"
	"stayline/internal/loop/looptest"
	"stayline/internal/registrar"
	"stayline/internal/sip"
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

// world is a store, and a registrar for each address. It is their Session and their Flows.
type world struct {
	*looptest.Loop
	t               *testing.T
	store           *memory.Store
	dir             directory.Directory
	secret          keys.Secret
	holders         map[netip.Addr]*registrar.Registrar
	epoch           ident.Epoch
	sent            []sip.Packet
	reads, writes   int
	busy            bool
	outageEnds      time.Time
	sequence        sip.Sequence
	closed, awaited sip.Flow
	resets          map[sip.Flow]sip.Sequence
	keptAlive       map[string]int
}

func newWorld(t *testing.T) *world {
	tenant := directory.Tenant{Name: "acme", Domain: "acme.test"}
	for i := range phones {
		tenant.Phones = append(tenant.Phones, directory.Phone{Extension: strconv.Itoa(100 + i), Password: "secret"})
	}
	dir, err := directory.Build(directory.File{Tenants: []directory.Tenant{tenant}})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{
		Loop: looptest.New(), t: t, store: memory.New(), dir: dir, secret: keys.NewSecret(),
		holders: map[netip.Addr]*registrar.Registrar{}, resets: map[sip.Flow]sip.Sequence{}, keptAlive: map[string]int{},
	}
	w.takeOver(x)
	w.takeOver(y)
	w.Advance(time.Second)
	return w
}

// takeOver gives the address to a new server, and does not tell the old one.
func (w *world) takeOver(ip netip.Addr) {
	w.epoch++
	address := cluster.Address{IP: ip, Epoch: w.epoch}
	result, _ := w.store.Do(w.t.Context(), store.Txn{Then: []store.Op{{Key: address.Key(), Value: codec.Encode(address)}}})
	address.Rev = result.Rev
	w.holders[ip] = registrar.New(registrar.Config{
		Loop: w, Store: w, Flows: w, Directory: func() directory.Directory { return w.dir }, Guard: auth.NewGuard(w.secret, ident.Incarnation(w.epoch)),
		Send: func(p sip.Packet) { w.sent = append(w.sent, p) }, Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	})
	w.holders[ip].Hold(address)
}

func (w *world) Submit(txn store.Txn, done func(store.Result)) {
	if w.busy {
		done(store.Result{Err: store.ErrBusy})
		return
	}
	if len(txn.Then) > 0 {
		w.writes++
	} else if !txn.Reads[0].Prefix {
		w.reads++
	}
	w.After(max(storeDelay, w.outageEnds.Sub(w.Now())), func() {
		result, _ := w.store.Do(w.t.Context(), txn)
		done(result)
	})
}

func (w *world) Connected(flow sip.Flow) bool         { return flow != w.closed }
func (w *world) Sequence(sip.Flow) sip.Sequence       { return w.sequence }
func (w *world) Reset(flow sip.Flow, at sip.Sequence) { w.resets[flow] = at }
func (w *world) Awaited(flow sip.Flow) bool           { return flow == w.awaited }
func (w *world) Forget(flow sip.Flow)                 { delete(w.resets, flow) }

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
	if w.deliver(p, data); len(w.sent) == 1 && p.Learn(w.answer()) {
		data = p.Register(lines...)
		w.deliver(p, data)
	}
	return data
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
	registrar.Lookup(w.store.Session(w.t.Context(), 0), "acme", "100", func(found []registrar.Contact, err error) {
		if contacts = found; err != nil {
			w.t.Fatal(err)
		}
	})
	return contacts
}

// wantFlows checks extension 100's flows, and that the copies under the addresses agree.
func (w *world) wantFlows(want ...sip.Flow) {
	w.t.Helper()
	var got []sip.Flow
	for _, c := range w.lookup() {
		got = append(got, c.Flows...)
	}
	counts, err := registrar.Count(w.t.Context(), w.store, []netip.Addr{x, y})
	if err != nil || !slices.Equal(got, want) || counts[x]+counts[y] != len(want) {
		w.t.Fatalf("flows %v, counts %v (%v), want %v", got, counts, err, want)
	}
}

func TestStoredOnceBeforeThe200(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.busy = true
	data := w.ask(p, contact)
	w.Advance(time.Second)
	if w.deliver(p, data); len(w.sent) > 0 {
		t.Fatalf("answered before the store had it:\n%s", w.sent[0].Data)
	}
	w.busy = false
	w.Advance(time.Second)
	if w.answer().StatusCode != sipgo.StatusOK || w.writes != 1 || w.reads != 0 {
		t.Errorf("%d after %d writes and %d reads", w.answer().StatusCode, w.writes, w.reads)
	}
	w.wantFlows(p.Flow)
}

func TestRefreshesNeedNoStoreAndSilenceExpires(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.register(200, p, contact)
	var granted uint32
	for i := range 20 {
		w.Advance(25 * time.Second)
		if i%2 == 0 {
			p.Challenge = nil // Some phones wait for a new challenge each time.
		}
		response := w.register(200, p, contact)
		granted = sip.Expires(response, response.Contact(), 0)
	}
	if w.writes != 1 || w.reads != 0 {
		t.Errorf("%d writes and %d reads", w.writes, w.reads)
	}
	w.Advance(time.Duration(granted) * time.Second)
	w.wantFlows(p.Flow)
	w.Advance(3 * time.Second)
	w.wantFlows()
}

func TestHeirHonoursAFullIntervalAndTheOldHolderCannotWrite(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.register(200, p, contact)
	w.Advance(20 * time.Second)
	old := w.holders[x]
	w.takeOver(x)
	heir := w.holders[x]
	w.holders[x] = old
	w.ask(phoneAt(x, 4001), "Contact: <sip:100@10.0.0.10>")
	if w.Advance(60 * time.Second); len(w.sent) > 0 {
		t.Fatalf("the old holder answered:\n%s", w.sent[0].Data)
	}
	w.wantFlows(p.Flow)

	old.Release(x)
	w.Advance(10 * storeDelay)
	w.holders[x], w.writes = heir, 0
	if w.register(200, p, contact); w.writes != 0 || p.CSeq != 3 {
		t.Errorf("the refresh at the heir took %d writes and came to CSeq %d", w.writes, p.CSeq)
	}
	heir.Release(x)
	w.takeOver(x)
	w.Advance(63 * time.Second)
	w.wantFlows()
}

func TestAnOutageExpiresNoBinding(t *testing.T) {
	// The grant of 10 s runs out just after the outage begins, in its middle, and just after it ends.
	for _, c := range []struct{ begins, lasts time.Duration }{{9500 * time.Millisecond, time.Minute}, {time.Second, time.Minute}, {time.Second, 9 * time.Second}} {
		w, p := newWorld(t), phoneAt(x, 4000)
		w.register(200, p, "Contact: <sip:100@10.0.0.9>;expires=10")
		w.Advance(c.begins)
		w.outageEnds = w.Now().Add(c.lasts)
		w.Advance(c.lasts + 10*time.Second)
		w.wantFlows(p.Flow)
		w.Advance(3 * time.Second)
		w.wantFlows()
	}
}

func TestGoingElsewhereAndBackIsNotTakenForUnchanged(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	for _, ip := range []netip.Addr{x, y, x, y} {
		p.Flow.Local = netip.AddrPortFrom(ip, 5060)
		w.register(200, p, contact)
		w.wantFlows(p.Flow)
	}
	for range 5 { // The first address must not expire what is now the second's.
		w.Advance(25 * time.Second)
		w.register(200, p, contact)
		w.wantFlows(p.Flow)
	}
}

func TestAPhoneWithACallIDForEachAddressEndsUpWhereItWasLast(t *testing.T) {
	for _, away := range []time.Duration{0, 5 * time.Second} {
		w, atX, atY := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
		w.register(200, atX, contact)
		w.register(200, atY, contact)
		w.Advance(away)
		w.wantFlows(atY.Flow)
		w.register(200, atX, contact)
		w.Advance(3 * time.Second)
		w.wantFlows(atX.Flow)
		w.store.With(func(core *memory.Core) {
			if left := core.List("displaced/"); len(left) > 0 {
				t.Errorf("%s is left", left[0].Key)
			}
		})
	}
}

func TestDevicesFlowsAndRemoval(t *testing.T) {
	w, first, second, desk := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001), phoneAt(x, 4002)
	const outbound = `Contact: <sip:100@10.0.0.9>;+sip.instance="<urn:uuid:1>";reg-id=`
	if response := w.register(200, first, outbound+"1", "Supported: outbound"); !sip.HasOption(response, "Require", "outbound") {
		t.Error(response)
	}
	w.register(200, second, outbound+"2")
	w.register(200, desk, "Contact: <sip:100@10.0.0.7:4002>")
	before := w.lookup()
	desk.Flow.Remote = phoneAt(x, 4003).Flow.Remote
	w.register(200, desk, "Contact: <sip:100@10.0.0.7:4003>")
	w.wantFlows(desk.Flow, second.Flow, first.Flow)
	if after := w.lookup(); len(after) != 2 || after[0].Device != before[0].Device || after[0].URI != "sip:100@10.0.0.7:4003" {
		t.Errorf("before reconnecting %v, after %v", before, after)
	}
	if listed := sip.Values(w.register(200, desk), "Contact"); len(listed) != 3 {
		t.Errorf("a query lists %q", listed)
	}
	w.register(200, second, outbound+"2", "Expires: 0")
	w.wantFlows(desk.Flow, first.Flow)
	w.register(400, desk, "Contact: *")
	w.register(200, desk, "Contact: *", "Expires: 0")
	w.wantFlows()
}

func TestRefusals(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	for range 5 {
		w.register(200, p, contact)
	}
	p.CSeq = 3
	w.register(400, p, "Contact: <sip:100@10.0.0.9>;expires=0")
	w.wantFlows(p.Flow)
	w.register(420, p, contact, "Require: path")
	for i := range uint16(registrar.MaxBindings) {
		code := 200
		if i == registrar.MaxBindings-1 {
			code = 403
		}
		w.register(code, phoneAt(y, i), fmt.Sprintf("Contact: <sip:100@10.0.1.%d>", i))
	}
}

func TestTwoAddressesWriteOneExtensionAtOnce(t *testing.T) {
	w, a, b := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
	w.ask(a, contact)
	w.ask(b, "Contact: <sip:100@10.0.0.10>")
	w.Advance(time.Second)
	w.wantFlows(b.Flow, a.Flow)
}

// boot registers every phone at once, and checks that their refreshes will be spread out.
func (w *world) boot(callID string) {
	for i := range uint16(phones) {
		p := phoneAt(x, i)
		p.Extension, p.CallID = strconv.Itoa(100+int(i)), p.CallID+callID
		w.ask(p, contact)
	}
	w.Advance(time.Second)
	perSecond := map[uint32]int{}
	for _, packet := range w.sent {
		response := siptest.Parse[*sipgo.Response](w.t, packet.Data)
		perSecond[sip.Expires(response, response.Contact(), 0)]++
	}
	for granted, count := range perSecond {
		if granted < 30 || granted > 60 || count > 3*phones/60 {
			w.t.Errorf("at the %s boot, %d phones were granted %d s", callID, count, granted)
		}
	}
}

func TestAStampedeIsStoredListedAndDispersed(t *testing.T) {
	w := newWorld(t)
	w.boot("first")
	w.boot("second")
	for filter, want := range map[registrar.Filter]int{
		{}: phones, {Tenant: "acme"}: phones, {Tenant: "acm"}: 0, {Address: x}: phones, {Address: y}: 0,
		{Tenant: "acme", Extension: "100"}: 1, {Tenant: "acme", Extension: "100", Address: x}: 1,
	} {
		got := 0
		for page, more := filter, true; more; more = page.After != "" {
			page.Limit = 700
			bindings, next, err := registrar.List(t.Context(), w.store, page)
			if err != nil {
				t.Fatal(err)
			}
			got, page.After = got+len(bindings), next
		}
		if got != want || len(w.sent) != phones {
			t.Errorf("%+v lists %d, want %d; %d were answered", filter, got, want, len(w.sent))
		}
	}
	w.holders[x].Release(x)
	w.takeOver(x)
	w.Advance(65 * time.Second)
	w.wantFlows()
}

func TestHeirResetsAConnectionWithItsLatestNumbers(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	p.Flow.Transport, w.sequence = sip.TLS, sip.Sequence{Send: 1<<32 - 100, Receive: 5}
	w.register(200, p, contact)
	w.sequence.Send += 1000
	if w.register(200, p, contact); w.writes != 1 {
		t.Errorf("a little drift took %d writes", w.writes)
	}
	w.sequence.Send += 20000
	w.Advance(6 * time.Second)
	w.holders[x].Release(x)
	w.takeOver(x)
	if w.Advance(time.Second); len(w.resets) > 0 {
		t.Fatalf("resets %v of a connection that came with its address", w.resets)
	}
	w.holders[x].Release(x)
	w.closed = p.Flow
	w.takeOver(x)
	if w.Advance(time.Second); w.resets[p.Flow] != w.sequence {
		t.Fatalf("resets %v, want %v", w.resets, w.sequence)
	}
	p.Flow.Remote = phoneAt(x, 4001).Flow.Remote
	if w.register(200, p, contact); len(w.resets) > 0 {
		t.Errorf("resets %v after the phone came back", w.resets)
	}
}

func TestOnlyPhonesBehindNATAreKeptAlive(t *testing.T) {
	w := newWorld(t)
	w.register(200, phoneAt(x, 4000), "Contact: <sip:100@10.0.0.9>")
	w.register(200, phoneAt(x, 4001), "Contact: <sip:100@198.51.100.7:4001>")
	if w.Advance(50 * time.Second); len(w.keptAlive) != 1 || w.keptAlive["sip:100@10.0.0.9"] != 3 {
		t.Error(w.keptAlive)
	}
}

func TestARestartedPhonesOldBindingGoesOnceItsConnectionHas(t *testing.T) {
	w, before, after := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
	before.Flow.Transport, after.Flow.Transport = sip.TCP, sip.TCP
	w.register(200, before, "Contact: <sip:100@10.0.0.9:4000>")
	w.closed = before.Flow
	w.Advance(time.Minute)
	w.wantFlows(before.Flow)
	w.closed = sip.Flow{}
	w.register(200, after, "Contact: <sip:100@10.0.0.9:4001>")
	w.Advance(time.Minute)
	w.wantFlows(after.Flow, before.Flow)
	w.closed = before.Flow
	w.Advance(4 * time.Second)
	w.wantFlows(after.Flow)
}

func TestADeletedExtensionLosesItsBindings(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.register(200, p, contact)
	full := w.dir
	empty, _ := directory.Build(directory.File{})
	w.dir = empty
	w.Advance(2 * time.Second)
	w.dir = full
	w.Advance(10 * time.Second)
	w.wantFlows(p.Flow)
	w.dir = empty
	w.Advance(5 * time.Second)
	w.wantFlows()
}

func TestAConnectionThatClosedHereIsResetToo(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	p.Flow.Transport, w.sequence = sip.TCP, sip.Sequence{Send: 7, Receive: 5}
	w.register(200, p, contact)
	w.closed = p.Flow
	if w.Advance(upkeep); w.resets[p.Flow] != w.sequence {
		t.Errorf("resets %v, want %v", w.resets, w.sequence)
	}
}

func TestANewPasswordEndsTheBindingsOfTheOld(t *testing.T) {
	w, thief, owner := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
	provision := func(password string) {
		var err error
		phones := []directory.Phone{{Extension: "100", Password: password}}
		if w.dir, err = directory.Build(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test", Phones: phones}}}); err != nil {
			t.Fatal(err)
		}
	}
	const ownContact = "Contact: <sip:100@10.0.0.8>"
	w.register(200, thief, "Contact: <sip:100@10.0.0.9>")
	w.register(200, owner, ownContact)
	provision("secret")
	w.Advance(10 * time.Second)
	w.wantFlows(owner.Flow, thief.Flow)

	provision("changed")
	w.Advance(2 * time.Second)
	owner.Password = "changed"
	w.register(200, owner, ownContact)
	w.holders[x].Release(x)
	w.takeOver(x) // An heir never saw the old password.
	w.Advance(5 * time.Second)
	w.wantFlows(owner.Flow)
}

func TestBindingsAtARetiredAddressAreRemoved(t *testing.T) {
	w, left, stays := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
	w.register(200, left, "Contact: <sip:100@10.0.0.9>")
	w.register(200, stays, "Contact: <sip:100@10.0.0.8>")
	w.holders[x].Release(x)
	// The second has been brought back since.
	retire := []store.Op{{Key: cluster.Address{IP: x}.Key(), Delete: true}, registrar.Retire(x), registrar.Retire(y)}
	_, _ = w.store.Do(t.Context(), store.Txn{Then: retire})
	w.Advance(time.Minute)
	w.wantFlows(stays.Flow)
	if result, _ := w.store.Do(t.Context(), store.Txn{Reads: []store.Query{{Key: retire[1].Key}, {Key: retire[2].Key}}}); len(result.Pages[0].Entries)+len(result.Pages[1].Entries) > 0 {
		t.Errorf("still listed: %v", result.Pages)
	}
}

func TestAReconnectionTakesOneWriteAndNoRead(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.register(200, p, contact)
	p.Flow.Remote = phoneAt(x, 4001).Flow.Remote
	if w.register(200, p, contact); w.writes != 2 || w.reads != 0 {
		t.Errorf("%d writes and %d reads", w.writes, w.reads)
	}
	other := phoneAt(y, 4002)
	w.register(200, other, "Contact: <sip:100@10.0.0.8>")
	p.Flow.Remote = phoneAt(x, 4003).Flow.Remote
	w.register(200, p, contact)
	w.wantFlows(p.Flow, other.Flow)
}

func TestAPhoneThatACallWaitsForGoesAheadOfAStampede(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	p.Flow.Transport = sip.TCP
	w.register(200, p, contact)
	for i := 1; i < phones; i++ {
		other := phoneAt(x, uint16(5000+i))
		other.Extension = strconv.Itoa(100 + i)
		w.ask(other, contact)
	}
	w.awaited, p.Flow.Remote = p.Flow, phoneAt(x, 4001).Flow.Remote
	w.ask(p, contact)
	w.Advance(3 * storeDelay)
	if contacts := w.lookup(); len(w.sent) > phones/2 || contacts[0].Flows[0] != p.Flow {
		t.Errorf("after %d answers it has %v", len(w.sent), contacts)
	}
}
