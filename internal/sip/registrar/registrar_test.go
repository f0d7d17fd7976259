package registrar_test

import (
	"fmt"
	"net/netip"
	"strconv"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/ledger"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
)

func TestARegistrationOutwaitsALedgerThatIsTooBusy(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.outageEnds = w.Now().Add(500 * time.Millisecond)
	for busy := false; !busy; {
		ledger.Submit(w.sessions[x], ledger.Usual, &ledger.Hold{Address: x}, func(_ ledger.Done, err error) { busy = busy || err != nil })
	}
	w.ask(p, contact)
	if w.Advance(400 * time.Millisecond); len(w.sent) != 0 {
		t.Fatalf("answered before the ledger had it:\n%s", w.sent[0].Data)
	}
	if w.Advance(time.Second); w.answer().StatusCode != sipgo.StatusOK || w.writes != 1 {
		t.Fatalf("%d after %d writes", w.answer().StatusCode, w.writes)
	}
}

func TestStoredOnceBeforeThe200(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.outageEnds = w.Now().Add(1500 * time.Millisecond)
	data := w.ask(p, contact)
	w.Advance(time.Second)
	if w.deliver(p, data); len(w.sent) > 0 {
		t.Fatalf("answered before the store had it:\n%s", w.sent[0].Data)
	}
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
		if left := ledger.Inspect(w.State, &ledger.ListNotices{Addresses: []netip.Addr{x, y}, Limit: 1}).Notices; len(left) > 0 {
			t.Errorf("%s is left", left[0].Key())
		}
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
			bindings, next, err := registrar.List(t.Context(), w.Log, page)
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

func TestARemovalTakesOnlyTheContactThatItNames(t *testing.T) {
	const instance, old, next = `;+sip.instance="<urn:uuid:1>"`, "<sip:100@10.0.0.8;transport=udp>", "<sip:100@10.0.0.9;transport=udp;ob>"
	for removal, stays := range map[string]bool{
		old + instance: true, old: true, old + instance + ";reg-id=1": true,
		next + instance: false, next: false, "<sip:100@10.0.0.9;Transport=UDP>" + instance: false,
	} {
		w, p := newWorld(t), phoneAt(x, 4000)
		w.register(200, p, "Contact: "+old+instance)
		p.Flow = phoneAt(x, 4001).Flow
		w.register(200, p, "Contact: "+next+instance)
		if listed := w.register(200, p, "Contact: "+removal+";expires=0").Contact(); listed != nil || len(w.lookup()) == 1 != stays {
			t.Errorf("removing %s lists %v and leaves %v", removal, listed, w.lookup())
		}
	}
}

func TestThe200ListsOnlyTheContactsThatAreBound(t *testing.T) {
	const instance, old, next = `;+sip.instance="<urn:uuid:1>"`, "Contact: <sip:100@10.0.0.8>", "Contact: <sip:100@10.0.0.9>"
	for _, lines := range [][]string{
		{next + instance, old + instance + ";expires=0"}, {old + instance + ";expires=0", next + instance},
		{next + instance + ";reg-id=1", old + instance + ";reg-id=1;expires=0"}, {next + instance, "Contact: <sip:100@10.0.0.7>" + instance},
	} {
		w, p := newWorld(t), phoneAt(x, 4000)
		w.register(200, p, old+instance)
		p.Flow = phoneAt(x, 4001).Flow
		response := w.register(200, p, lines...)
		if listed := sip.Contacts(&response.MessageData); len(listed) != 1 || listed[0].Address.Host != "10.0.0.9" || sip.Value(response, "Expires") == "" {
			t.Errorf("%q: %v", lines, response)
		}
		w.wantFlows(p.Flow)
	}
}

func TestARefreshThatSpellsItsContactAnewIsTheSameDevice(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.register(200, p, "Contact: <sip:100@10.0.0.9;a=1;transport=udp>")
	w.register(200, p, "Contact: <sip:100@10.0.0.9;transport=UDP;a=1;ob>")
	w.wantFlows(p.Flow)
}

func TestBindingsThatNoPhoneCanReachLeaveTheLedgerToTheTakeoverAndStillExpire(t *testing.T) {
	w := newWorld(t)
	for i := range 1200 {
		p := phoneAt(x, uint16(4000+i))
		p.Extension = strconv.Itoa(100 + i)
		w.register(200, p, "Contact: <sip:"+p.Extension+"@10.0.0.9>;expires=60")
	}
	w.holders[x].Release(x)
	w.unreachable, w.pages = true, 0
	w.takeOver(x)
	if w.Advance(5 * time.Second); w.pages > 0 {
		t.Errorf("%d pages were read during the takeover", w.pages)
	}
	if w.Advance(200 * time.Millisecond); w.pages != 1 {
		t.Errorf("%d pages were read at once", w.pages)
	}
	w.Advance(75 * time.Second)
	if left := ledger.Inspect(w.State, &ledger.Count{}).Bindings[x]; left > 0 {
		t.Errorf("%d bindings are left", left)
	}
}
