package registrar_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
	"stayline/internal/store"
)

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

// A phone behind NAT may have learnt its public address, and then looks like one that has no NAT.
func TestEveryPhoneOnUDPIsKeptAlive(t *testing.T) {
	w := newWorld(t)
	w.register(200, phoneAt(x, 4000), "Contact: <sip:100@10.0.0.9>")
	w.register(200, phoneAt(x, 4001), "Contact: <sip:100@198.51.100.7:4001>")
	if w.Advance(50 * time.Second); len(w.keptAlive) != 2 || w.keptAlive["sip:100@10.0.0.9"] != 3 || w.keptAlive["sip:100@198.51.100.7:4001"] != 3 {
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
	if rung := w.lookup(); len(rung) > 0 {
		t.Fatalf("a call would ring %v, which registered with the old password", rung)
	}
	w.Advance(2 * time.Second)
	owner.Password = "changed"
	w.register(200, owner, ownContact)
	w.holders[x].Release(x)
	w.takeOver(x) // An heir never saw the old password.
	w.Advance(5 * time.Second)
	w.wantFlows(owner.Flow)
}

func TestAPhoneThatMustUseTLSHasNoOtherBinding(t *testing.T) {
	w, plain, secure := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
	secure.Flow.Transport = sip.TLS
	w.register(200, plain, "Contact: <sip:100@10.0.0.9>")
	w.register(200, secure, "Contact: <sip:100@10.0.0.8>")
	var err error
	if w.dir, err = directory.Build(directory.File{Tenants: []directory.Tenant{{
		Name: "acme", Domain: "acme.test", Phones: []directory.Phone{{Extension: "100", Password: "secret", RequireEncryption: true}},
	}}}); err != nil {
		t.Fatal(err)
	}
	w.Advance(10 * time.Second)
	w.wantFlows(secure.Flow)
	w.register(403, plain, "Contact: <sip:100@10.0.0.9>")
	w.register(200, secure, "Contact: <sip:100@10.0.0.8>")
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

func TestAPhoneThatGetsAnothersPortEndsItsBindings(t *testing.T) {
	w := newWorld(t)
	inquiries := 0
	public := phoneAt(x, 4000).Flow
	register := func(extension, private string) {
		p := phoneAt(x, 4000)
		p.Extension, p.CallID, p.Flow.Remote = extension, extension, netip.MustParseAddrPort(private)
		for range 2 { // The first is challenged.
			w.sent = nil
			w.holders[x].Handle(siptest.Parse[*sipgo.Request](t, p.Register("Contact: <sip:"+extension+"@"+private+">")), public)
			w.Advance(10 * storeDelay)
			inquiries += w.takeInquiries(public)
			p.Learn(w.answer())
		}
		w.Advance(2 * time.Second)
	}
	want := func(extensions ...string) {
		t.Helper()
		bindings, _, err := registrar.List(t.Context(), w.Log, registrar.Filter{})
		if err != nil || !slices.EqualFunc(bindings, extensions, func(b registrar.Binding, extension string) bool { return b.Extension == extension }) {
			t.Fatalf("want the bindings of %v: %v, %v", extensions, bindings, err)
		}
		if !slices.Contains(extensions, w.seated) {
			t.Fatalf("the port is said to be %q's, and not one of %v's", w.seated, extensions)
		}
	}
	register("100", "10.0.0.8:5060")
	register("101", "10.0.0.8:5060") // A second line.
	want("100", "101")

	w.holders[x].Release(x)
	w.takeOver(x)
	register("102", "10.0.0.9:5060") // Before the heir has read the others.
	want("102")
	register("100", "10.0.0.8:5060")
	want("100")
	if inquiries != 1 { // Only the last phone could be seen to be a stranger before it had registered.
		t.Errorf("it asked %d times who has the port", inquiries)
	}
}

func TestABindingOutlivesAPauseOfItsServerAtAnyMoment(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 125 * time.Millisecond {
		w, p := newWorld(t), phoneAt(x, 4000)
		w.register(200, p, contact)
		w.Advance(5*time.Second + offset)
		w.pauseEnds = w.Now().Add(2 * time.Minute)
		w.Advance(2*time.Minute + 55*time.Second)
		w.wantFlows(p.Flow)
		w.Advance(time.Minute)
		w.wantFlows()
	}
}

// The transport gives a forgotten connection up after 10 s of silence, and a phone's only one after 30 s.
func TestAConnectionIsForgottenOnlyOnceItsPhoneHasAnother(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	p.Flow.Transport = sip.TCP
	first := p.Flow
	w.register(200, p, contact)
	w.register(200, p, contact)
	p.Flow.Remote = phoneAt(x, 4001).Flow.Remote
	w.register(200, p, contact)
	if !slices.Equal(w.forgotten, []sip.Flow{first}) {
		t.Errorf("%v were forgotten, want only %v", w.forgotten, first)
	}
}
