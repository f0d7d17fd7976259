package link_test

import (
	"crypto/tls"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/cluster/peer/link"
	"stayline/internal/sip"
)

type switchGate struct {
	shut    atomic.Bool
	sockets atomic.Int32
}

func (g *switchGate) Open() bool { return !g.shut.Load() }

func (g *switchGate) Mark(uintptr) error {
	g.sockets.Add(1)
	return nil
}

type side struct {
	*link.Link
	gate switchGate
	got  chan uint64
	gaps chan ident.Incarnation
}

func endpoint(t *testing.T) ident.Endpoint {
	ip := nettest.Loopback24(t).Addr().Next()
	return ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}
}

func start(t *testing.T, secret keys.Secret, self cluster.Server, others ...cluster.Server) *side {
	t.Helper()
	config, err := secret.TLS("node", self.Endpoint.Addr())
	if err != nil {
		t.Fatal(err)
	}
	s := &side{got: make(chan uint64, 10000), gaps: make(chan ident.Incarnation, 10)}
	s.Link, err = link.Start(t.Context(), link.Config{
		Self: self, TLS: config, Gate: &s.gate, Log: slog.New(slog.DiscardHandler),
		OnGap:     func(to ident.Incarnation) { s.gaps <- to },
		OnMessage: func(_ ident.Incarnation, message peer.Message) { s.got <- message.ToHolder.Ticket },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.know(others...)
	return s
}

func (s *side) know(others ...cluster.Server) {
	view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{}}
	for _, other := range others {
		view.Servers[other.Incarnation] = other
	}
	s.SetView(view)
}

func (s *side) send(to ident.Incarnation, ticket uint64) {
	s.Send(to, peer.Message{ToHolder: &peer.ToHolder{Ticket: ticket}})
}

func (s *side) expect(t *testing.T, ticket uint64) {
	t.Helper()
	select {
	case got := <-s.got:
		if got != ticket {
			t.Fatalf("got message %d, want %d", got, ticket)
		}
	case <-time.After(10 * time.Second):
		t.Fatalf("message %d did not arrive", ticket)
	}
}

func TestMessagesArriveInOrderAndNonePassesAShutGate(t *testing.T) {
	secret := keys.NewSecret()
	one, two := cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	receiver := start(t, secret, two)
	sender := start(t, secret, one, two)
	const count = 5000
	for ticket := range uint64(count) {
		sender.send(2, ticket)
	}
	for ticket := range uint64(count) {
		receiver.expect(t, ticket)
	}
	sender.gate.shut.Store(true)
	sender.send(2, count)
	sender.gate.shut.Store(false)
	sender.send(2, count+1)
	receiver.expect(t, count+1)
}

func TestAFullLinkReportsWhatItDroppedAsAGap(t *testing.T) {
	secret := keys.NewSecret()
	one, two := cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	receiver := start(t, secret, two)
	sender := start(t, secret, one, two)
	sender.send(2, 0)
	receiver.expect(t, 0)
	for ticket := range uint64(500_000) { // The receiver takes none yet.
		sender.send(2, ticket)
	}
	for timeout := time.After(30 * time.Second); ; {
		select {
		case <-receiver.got:
		case <-sender.gaps:
			go func() { // The receiver cannot close while it waits for room.
				for range receiver.got {
					continue
				}
			}()
			return
		case <-timeout:
			t.Fatal("no gap was reported")
		}
	}
}

func TestALargeMessageCostsNoOtherItsPlace(t *testing.T) {
	secret := keys.NewSecret()
	one, two := cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	receiver := start(t, secret, two)
	sender := start(t, secret, one, two)
	for ticket, size := range []int{2 << 20, 8 << 20, 1} {
		sender.Send(2, peer.Message{ToHolder: &peer.ToHolder{Ticket: uint64(ticket), Send: &sip.Packet{Data: make([]byte, size)}}})
	}
	receiver.expect(t, 0)
	receiver.expect(t, 2)
}

func TestOnlyTheNamedIncarnationOfTheSameClusterIsReached(t *testing.T) {
	secret := keys.NewSecret()
	successor := cluster.Server{Incarnation: 5, Endpoint: endpoint(t)}
	predecessor := cluster.Server{Incarnation: 4, Endpoint: successor.Endpoint}
	receiver := start(t, secret, successor)
	sender := start(t, secret, cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, predecessor, successor)
	stranger := start(t, keys.NewSecret(), cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}, successor)
	sender.send(4, 1)
	stranger.send(5, 2)
	time.Sleep(300 * time.Millisecond)
	sender.send(5, 3)
	receiver.expect(t, 3)
}

func TestNothingIsDialledBeforeTheLease(t *testing.T) {
	secret := keys.NewSecret()
	two := cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	receiver, sender := start(t, secret, two), start(t, secret, cluster.Server{Incarnation: 1, Endpoint: endpoint(t)})
	sender.gate.shut.Store(true)
	sender.know(two)
	time.Sleep(100 * time.Millisecond)
	if dialled := sender.gate.sockets.Load(); dialled != 0 {
		t.Errorf("%d connections were begun behind a shut gate", dialled)
	}
	sender.gate.shut.Store(false)
	sender.send(2, 1)
	receiver.expect(t, 1)
}

func TestABrokenConnectionIsReportedOnceItIsBack(t *testing.T) {
	secret := keys.NewSecret()
	two := cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	receiver, sender := start(t, secret, two), start(t, secret, cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, two)
	sender.send(2, 1)
	receiver.expect(t, 1)
	receiver.Close()
	receiver = start(t, secret, two)
	select {
	case to := <-sender.gaps:
		sender.send(to, 2)
		receiver.expect(t, 2)
	case <-time.After(10 * time.Second):
		t.Fatal("no gap was reported")
	}
}

func TestAConnectionThatIsMissingEitherWayIsNamed(t *testing.T) {
	secret := keys.NewSecret()
	one, two := cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	first, second := start(t, secret, one, two), start(t, secret, two)
	await := func(what string, want int) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); len(first.Unconnected()) != want; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s, the unconnected are %v", what, first.Unconnected())
			}
		}
	}
	await("before the other has dialled", 1)
	second.know(one)
	await("once both have", 0)
	second.Close()
	await("when the other's port is closed", 1)
}

func TestAServerThatIsSlowToShakeHandsIsReached(t *testing.T) {
	secret, two := keys.NewSecret(), cluster.Server{Incarnation: 2, Endpoint: endpoint(t)}
	config, err := secret.TLS("node", two.Endpoint.Addr())
	nettest.Must(t, err)
	config.VerifyConnection = func(tls.ConnectionState) error {
		time.Sleep(1200 * time.Millisecond)
		return nil
	}
	var reached atomic.Bool
	receiver, err := link.Start(t.Context(), link.Config{
		Self: two, TLS: config, Gate: &switchGate{}, Log: slog.New(slog.DiscardHandler),
		OnMessage: func(ident.Incarnation, peer.Message) { reached.Store(true) },
	})
	nettest.Must(t, err)
	t.Cleanup(receiver.Close)
	sender := start(t, secret, cluster.Server{Incarnation: 1, Endpoint: endpoint(t)}, two)
	for began := time.Now(); !reached.Load(); time.Sleep(10 * time.Millisecond) {
		if sender.send(2, 1); time.Since(began) > 30*time.Second {
			t.Fatal("no message arrived")
		}
	}
}
