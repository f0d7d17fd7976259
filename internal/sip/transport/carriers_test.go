package transport

import (
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/nettest"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/siptest"
)

func TestAConnectionThatHasHadOnlyFinalResponsesOutlivesACrash(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	var ends []*crashPhone
	for _, secure := range []*tls.Config{nil, {}} {
		p := r.connect("in a call", secure)
		p.send(p.Request("INFO", "200"))
		request := p.awaitRequest()
		p.flow = request.flow
		answer := sip.Reply(request.message.(*sipgo.Request), p.flow, 200, "OK")
		answer.Call = "call"
		r.Send(answer)
		p.wantStatus(200)
		ends = append(ends, p)
	}
	r.takeOver(r.crash(), func() {})
	for _, p := range ends {
		request := p.Request("BYE", "200")
		p.send(request)
		p.wantAnswered(request)
	}
}

func TestACarriersFirstRequestOutlivesACrash(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	r.cfg.IsCarrier = func(sip.Flow) bool { return true }
	r.takeOver(r.crash(), func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	requests := map[*crashPhone][]byte{}
	for _, secure := range []*tls.Config{nil, {}} {
		p := r.connect("carrier", secure)
		requests[p] = p.Request("BYE", "200")
		p.send(requests[p])
		p.flow = p.awaitRequest().flow
	}
	r.takeOver(r.crash(), func() {})
	for p, request := range requests {
		p.wantAnswered(request)
	}
}

func TestTheEndOfADialledConnectionIsReported(t *testing.T) {
	lost := make(chan sip.Flow, 1)
	r := newRig(t, someIP(), Config{OnDialledLost: func(flow sip.Flow) { lost <- flow }})
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	nettest.Must(t, err)
	defer listener.Close()
	flow := sip.Flow{Transport: sip.TCP, Local: netip.AddrPortFrom(r.ip, sipPort), Remote: netip.MustParseAddrPort(listener.Addr().String())}
	r.Send(sip.Packet{Flow: flow, Data: (&siptest.Phone{Extension: "me", Domain: "carrier.test", CallID: "c", Flow: flow}).Register(), Dial: "carrier.test"})
	conn, err := listener.Accept()
	nettest.Must(t, err)
	r.greet(newClient(t, conn))
	nettest.Must(t, conn.Close())
	if got := await(t, lost); got != flow {
		t.Errorf("%v is reported, and %v ended", got, flow)
	}
}

func TestARequestGoesByANewConnectionIfTheInheritedOneHasClosed(t *testing.T) {
	withPhone(t, func(r *crashRig, _ *crashPhone) {
		carrier := r.dialCarrier()
		listener := r.listenAsCarrier()
		defer listener.Close()
		eventually(t, "the mark has nothing to send again", func() (empty bool) {
			carrier.send([]byte("\r"))
			time.Sleep(lull)
			r.backup.locked(func() {
				for _, p := range r.backup.latest {
					empty = empty || p.Flow == carrier.flow && len(p.TCP.Unacknowledged) == 0
				}
			})
			return empty
		})
		left := r.crash()
		r.path.loseUntilRedialled()
		nettest.Must(t, carrier.Conn.(*net.TCPConn).CloseWrite())
		r.takeOver(left, func() { r.Send(carrier.dialled("second")) })
		conn, err := listener.Accept()
		nettest.Must(t, err)
		carrier.client = newClient(t, conn)
		carrier.want("second")
	})
}

// withCarrier is withPhone for a connection that a carrier has opened.
func withCarrier(t *testing.T, listens bool, test func(r *crashRig, carrier *crashPhone)) {
	if r := newCrashRig(t); r != nil {
		r.cfg.IsCarrier, r.cfg.Listens = func(sip.Flow) bool { return true }, func(netip.Addr) bool { return listens }
		r.takeOver(r.crash(), func() {})
		await(t, r.site(nearEnd).arrivals.settled)
		test(r, r.newPhone("carrier", nil))
	}
}

func TestAConnectionThatACarrierOpenedOutlivesAShortCut(t *testing.T) {
	withCarrier(t, false, func(r *crashRig, carrier *crashPhone) {
		r.path.lose(carrier.port, everything)
		r.Send(carrier.notice("news"))
		time.Sleep(connection.StallLimit + 3*connection.WatchEvery)
		r.path.lose(carrier.port, nil)
		carrier.want("news")
	})
}

func TestADeadConnectionThatACarrierOpenedFailsSoon(t *testing.T) {
	withCarrier(t, true, func(r *crashRig, carrier *crashPhone) {
		r.path.lose(carrier.port, everything)
		began := time.Now()
		r.Send(carrier.notice("news"))
		if await(t, r.failures); time.Since(began) >= 2*connection.StallLimit {
			t.Errorf("it failed after %v", time.Since(began))
		}
	})
}

func TestADialledConnectionComesStraightBackWithItsAddress(t *testing.T) {
	withPhone(t, func(r *crashRig, _ *crashPhone) {
		carrier := r.dialCarrier()
		r.leave()
		r.Release(nearEnd)
		r.backup.inherited = r.backup.left()
		r.hold(nearEnd, r.epoch+1)
		close(r.backup.mayFetch)
		r.Send(carrier.notice("second"))
		carrier.want("second")
	})
}
