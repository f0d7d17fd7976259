package transport

import (
	"crypto/tls"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

func (r *rig) dialTLS(config *tls.Config) *client {
	config.InsecureSkipVerify = true
	conn, err := tls.Dial("tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort).String(), config)
	nettest.Must(r.t, err)
	return newClient(r.t, conn)
}

// pass moves the address and one connection to a new transport, and calls meanwhile when neither has the connections.
func (r *rig) pass(meanwhile func()) *rig {
	r.t.Helper()
	heir, packed, unpacked := newRig(r.t, someIP(), Config{SIP: r.cfg.SIP}), make(chan [][]byte), make(chan bool)
	r.Pack(r.ip, func(parcels [][]byte) { packed <- parcels })
	parcels := await(r.t, packed)
	if len(parcels) != 1 {
		r.t.Fatalf("%d parcels, want 1", len(parcels))
	}
	meanwhile()
	heir.Unpack(parcels, func() { unpacked <- true })
	await(r.t, unpacked)
	r.Release(r.ip)
	heir.hold(r.ip, r.epoch+1)
	return heir
}

func TestConnectionsMoveWithTheirAddress(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	cfg := withCertificate(t, "server.test")
	for name, dial := range map[string]func(*rig) *client{
		"TCP":     func(r *rig) *client { return r.dial("tcp") },
		"TLS 1.2": func(r *rig) *client { return r.dialTLS(&tls.Config{MaxVersion: tls.VersionTLS12}) },
		"TLS 1.3": func(r *rig) *client { return r.dialTLS(&tls.Config{}) },
	} {
		r := newRig(t, someIP(), cfg)
		c := dial(r)
		ok := r.greet(c)
		wantArrival := func(method sipgo.RequestMethod) {
			t.Helper()
			if got := await(t, r.arrivals); got.message.CSeq().MethodName != method || got.flow != ok.Flow {
				t.Fatalf("%s: %v on %v, want %s", name, got.message.CSeq(), got.flow, method)
			}
		}

		r = r.pass(func() {})
		wantArrival(sipgo.REGISTER) // It had had no answer.
		r.Send(ok)
		c.wantStatus(200)

		invite := c.Invite("101")
		c.send(invite[:100])
		var before sip.Sequence
		r = r.pass(func() {
			before = r.Sequence(ok.Flow)
			c.send(invite[100:])
		})
		wantArrival(sipgo.INVITE)
		if now := r.Sequence(ok.Flow); now.Send != before.Send || now.Receive-before.Receive > uint32(len(invite)) {
			t.Errorf("%s: the numbers went from %v to %v", name, before, now)
		}

		// The phone gets this, but its ACK finds the connection frozen.
		r.streamOf(ok.Flow).wire.freeze()
		r.Send(ok)
		r = r.pass(func() {})
		r.Send(sip.Reply(siptest.Parse[*sipgo.Request](t, invite), ok.Flow, 180, "Ringing"))
		c.wantStatus(200)
		c.wantStatus(180)
	}
}

func TestWhatThePhoneHasNotReadMovesToo(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r := newRig(t, someIP(), Config{})
	dialer := net.Dialer{Control: smallBuffer}
	conn, err := dialer.Dial("tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.Port).String())
	nettest.Must(t, err)
	c := newClient(t, conn)
	ok := r.greet(c)
	ok.Data = []byte(strings.Replace(string(ok.Data), "Content-Length", "Subject: "+strings.Repeat("x", 2000)+"\r\nContent-Length", 1))
	const count = 10
	for range count {
		r.Send(ok)
	}
	r.pass(func() {})
	for range count {
		c.wantStatus(200)
	}
}

func TestAnOldCipherMovesToo(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r := newRig(t, someIP(), withCertificate(t, "server.test"))
	old := r.dialTLS(connectionKinds["TLS 1.2 CBC"].Clone())
	ok := r.greet(old)
	if !r.Movable(ok.Flow) {
		t.Error("it is said not to be movable")
	}
	r.pass(func() {}).Send(ok)
	old.wantStatus(200)
}

func TestAConnectionToACarrierIsPacked(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	carrier := newRig(t, someIP(), withCertificate(t, "carrier.test"))
	r := newRig(t, someIP(), Config{SIP: config.SIP{TLSCA: carrier.cfg.SIP.TLSCert}})
	flow := sip.Flow{Transport: sip.TLS, Local: netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort), Remote: netip.AddrPortFrom(carrier.ip, r.cfg.SIP.TLSPort)}
	request := sip.Packet{Flow: flow, Data: (&siptest.Phone{Extension: "me", Domain: "carrier.test", CallID: "c", Flow: flow}).Register(), Dial: "carrier.test"}
	r.Send(request)
	first, old := await(t, carrier.arrivals), r
	// Two kernels would both have the socket for a while. In one, the first must go.
	r = r.pass(func() { old.streamOf(flow).wire.abort(true) })
	r.Send(request)
	if second := await(t, carrier.arrivals); second.flow != first.flow {
		t.Errorf("it came on %v, and then on %v", first.flow, second.flow)
	}
	carrier.Send(sip.Reply(first.message.(*sipgo.Request), first.flow, 200, "OK"))
	if answer := await(t, r.arrivals); answer.flow != flow {
		t.Error(answer.flow)
	}
}

func TestConnectionsWhoseAddressNeverComesAreDropped(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r, heir := newRig(t, someIP(), Config{}), newRig(t, someIP(), Config{})
	flow, done := r.greet(r.dial("tcp")).Flow, make(chan bool)
	r.Pack(r.ip, func(parcels [][]byte) { heir.Unpack(append(parcels, []byte("junk")), func() { done <- true }) })
	await(t, done)
	heir.discardUnpacked(time.Now())
	if heir.hold(r.ip, r.epoch+1); heir.Connected(flow) {
		t.Error("it is still there")
	}
}

func TestAConnectionInItsHandshakeCannotMove(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r := newRig(t, someIP(), withCertificate(t, "server.test"))
	local := netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort)
	conn, err := net.Dial("tcp", local.String())
	nettest.Must(t, err)
	eventually(t, "it is accepted", func() bool {
		return r.site(r.ip).connects(sip.Flow{Transport: sip.TLS, Local: local, Remote: conn.LocalAddr().(*net.TCPAddr).AddrPort()})
	})
	s := r.site(r.ip)
	s.mu.Lock()
	flow := s.streams.all()[0].flow
	s.mu.Unlock()
	if r.Movable(flow) {
		t.Error("it is said to be movable")
	}
	packed := make(chan [][]byte)
	if r.Pack(r.ip, func(parcels [][]byte) { packed <- parcels }); len(await(t, packed)) > 0 {
		t.Error("it was packed")
	}
	r.Release(r.ip)
	newClient(t, conn).wantReset()
}

func TestAMarkWithACipherThatThisReleaseLacksEndsInAReset(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	left := r.crash()
	mark, err := codec.Decode[parcel](left[0].Data)
	nettest.Must(t, err)
	mark.TLS.Suite = tls.TLS_RSA_WITH_RC4_128_SHA
	left[0].Data = codec.Encode(mark)
	r.takeOver(left, func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	p.send(ping) // The socket's own reset is behind what the phone has, and is ignored.
	p.wantResetFor(oldCipher)
}
