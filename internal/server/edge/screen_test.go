package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/provision/directory"
	"stayline/internal/server/admission"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/router"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/siptest"
)

// door is an Edge whose loop never runs what is admitted, so that no set-up finishes. Its guard believes everyone.
type door struct {
	*Edge
	t        *testing.T
	caller   auth.Caller
	admitted int
	sent     [][]byte
}

func (d *door) Check(time.Time, directory.Directory, *sipgo.Request, sip.Flow) (auth.Caller, *sip.Packet) {
	return d.caller, nil
}

// newFullDoor returns a door at which the next call has to wait.
func newFullDoor(t *testing.T, caller auth.Caller) *door {
	dir, err := directory.Build(directory.File{
		Tenants:   []directory.Tenant{{Name: "acme", Domain: "example.net"}},
		Trunks:    []directory.Trunk{{Name: "carrier", Host: "192.0.2.9"}},
		Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"carrier"}}},
	})
	nettest.Must(t, err)
	d := &door{t: t, caller: caller}
	d.Edge = New(Config{
		Env: parttest.Env(counter{looptest.New(), d}, parttest.View(1), 1, parttest.Dead), Queue: admission.New(), Guard: d,
		Directory: func() directory.Directory { return dir }, SendSIP: func(packet sip.Packet) { d.sent = append(d.sent, packet.Data) },
	})
	for calls := 0; calls == d.admitted; calls++ {
		d.request(sipgo.INVITE, "100", fmt.Sprint("filler", calls))
	}
	return d
}

// counter counts what is posted.
type counter struct {
	*looptest.Loop
	door *door
}

func (c counter) Post(func()) { c.door.admitted++ }

func (d *door) request(method sipgo.RequestMethod, dialled, callID string) (taken bool) {
	target := "sip:" + dialled + "@example.net"
	request := siptest.Parse[*sipgo.Request](d.t, sip.Lone{
		Method: method, Target: target, SentBy: netip.MustParseAddrPort("192.0.2.9:5060"), Branch: "z9hG4bK" + callID,
		From: "sip:101@example.net", To: target, CallID: callID, Seq: 1,
	}.Bytes())
	d.sent = nil
	return d.Screen(request, sip.Flow{}, d.Now())
}

func (d *door) expect(texts ...string) {
	d.t.Helper()
	for _, text := range texts {
		if all := bytes.Join(d.sent, nil); !bytes.Contains(all, []byte(text)) {
			d.t.Errorf("no %q in %q", text, all)
		}
	}
}

func TestAnEmergencyCallDoesNotWait(t *testing.T) {
	d := newFullDoor(t, auth.Caller{Tenant: "acme", Extension: "101"})
	before := d.admitted
	if d.request(sipgo.INVITE, "911", "help"); d.admitted != before+1 {
		t.Error("it was not admitted")
	}
	if d.request(sipgo.INVITE, "911", "help") {
		t.Error("its retransmission was kept from the call")
	}
}

func TestAnEmergencyCallIsNotShed(t *testing.T) {
	d := newFullDoor(t, auth.Caller{Tenant: "acme", Extension: "101"})
	d.Queue = admission.New()
	var begun []ident.CallID
	for i, now := 0, d.Now(); i < 10000; i, now = i+1, now.Add(time.Millisecond) { // Ten calls come for each set-up that ends.
		id := ident.CallID(fmt.Sprint(i))
		d.Queue.Offer(admission.Call{ID: id, Tenant: "acme", At: now, Admit: func() { begun = append(begun, id) }, Refuse: func() {}}, now)
		if i%10 == 9 {
			d.Queue.Responded(begun[i/10], false, now)
		}
	}
	before, shed := d.admitted, 0
	for i := range 10 {
		if d.Queue.Sheds(ident.CallID(fmt.Sprint("other", i)), "acme") {
			shed++
		}
	}
	for i := range 10 {
		d.request(sipgo.INVITE, "911", fmt.Sprint("help", i))
	}
	if shed == 0 || d.admitted != before+10 {
		t.Errorf("%d other calls were shed, and %d emergency calls admitted", shed, d.admitted-before)
	}
}

func TestACallThatIsCancelledWhileItWaitsStaysRefused(t *testing.T) {
	d := newFullDoor(t, auth.Caller{Tenant: "acme", Extension: "101"})
	for range 2 {
		if !d.request(sipgo.INVITE, "100", "call") || len(d.sent) > 0 {
			t.Fatalf("it did not wait, and got %q", d.sent)
		}
	}
	d.request(sipgo.CANCEL, "100", "call")
	d.expect("SIP/2.0 503", "Retry-After: 1", "SIP/2.0 200")
	d.request(sipgo.INVITE, "100", "call")
	d.expect("SIP/2.0 503")
}

func TestATrunkIsNotToldToStayAway(t *testing.T) {
	d := newFullDoor(t, auth.Caller{Trunk: "carrier"})
	d.Queue.Tick(d.Now().Add(admission.Patience))
	d.expect("SIP/2.0 503", "Retry-After: 0")
}

func TestAnInviteIsNoOlderThanTheChallengeThatItAnswers(t *testing.T) {
	dir, err := directory.Build(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test", Phones: []directory.Phone{{Extension: "100", Password: "secret"}}}}})
	nettest.Must(t, err)
	for since, refused := range map[time.Duration]bool{0: false, admission.Patience: true} {
		d, loop := newFullDoor(t, auth.Caller{}), looptest.New()
		d.Loop, d.Guard, d.Directory = counter{loop, d}, auth.NewGuard(keys.NewSecret(), d.Self), func() directory.Directory { return dir }
		phone := siptest.Phone{Extension: "100", Domain: "acme.test", Password: "secret", CallID: "c", Flow: sip.Flow{Remote: netip.MustParseAddrPort("192.0.2.7:5060")}}
		outage := d.Now().Add(-10 * time.Second)
		d.Screen(siptest.Parse[*sipgo.Request](t, phone.Invite("101")), phone.Flow, outage)
		phone.Learn(siptest.Parse[*sipgo.Response](t, d.sent[0]))
		loop.Advance(since)
		d.Screen(siptest.Parse[*sipgo.Request](t, phone.Invite("101")), phone.Flow, outage)
		d.Queue.Tick(d.Now().Add(admission.TickEvery))
		refusal := func(m []byte) bool {
			return bytes.HasPrefix(m, []byte("SIP/2.0 503")) && bytes.Contains(m, []byte("acme.test"))
		}
		if slices.ContainsFunc(d.sent, refusal) != refused {
			t.Errorf("%v after its challenge, the phone has got %q", since, d.sent)
		}
	}
}

// known is a store in which every call is over, or else is another server's.
type known struct {
	router.Store
	router.Outages
	head cluster.Head
}

func (k known) Find(_ ident.CallID, done func(cluster.Head, error)) { done(k.head, nil) }
func (known) Suspended() bool                                       { return false }
func (known) SuspendedAt() time.Time                                { return time.Time{} }

func TestANewHolderRefusesNoCopyOfACallThatExists(t *testing.T) {
	for _, exists := range []bool{true, false} {
		d, clock, view, passed := newFullDoor(t, auth.Caller{Trunk: "carrier"}), looptest.New(), parttest.View(2), 0
		ip := netip.MustParseAddr("192.0.2.1")
		view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Holder: 1}}
		d.Env = parttest.Env(clock, view, 1, parttest.Dead)
		d.SendPeer = func(ident.Incarnation, peer.Message) { passed++ }
		store := known{head: cluster.Head{Owner: 2, Gone: !exists}}
		d.Router = router.New(router.Config{
			Env: d.Env, Routes: router.NewRoutes(d.Env), Store: store, Outages: store, Deliver: func(peer.ToOwner) bool { return false }, Reply: d.SendSIP,
		})
		d.NoteView(parttest.View(2))
		d.Queue.Tick(d.Now().Add(admission.Patience))
		if clock.Advance(time.Second); (passed == 1) != exists || (len(d.sent) == 1) == exists {
			t.Errorf("the call exists: %v; %d copies went to its owner, and the caller got %q", exists, passed, d.sent)
		}
	}
}

// refusesAfterOutage reports the fate of a carrier's INVITE that its connection may have held back for 10 s.
func refusesAfterOutage(t *testing.T, headers func(now time.Time) []string) bool {
	d := newFullDoor(t, auth.Caller{Trunk: "carrier"})
	carrier := siptest.Phone{Extension: "100", Domain: "carrier.test", CallID: "c", Flow: sip.Flow{Transport: sip.TCP, Remote: netip.MustParseAddrPort("192.0.2.9:5060")}}
	d.Screen(siptest.Parse[*sipgo.Request](t, carrier.Invite("101", headers(d.Now())...)), carrier.Flow, d.Now().Add(-10*time.Second))
	d.Queue.Tick(d.Now().Add(admission.TickEvery))
	return len(d.sent) > 0
}

func TestACarriersInviteIsNoOlderThanItsDate(t *testing.T) {
	for age, refused := range map[time.Duration]bool{0: false, time.Second: false, -time.Second: false, 8 * time.Second: true, -time.Minute: true} {
		dated := func(now time.Time) []string { return []string{"Date: " + now.Add(-age).UTC().Format(http.TimeFormat)} }
		if refusesAfterOutage(t, dated) != refused {
			t.Errorf("at an age of %v, refused is %v", age, !refused)
		}
	}
}

func TestAFeatureServersCallToItsTenantsEmergencyNumberDoesNotWait(t *testing.T) {
	d := newFullDoor(t, auth.Caller{Trunk: "pbx"})
	dir, err := directory.Build(directory.File{
		Tenants:   []directory.Tenant{{Name: "acme", Domain: "acme.test"}},
		Trunks:    []directory.Trunk{{Name: "carrier", Host: "192.0.2.8"}, {Name: "pbx", Host: "192.0.2.9", Serves: []string{"acme"}}},
		Emergency: []directory.Emergency{{Number: "911", Tenant: "acme", Trunks: []string{"carrier"}}},
	})
	nettest.Must(t, err)
	d.Directory = func() directory.Directory { return dir }
	before := d.admitted
	if d.request(sipgo.INVITE, "911", "help"); d.admitted != before+1 {
		t.Error("it was not admitted")
	}
}
