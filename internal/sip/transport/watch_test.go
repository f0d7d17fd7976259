package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/siptest"
)

func everything(segment) bool { return true }

func TestAConnectionOutlivesALongOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, someIP(), Config{})
	writtenTo, halfRead := r.dial("tcp"), r.dial("tcp")
	ok := r.greet(writtenTo)
	r.Sequence(ok.Flow)
	r.Sequence(r.greet(halfRead).Flow)
	request := halfRead.Register()
	r.shut.Store(true)
	r.Send(ok)
	halfRead.send(request[:50])
	time.Sleep(writeTimeout + 2*time.Second)
	r.shut.Store(false)
	writtenTo.wantStatus(200)
	time.Sleep(2 * time.Second) // The phone has backed off.
	halfRead.send(request[50:])
	await(t, r.arrivals)
}

func TestAnInheritedConnectionIsProbedUntilItsPhoneAnswers(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	eventually(t, "the mark has nothing to send again", func() (empty bool) {
		p.send([]byte("\r"))
		time.Sleep(lull)
		r.backup.locked(func() { empty = len(r.backup.latest[p.port].TCP.Unacknowledged) == 0 })
		return empty
	})
	left := r.crash()
	var probes atomic.Int32
	began := time.Now()
	r.path.lose(p.port, func(s segment) bool { return s.toPhone && probes.Add(1) < 5 })
	r.takeOver(left, func() {})
	eventually(t, "the phone has had a probe", func() bool { return probes.Load() >= 5 })
	if took := time.Since(began); took > 15*time.Second {
		t.Errorf("five probes took %v", took)
	}
}

func TestAPhonesForgottenConnectionFailsOnceItHasAnother(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	moved, alive, away := r.newPhone("moved", nil), r.newPhone("alive", nil), r.newPhone("away", nil)
	for _, p := range []*crashPhone{away, moved} {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
	}
	r.Forget(alive.flow)
	r.Forget(moved.flow)
	if failed := await(t, r.failures); failed.Flow != moved.flow || r.Connected(moved.flow) {
		t.Fatalf("a packet failed on %v", failed.Flow)
	}
	if time.Sleep(2 * time.Second); !r.Connected(alive.flow) || !r.Connected(away.flow) {
		t.Error("a connection was closed that works, or is the only way to its phone")
	}
}

func TestACarriersForgottenConnectionIsMadeAgain(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{Port: carrierPort})
	nettest.Must(t, err)
	defer listener.Close()
	nettest.Must(t, listener.SetDeadline(time.Now().Add(patience)))
	flow := sip.Flow{Transport: sip.TCP, Local: netip.AddrPortFrom(nearEnd, sipPort), Remote: netip.AddrPortFrom(farEnd, carrierPort)}
	end := &siptest.Phone{Extension: "me", Domain: "carrier.test", CallID: "c", Flow: flow}
	request := sip.Packet{Flow: flow, Data: end.Register(), Dial: "carrier.test"}
	accept := func() *client {
		conn, err := listener.Accept()
		nettest.Must(t, err)
		carrier := newClient(t, conn)
		if first, err := carrier.next(patience); !bytes.Equal(first, request.Data) { // The digit may have been played.
			t.Fatalf("got %q, %v", first, err)
		}
		return carrier
	}
	r.Send(request)
	r.greet(accept())
	var written atomic.Pointer[uint32]
	r.path.lose(carrierPort, func(s segment) bool { // The next message's bytes never pass on this connection.
		if s.toPhone && len(s.data) > 0 {
			written.CompareAndSwap(nil, &s.offset)
		}
		return s.toPhone && written.Load() != nil && s.offset == *written.Load()
	})
	r.Send(sip.Packet{Flow: flow, Data: end.Request("INFO", "200"), Dial: request.Dial})
	r.Send(request)
	accept()
}

func TestAnHeirTellsACallOfAMessageThatNeverArrives(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	p.sendOld(everything)
	r.Forget(p.flow)
	p.awaitMark("the news that the phone has another flow", func(p connection.Mark) bool { return p.Replaced })
	r.takeOver(r.crash(), func() {})
	began := time.Now()
	if failed := await(t, r.failures); failed.Flow != p.flow || failed.Call != "call" || time.Since(began) >= connection.LastWayLimit {
		t.Fatalf("%v failed after %v", failed, time.Since(began))
	}
}

func TestAStalledConnectionFailsSoonIfItsPacketHasAnotherWay(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	only, spared := r.newPhone("only", nil), r.newPhone("spared", nil)
	for _, p := range []*crashPhone{only, spared} {
		r.path.lose(p.port, everything)
		packet := p.notice("news")
		packet.Spare = p == spared
		r.Send(packet)
	}
	if failed := await(t, r.failures); failed.Flow != spared.flow {
		t.Fatalf("a packet failed on %v", failed.Flow)
	}
	if time.Sleep(2 * time.Second); !r.Connected(only.flow) {
		t.Error("the only way to a phone was closed as soon")
	}
}

func TestTheKernelDoesNotGiveAConnectionUp(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	socket := r.streamOf(p.flow).wire
	time.Sleep(lull) // For the ACK of the answer.
	nettest.Must(t, socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2}))
	r.path.lose(p.port, everything)
	time.Sleep(6 * time.Second)
	r.path.lose(p.port, nil)
	request := p.Register()
	p.send(request)
	p.wantAnswered(request)
}

func TestAConnectionThatStallsInsideATLSRecordIsReset(t *testing.T) {
	t.Parallel()
	r := newRig(t, someIP(), withCertificate(t, "server.test"))
	stalled, idle := r.dialTLS(&tls.Config{}), r.dialTLS(&tls.Config{})
	r.greet(stalled)
	flow := r.greet(idle).Flow
	_, err := stalled.Conn.(*tls.Conn).NetConn().Write([]byte{23, 3, 3, 0, 100, 1})
	nettest.Must(t, err)
	stalled.wantReset()
	if time.Sleep(time.Second); !r.Connected(flow) {
		t.Error("an idle connection was reset")
	}
}

func TestAnInviteLeavesAStalledConnectionBeforeItsPhoneCountsAsUnreachable(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	r.path.lose(p.port, everything)
	began := time.Now()
	r.Send(sip.Packet{Flow: p.flow, Call: "call", Spare: true, Data: []byte("INVITE sip:phone SIP/2.0\r\nContent-Length: 0\r\n\r\n")})
	const phonePatience = 8 * time.Second
	if await(t, r.failures); time.Since(began) >= phonePatience {
		t.Errorf("it failed after %v", time.Since(began))
	}
}

// TCP by itself tries again after 13 s and then after 26 s, and after that too late for the limit.
func TestAPhoneThatComesBackIsTriedAgainSoon(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	if err := rawconn.Control(r.streamOf(p.flow).wire.raw, func(fd int) error {
		_, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		return err
	}); err != nil {
		nettest.Lacks(t, "Linux 6.15: %v", err)
	}
	r.path.lose(p.port, everything)
	r.Send(p.notice("news"))
	time.Sleep(16 * time.Second)
	r.path.lose(p.port, nil)
	back := time.Now()
	if p.want("news"); time.Since(back) > 7*time.Second {
		t.Errorf("the message came %v after the way was mended", time.Since(back))
	}
}
