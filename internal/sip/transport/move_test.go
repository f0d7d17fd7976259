package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/siptest"
)

func (r *rig) dialTLS(config *tls.Config) *client {
	config.InsecureSkipVerify = true
	conn, err := tls.Dial("tcp", netip.AddrPortFrom(r.ip, r.cfg.SIP.TLSPort).String(), config)
	nettest.Must(r.t, err)
	return newClient(r.t, conn)
}

// drainRig is an address whose holders give it up, one after another.
type drainRig struct {
	*rig
	backup *memoryBackup
}

func idleDrainRig(t *testing.T, cfg Config, inherited []marks.Mark) drainRig {
	backup := newMemoryBackup(inherited)
	close(backup.mayFetch)
	cfg.Backups = func(context.Context, cluster.Address) Backup { return backup }
	r := drainRig{idleRig(t, cfg), backup}
	r.planned = true
	return r
}

func newDrainRig(t *testing.T, cfg Config) drainRig {
	r := idleDrainRig(t, cfg, nil)
	r.hold(someIP(), 1)
	return r
}

func (r *rig) leave() {
	left := make(chan struct{})
	r.Leave(r.ip, func() { close(left) })
	await(r.t, left)
}

// pass moves the address and one connection to a new transport, and calls meanwhile when neither has the connections.
func (r drainRig) pass(meanwhile func()) drainRig {
	r.t.Helper()
	r.leave()
	left := r.backup.left()
	if len(left) != 1 {
		r.t.Fatalf("%d marks, want 1", len(left))
	}
	heir := idleDrainRig(r.t, Config{SIP: r.cfg.SIP}, left)
	meanwhile()
	heir.hold(r.ip, r.epoch+1)
	await(r.t, heir.site(r.ip).arrivals.settled) // Without the kernel's gate, only the giver's deaf listener keeps resets back.
	r.Release(r.ip)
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
		r := newDrainRig(t, cfg)
		c := dial(r.rig)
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
	r := newDrainRig(t, Config{})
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
	r := newDrainRig(t, withCertificate(t, "server.test"))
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
	r := newDrainRig(t, Config{SIP: config.SIP{TLSCA: carrier.cfg.SIP.TLSCert}})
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

func TestAConnectionInItsHandshakeCannotMove(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	r := newDrainRig(t, withCertificate(t, "server.test"))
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
	if r.leave(); len(r.backup.left()) > 0 {
		t.Error("it has a mark")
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
	mark, err := codec.Decode[connection.Mark](left[0].Data)
	nettest.Must(t, err)
	mark.TLS.Suite = tls.TLS_RSA_WITH_RC4_128_SHA
	left[0].Data = codec.Encode(mark)
	r.takeOver(left, func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	p.send(ping) // The socket's own reset is behind what the phone has, and is ignored.
	p.wantResetFor(oldCipher)
}

func TestAnAddressThatIsOverheardTakesDatagramsAfterItsRelease(t *testing.T) {
	r := newDrainRig(t, Config{})
	phone, s := r.dial("udp"), r.site(r.ip)
	r.leave()
	r.Overhear(r.ip)
	depart := s.depart
	goOn := make(chan struct{})
	s.depart = func() { <-goOn; depart() } // However slow the host is, it lingers until the datagrams have come.
	defer close(goOn)
	r.Release(r.ip)
	for range 2 {
		phone.send(phone.Register())
		await(t, r.arrivals)
	}
	if s.open() {
		t.Error("it may still send")
	}
}
