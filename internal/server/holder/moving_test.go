package holder

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/server/part/parttest"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/marks"
	"stayline/internal/store"
)

// mover is a server that holds one address, and all of its ports that a move uses.
type mover struct {
	*Mover
	orders    *Orders
	loop      *looptest.Loop
	ip        netip.Addr
	left      func()
	sent      []sip.Transport
	givenTo   ident.Incarnation
	giving    []store.Op
	overhears bool
}

const leaver, firstHeir, secondHeir ident.Incarnation = 1, 2, 3

func newMover() *mover {
	m := &mover{loop: looptest.New(), ip: netip.MustParseAddr("192.0.2.1")}
	view := &cluster.View{
		Servers:   map[ident.Incarnation]cluster.Server{leaver: {Incarnation: leaver, Draining: true}, firstHeir: {Incarnation: firstHeir}, secondHeir: {Incarnation: secondHeir}},
		Addresses: map[netip.Addr]cluster.Address{m.ip: {IP: m.ip, Holder: leaver, Epoch: 1}},
	}
	env := parttest.Env(m.loop, view, leaver, m)
	m.Mover = NewMover(NewAddresses(AddressesConfig{Env: env, Service: m, AbsentUntil: env.Now}), m, new(Flaps))
	m.orders = NewOrders(OrdersConfig{
		Env: env, Addresses: m.addresses, Mover: m.Mover, SendSIP: func(packet sip.Packet) { m.sent = append(m.sent, packet.Flow.Transport) },
	})
	m.addresses.held[m.ip] = heldAddress{epoch: 1}
	m.handAddress(view.Addresses[m.ip], firstHeir)
	m.loop.Advance(time.Millisecond)
	return m
}

func (m *mover) Expect(netip.Addr)                                 {}
func (m *mover) Hold(cluster.Address)                              {}
func (m *mover) Overhear(netip.Addr)                               { m.overhears = true }
func (m *mover) Confirm(cluster.Address)                           {}
func (m *mover) Release(netip.Addr, ident.Incarnation)             {}
func (m *mover) HeldUpSince(sip.Flow, string, time.Time) time.Time { return time.Time{} }

func (m *mover) Count(netip.Addr) int            { return 7 }
func (m *mover) Movable(sip.Flow) bool           { return true }
func (m *mover) Leave(_ netip.Addr, done func()) { m.left = done }

func (m *mover) Submit(txn store.Txn, _ func(store.Result)) {
	if len(txn.Then) > 0 && txn.Then[0].Key == m.View.Addresses[m.ip].Key() {
		address, _ := codec.Decode[cluster.Address](txn.Then[0].Value)
		m.givenTo, m.giving = address.Holder, txn.Then
	}
}

func TestAnAddressFollowsItsConnections(t *testing.T) {
	m := newMover()
	for _, transport := range []sip.Transport{sip.UDP, sip.TLS} {
		m.orders.Reply(sip.Packet{Flow: sip.Flow{Transport: transport, Local: netip.AddrPortFrom(m.ip, 5060)}})
	}
	if !slices.Equal(m.sent, []sip.Transport{sip.UDP}) || len(m.orders.parked) != 1 {
		t.Errorf("meanwhile it sent over %v, and kept %d messages", m.sent, len(m.orders.parked))
	}
	if m.givenTo != 0 {
		t.Fatal("it was given before the last marks were confirmed")
	}
	m.left()
	if m.loop.Advance(time.Millisecond); m.givenTo != firstHeir {
		t.Errorf("it went to %d", m.givenTo)
	}
}

func TestTheWriteThatGivesAnAddressAwayStopsItsRosters(t *testing.T) {
	m := newMover()
	m.left()
	m.loop.Advance(time.Millisecond)
	departure := marks.Depart(m.View.Addresses[m.ip])[0]
	if !slices.ContainsFunc(m.giving, func(op store.Op) bool { return op.Key == departure.Key }) {
		t.Errorf("it wrote %v", m.giving)
	}
}

func TestAPackedAddressGoesElsewhereIfItsHeirDies(t *testing.T) {
	m := newMover()
	m.View.Servers[firstHeir] = cluster.Server{Incarnation: firstHeir, Fenced: true}
	m.SetView(m.View)
	m.left()
	if m.loop.Advance(time.Millisecond); m.givenTo != secondHeir {
		t.Errorf("it went to %d", m.givenTo)
	}
}

func TestOnlyAServerThatReachesItsPhonesWaitsForThoseThatRing(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		m := newMover()
		if cutOff {
			m.View.Servers[leaver] = cluster.Server{Incarnation: leaver, Draining: true, Standing: cluster.Unanswered}
		}
		m.invites[connectedCall{"ringing", sip.Flow{Transport: sip.TLS, Local: netip.AddrPortFrom(m.ip, 5061)}}] = openInvite{m.Now(), true}
		if m.Lull(m.ip) != cutOff {
			t.Errorf("cut off: %t, and the address may move: %t", cutOff, !cutOff)
		}
	}
}

// fullRelay has no socket left.
type fullRelay struct{ Relay }

func (fullRelay) Install(media.Spec) error { return media.ErrFull }

func TestAnAnchorThatFindsNoSocketIsAskedForAgain(t *testing.T) {
	m := newMover()
	var refused, noted bool
	m.orders.Relay, m.orders.OnFull = fullRelay{}, func(netip.Addr, error) { noted = true }
	m.orders.Tell = func(ident.Incarnation, peer.ToOwner) { refused = true }
	if m.orders.Submit(peer.ToHolder{Owner: leaver, IP: m.ip, Install: &media.Spec{}, Ticket: 1}); refused || !noted {
		t.Errorf("its owner was told that the anchor is lost: %t; the fault was noted: %t", refused, noted)
	}
}

func TestAddressStaysForTheLastEndThatWaitsForItsCarriersTurn(t *testing.T) {
	m := newMover()
	for _, wait := range []time.Duration{time.Minute, time.Second} {
		m.orders.Submit(peer.ToHolder{Owner: firstHeir, IP: m.ip, Stay: wait})
	}
	m.departures[m.ip] = nil // It is not to go by itself.
	if m.loop.Advance(time.Minute); m.Lull(m.ip) {
		t.Error("it would go before the re-INVITE is answered")
	}
	if m.loop.Advance(answerTime); !m.Lull(m.ip) {
		t.Error("it stays")
	}
}
