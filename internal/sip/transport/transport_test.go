package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

func TestMessagesArriveInOrderAndBadOnesGet400(t *testing.T) {
	for _, network := range []string{"udp", "tcp"} {
		r := newRig(t, someIP(), Config{})
		c := r.dial(network)
		c.send(bytes.Replace(c.Register(), []byte("1 REGISTER"), []byte("1 BYE"), 1))
		c.wantStatus(400)
		for range 50 {
			c.send(c.Register())
		}
		for i := range uint32(50) {
			if got := await(t, r.arrivals); got.message.CSeq().SeqNo != i+2 || got.flow.Remote != c.Flow.Remote || got.flow.Transport != sip.ParseTransport(network) {
				t.Fatalf("%s: message %d is %v on %v", network, i, got.message.CSeq(), got.flow)
			}
		}
		r.Send(r.greet(c))
		c.wantStatus(200)
		if r.marked.Load() < 2 {
			t.Error("a socket was not marked")
		}
	}
}

func TestKeepAlivesAreAnswered(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	for _, network := range []string{"udp", "tcp"} {
		c := r.dial(network)
		c.send(ping)
		_ = c.SetReadDeadline(time.Now().Add(patience))
		if line, err := c.reader.ReadString('\n'); line != "\r\n" {
			t.Errorf("%s: %q, %v", network, line, err)
		}
	}
	// The transaction and the address of RFC 5769 §2.2.
	request, _ := hex.DecodeString("000100002112a442b7e7a701bc34d686fa87dfae")
	answer, _ := answerKeepAlive(request, netip.MustParseAddrPort("192.0.2.1:32853"))
	if got := hex.EncodeToString(answer); got != "0101000c2112a442b7e7a701bc34d686fa87dfae002000080001a147e112a643" {
		t.Error(got)
	}
}

func TestOnlyAQuietPhoneIsProbed(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	c := r.dial("udp")
	flow := sip.Flow{Local: netip.AddrPortFrom(r.ip, r.cfg.SIP.Port), Remote: c.Flow.Remote}
	r.KeepAlive(flow, "sip:100@10.0.0.9")
	data, err := c.next(patience)
	nettest.Must(t, err)
	c.send(sip.Reply(siptest.Parse[*sipgo.Request](t, data), flow, 200, "OK").Data)
	r.greet(c) // Had the answer been passed on, it would have come in this one's place.
	if r.KeepAlive(flow, "sip:100@10.0.0.9") <= probeAgain {
		t.Error("it will be probed again at once")
	}
	if data, err := c.next(lull); err == nil {
		t.Errorf("%s", data)
	}
}

func TestNothingPassesAShutGate(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	udp, tcp := r.dial("udp"), r.dial("tcp")
	toUDP, toTCP := r.greet(udp), r.greet(tcp)
	silent := func(clients ...*client) {
		t.Helper()
		for _, c := range clients {
			_ = c.SetReadDeadline(time.Now().Add(lull))
			if _, err := c.reader.Peek(1); err == nil {
				t.Fatal("something came over", c.LocalAddr().Network())
			}
		}
	}
	r.shut.Store(true)
	r.Send(toUDP)
	r.Send(toTCP)
	udp.send(ping)
	r.greet(udp)
	silent(udp, tcp)
	r.shut.Store(false)
	tcp.wantStatus(200)
	silent(udp)

	r.shut.Store(true)
	r.Send(toTCP)
	r.Close()
	r.shut.Store(false)
	r.Send(toUDP)
	silent(udp, tcp)
}

func TestHeirServesUDPWhileAFrozenHolderHasThePorts(t *testing.T) {
	frozen := newRig(t, someIP(), Config{})
	heir := newRig(t, frozen.ip, Config{})
	heir.greet(heir.dial("udp"))
	frozen.Release(frozen.ip)
	for deadline := time.Now().Add(patience); len(heir.arrivals) == 0; time.Sleep(listenRetry) {
		if time.Now().After(deadline) {
			t.Fatal("the heir never listened")
		}
		if conn, err := heir.connect("tcp"); err == nil {
			c := newClient(t, conn)
			_, _ = c.Write(c.Register())
		}
	}
}

func TestStreamsAreFramedAndLimited(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	c := r.dial("tcp")
	withBody := append(bytes.Replace(c.Register(), []byte("Content-Length: 0"), []byte("l:\r\n 6"), 1), "a\r\n\r\nb"...)
	for _, b := range append(withBody, c.Register("Subject: "+strings.Repeat("x", 3000))...) {
		c.send([]byte{b})
	}
	if first, second := await(t, r.arrivals), await(t, r.arrivals); string(first.message.Body()) != "a\r\n\r\nb" || second.message.CSeq().SeqNo != 2 {
		t.Fatal(first, second)
	}
	for code, data := range map[int][]byte{
		513: bytes.Replace(c.Register(), []byte("Length: 0"), []byte("Length: 900000000"), 1),
		400: bytes.Replace(c.Register(), []byte("Length: 0"), []byte("Length: -1"), 1),
	} {
		c := r.dial("tcp")
		c.send(data)
		c.wantStatus(code)
		if _, err := c.next(patience); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after %d: %v", code, err)
		}
	}
}

func TestAStalledConnectionDelaysNobody(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	stalled, other := r.dial("tcp"), r.dial("tcp")
	flood := r.greet(stalled)
	flood.Data = append([]byte("INVITE "), make([]byte, 1<<20)...)
	for len(r.failures) == 0 {
		r.Send(flood)
		r.Send(r.greet(other))
		other.wantStatus(200)
	}
	if failed := await(t, r.failures); failed.Flow != flood.Flow {
		t.Error(failed.Flow)
	}
}

func TestStrangersGiveWayAtTheLimit(t *testing.T) {
	r := newRig(t, someIP(), Config{MaxConnections: 2})
	phone := r.dial("tcp")
	toPhone := r.greet(phone)
	r.Sequence(toPhone.Flow)
	stranger := r.dial("tcp")
	r.greet(stranger)
	r.Sequence(r.greet(r.dial("tcp")).Flow)
	stranger.wantReset()
	if conn, err := r.connect("tcp"); err == nil { // The reset may overtake the end of the handshake.
		newClient(t, conn).wantReset()
	}
	r.Send(toPhone)
	phone.wantStatus(200)
}

func TestAnIdlePhoneGivesWayOnlyToOneThatACallWaitsFor(t *testing.T) {
	r := newRig(t, someIP(), Config{MaxConnections: 2})
	calling, idle := r.dial("tcp"), r.dial("tcp")
	toCalling := r.greet(calling)
	r.Sequence(toCalling.Flow)
	r.Send(sip.Packet{Flow: toCalling.Flow, Data: calling.Invite("100"), Call: "a"})
	r.Sequence(r.greet(idle).Flow)

	gone := toCalling.Flow
	gone.Remote = netip.AddrPortFrom(gone.Remote.Addr(), 1)
	r.Send(sip.Packet{Flow: gone, Data: calling.Invite("100"), Call: "b"})
	toAwaited := r.greet(r.dial("tcp"))
	idle.wantReset()
	r.Send(sip.Packet{Flow: toAwaited.Flow, Data: calling.Invite("100"), Call: "b"})
	if conn, err := r.connect("tcp"); err == nil { // The reset may overtake the end of the handshake.
		newClient(t, conn).wantReset()
	}
	if !r.Connected(toCalling.Flow) || !r.Connected(toAwaited.Flow) {
		t.Error("a phone in a call gave way")
	}
}

func TestWhatCameThroughAShutGateIsAcknowledgedWhenItOpens(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	c := r.dial("tcp")
	r.shut.Store(true)
	c.send(c.Invite("101"))
	await(t, r.arrivals)
	r.shut.Store(false)
	_ = c.SetReadDeadline(time.Now().Add(patience))
	if line, err := c.reader.ReadString('\n'); line != "\r\n" {
		t.Errorf("%q, %v", line, err)
	}
}

func TestACallResetsAConnectionWhoseNumbersAreUnknown(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r := newRig(t, someIP(), Config{})
	c := r.dial("tcp")
	ok := r.greet(c)
	r.Send(ok)
	c.wantStatus(200)
	gone := r.streamOf(ok.Flow)
	gone.wire.abort(true)
	gone.close()
	r.Send(sip.Packet{Flow: ok.Flow, Data: []byte("INVITE"), Call: "id"})
	c.wantReset()
}

func TestACertificateIsReloadedAndABrokenOneIsNot(t *testing.T) {
	cfg := withCertificate(t, "first.test")
	r := newRig(t, someIP(), cfg)
	for range cap(r.tls.cores) { // Handshakes that never go on must not hold up the others.
		conn, err := net.Dial("tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort).String())
		nettest.Must(t, err)
		newClient(t, conn).send([]byte{0x16})
	}
	wantName := func(want string) {
		t.Helper()
		time.Sleep(reloadEvery)
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: messageTimeout / 2}, "tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort).String(), &tls.Config{InsecureSkipVerify: true})
		nettest.Must(t, err)
		c := newClient(t, conn)
		r.Send(r.greet(c))
		c.wantStatus(200)
		nettest.Must(t, conn.ConnectionState().PeerCertificates[0].VerifyHostname(want))
	}
	nettest.Must(t, os.WriteFile(cfg.SIP.TLSKey, []byte("half"), 0o600))
	wantName("first.test")
	siptest.WriteCertificate(t, cfg.SIP.TLSCert, cfg.SIP.TLSKey, "second.test")
	wantName("second.test")
}

func TestACarrierIsDialledAndVerified(t *testing.T) {
	carrier := newRig(t, someIP(), withCertificate(t, "carrier.test"))
	r := newRig(t, someIP(), Config{SIP: config.SIP{TLSCA: carrier.cfg.SIP.TLSCert}})
	flow := sip.Flow{Transport: sip.TLS, Local: netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort), Remote: netip.AddrPortFrom(carrier.ip, r.cfg.SIP.TLSPort)}
	data := (&siptest.Phone{Extension: "me", Domain: "carrier.test", CallID: "c", Flow: flow}).Register()
	for _, name := range []string{"", "impostor.test"} {
		r.Send(sip.Packet{Flow: flow, Data: data, Dial: name, Call: "id"})
		if failed := await(t, r.failures); failed.Call != "id" {
			t.Error(failed)
		}
	}
	r.Send(sip.Packet{Flow: flow, Data: data, Dial: "carrier.test:15061"})
	got := await(t, carrier.arrivals)
	carrier.Send(sip.Reply(got.message.(*sipgo.Request), got.flow, 200, "OK"))
	if answer := await(t, r.arrivals); answer.flow != flow || got.flow.Remote.Addr() != r.ip {
		t.Errorf("it came from %v, and the answer on %v", got.flow.Remote, answer.flow)
	}
}

func TestHeirResetsConnectionsAtItsPaceAndACalledPhoneFirst(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const count = 500
	old := newRig(t, someIP(), Config{Floating: true})
	var (
		flows   []sip.Flow
		numbers []sip.Sequence
		resets  = make(chan int, count)
	)
	for i := range count {
		c := old.dial("tcp")
		ok := old.greet(c)
		flows, numbers = append(flows, ok.Flow), append(numbers, old.Sequence(ok.Flow))
		old.Send(ok)
		c.wantStatus(200)
		go func() {
			if _, err := c.next(time.Minute); errors.Is(err, syscall.ECONNRESET) {
				resets <- i
			}
		}()
	}
	old.Close()
	heir := newRig(t, old.ip, Config{})
	if time.Sleep(lull); len(resets) > 0 {
		t.Fatalf("%d phones were reset by the handover itself", len(resets))
	}
	heir.Send(sip.Packet{Flow: flows[count-1], Data: []byte("INVITE"), Call: "id"})
	await(t, heir.failures)
	start := time.Now()
	for i, flow := range flows {
		heir.Reset(flow, numbers[i])
	}
	if first := await(t, resets); first != count-1 {
		t.Errorf("phone %d was reset before the one that was called", first)
	}
	for range count - 1 {
		await(t, resets)
	}
	if took, least := time.Since(start), resetTick*(count/idlePerTick-1); took < least {
		t.Errorf("%d resets took %v, less than %v", count, took, least)
	}
}

func FuzzStream(f *testing.F) {
	f.Add([]byte("BYE sip:a SIP/2.0\r\nv: SIP/2.0/TCP h\r\nl: 2\r\n\r\nabcd"))
	f.Add([]byte("\x00\x01\x00\x00\x21\x12\xa4\x42twelve bytes"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, _ := answerKeepAlive(data, netip.MustParseAddrPort("192.0.2.1:1")); len(answer) > 2*len(data) {
			t.Fatal("a keep-alive is amplified")
		}
		size, _ := messageSize(data)
		if size > min(sip.MaxMessage, len(data)) {
			t.Fatalf("framed %d bytes of %q", size, data)
		}
		if alone, _ := messageSize(data[:size]); alone != size {
			t.Fatalf("framed %d bytes of %q, but %d of those alone", size, data, alone)
		}
	})
}
