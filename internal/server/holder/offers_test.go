package holder

import (
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/sip"
)

func (m *mover) flow() sip.Flow { return sip.Flow{Local: netip.AddrPortFrom(m.ip, 5060)} }

func (m *mover) receive(id ident.CallID, method sipgo.RequestMethod, body string) {
	request := sipgo.NewRequest(method, sipgo.Uri{})
	request.SetBody([]byte(body))
	m.NoteReceived(id, m.flow(), request)
}

func (m *mover) accept(id ident.CallID) {
	m.orders.Reply(sip.Packet{Call: id, Flow: m.flow(), Data: []byte("SIP/2.0 200 OK\r\nCSeq: 1 INVITE\r\n\r\n")})
}

func TestAnAddressStaysWhileAnAckWithAnAnswerIsDue(t *testing.T) {
	for name, c := range map[string]struct {
		offer string
		then  func(*mover)
		stays bool
	}{
		"the ACK is due":          {"", func(*mover) {}, true},
		"it has come":             {"", func(m *mover) { m.receive("call", sipgo.ACK, "v=0") }, false},
		"it is overdue":           {"", func(m *mover) { m.loop.Advance(ackTime / 2); m.accept("call"); m.loop.Advance(ackTime / 2) }, false},
		"the INVITE had an offer": {"v=0", func(*mover) {}, false},
	} {
		m := newMover()
		clear(m.departures)
		if m.receive("call", sipgo.INVITE, c.offer); !m.Lull(m.ip) {
			t.Errorf("%s: it stays for a call that rings", name)
		}
		m.accept("call")
		if c.then(m); m.Lull(m.ip) == c.stays {
			t.Errorf("%s, and it stays: %t", name, !c.stays)
		}
	}
}

func TestALeavingAddressLeavesAnOfferToItsHeir(t *testing.T) {
	m := newMover()
	m.receive("late", sipgo.INVITE, "")
	m.receive("early", sipgo.INVITE, "v=0")
	m.accept("late")
	m.accept("early")
	if len(m.sent) != 1 || len(m.orders.parked) != 1 || m.orders.parked[0].order.Send.Call != "late" {
		t.Errorf("it sent %d responses, and kept %v", len(m.sent), m.orders.parked)
	}
}

type amendedRelay struct {
	Relay
	amended int
}

func (r *amendedRelay) Amend(media.Spec) { r.amended++ }

func TestAnAddressThatIsBetweenHoldersTakesItsAnchorsOrdersUnanswered(t *testing.T) {
	m, relay := newMover(), &amendedRelay{}
	m.orders.Relay, m.orders.Tell = relay, func(ident.Incarnation, peer.ToOwner) { t.Error("the order was answered") }
	m.left()
	m.loop.Advance(time.Millisecond)
	m.orders.Submit(peer.ToHolder{Owner: firstHeir, IP: m.ip, Install: &media.Spec{}, Ticket: 1})
	if relay.amended != 1 {
		t.Errorf("the relay had it %d times", relay.amended)
	}
}

type noTakeover struct{ Takeover }

func (noTakeover) Inherited(netip.Addr) {}

func TestAnHeirSendsNothingUntilTheNetworkWouldBringItTheAnswer(t *testing.T) {
	const move = 100 * time.Millisecond
	m := newMover()
	clear(m.departures)
	m.addresses.Move, m.addresses.Takeover, m.Reconcile = config.Move{Usual: move, Longest: move}, noTakeover{}, m.orders.RetryParked
	m.addresses.hold(cluster.Address{IP: m.ip, Holder: leaver, Epoch: 2, Planned: true})
	m.accept("call")
	if m.loop.Advance(move - time.Millisecond); len(m.sent) != 0 {
		t.Error("it has sent the 200 already")
	}
	if m.loop.Advance(time.Millisecond); len(m.sent) != 1 {
		t.Error("it has not sent the 200")
	}
}

func TestAGivenAddressIsOverheardUnlessItsMessagesMayBeLateCopies(t *testing.T) {
	for since, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		m := newMover()
		m.loop.Advance(since)
		m.left()
		if m.loop.Advance(time.Millisecond); m.overhears != want {
			t.Errorf("%v after an outage it overhears: %t", since, m.overhears)
		}
	}
}
