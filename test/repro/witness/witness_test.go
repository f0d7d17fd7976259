package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

var loopback = netip.MustParseAddr("127.0.0.1")

// A port is a UDP socket of the scripted server.
type port struct {
	t    *testing.T
	conn *net.UDPConn
	addr netip.AddrPort
}

func newPort(t *testing.T) *port {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &port{t, conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()}
}

func (p *port) send(m *message, to netip.AddrPort) { _, _ = p.conn.WriteToUDPAddrPort(m.bytes(), to) }

// expect returns the next message, skipping 1xx; it must have this method or status.
func (p *port) expect(want string) (*message, netip.AddrPort) {
	p.t.Helper()
	buf := make([]byte, 8192)
	for {
		_ = p.conn.SetReadDeadline(time.Now().Add(5 * time.Second))
		n, from, err := p.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			p.t.Fatalf("waiting for %s: %v", want, err)
		}
		m, err := parseMessage(string(buf[:n]))
		if err == nil && m.status/100 == 1 {
			continue
		}
		if err != nil || m.method != want && fmt.Sprint(m.status) != want {
			p.t.Fatalf("want %s, got:\n%s", want, buf[:n])
		}
		return m, from
	}
}

// A serverLeg is the scripted server's side of one dialog.
type serverLeg struct {
	phone            netip.AddrPort
	from, to, callID string
	audio            netip.AddrPort
}

func (l *serverLeg) request(via *port, method string, cseq int, body string) *message {
	m := &message{method: method, uri: "sip:x@" + l.phone.String(), body: body, headers: []header{
		{"Via", "SIP/2.0/UDP " + via.addr.String() + ";branch=z9hG4bK" + randomToken()},
		{"From", l.from}, {"To", l.to}, {"Call-ID", l.callID}, {"CSeq", fmt.Sprint(cseq, " ", method)},
		{"Contact", "<sip:" + via.addr.String() + ">"},
	}}
	via.send(m, l.phone)
	return m
}

func (l *serverLeg) invite(via *port, cseq int, body string) {
	l.request(via, "INVITE", cseq, body)
	res, _ := via.expect("200")
	answer, _ := parseSDP(res.body)
	l.to, l.audio = res.get("To"), answer.audio
	l.request(via, "ACK", cseq, "")
}

func offer(audio *port, version int) string {
	return fmt.Sprintf("v=0\r\no=s 1 %d IN IP4 127.0.0.1\r\nc=IN IP4 127.0.0.1\r\nm=audio %d RTP/AVP 0\r\n", version, audio.addr.Port())
}

// relay swaps audio between two legs until the port closes. also sees each packet.
func relay(p *port, a, b netip.AddrPort, also func(packet []byte, from, to netip.AddrPort)) {
	buf := make([]byte, 1500)
	for {
		n, from, err := p.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		to := a
		if from == a {
			to = b
		}
		_, _ = p.conn.WriteToUDPAddrPort(buf[:n], to)
		also(buf[:n], from, to)
	}
}

// connect starts a witness with one call and plays a back-to-back server until it is up.
func connect(t *testing.T, sip, audio *port, hold time.Duration) (caller, callee *serverLeg, result func() *report) {
	w, err := newWitness(config{
		servers: []netip.AddrPort{sip.addr}, local: loopback, calls: 1, firstWeight: 1, expires: 300,
		sipSockets: 2, rtpPort: 24000, rate: 100, registerRate: 100, hold: hold,
	}, []account{{"t", "t.test", "100", "a"}, {"t", "t.test", "101", "b"}})
	if err != nil {
		t.Fatal(err)
	}
	finished := make(chan error, 1)
	go func() { finished <- w.run(context.Background(), nil) }()

	callee = &serverLeg{from: "<sip:100@t.test>;tag=s", to: "<sip:101@t.test>", callID: "other-leg"}
	for range 2 {
		req, from := sip.expect("REGISTER")
		sip.send(newResponse(req, 200, "s"), from)
		callee.phone = from
	}
	first, _ := sip.expect("INVITE")
	req, from := sip.expect("INVITE") // the first one is "lost"
	if req.topVia() != first.topVia() {
		t.Error("the retransmission has a new branch")
	}
	callee.invite(sip, 10, offer(audio, 1))
	res := newResponse(req, 200, "s")
	res.add("Contact", "<sip:"+sip.addr.String()+">")
	res.body = offer(audio, 1)
	sip.send(res, from)
	sip.expect("ACK")
	offered, _ := parseSDP(req.body)
	caller = &serverLeg{phone: from, from: res.get("To"), to: req.get("From"), callID: req.get("Call-ID"), audio: offered.audio}
	return caller, callee, func() (r *report) {
		if err := <-finished; err != nil {
			t.Fatal(err)
		}
		w.locked(func() { r = w.report })
		return r
	}
}

func check[T int | float64](t *testing.T, name string, got, least, most T) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s = %v, want %v to %v", name, got, least, most)
	}
}

func TestTakeoverIsMeasured(t *testing.T) {
	oldSIP, oldAudio, newSIP, newAudio := newPort(t), newPort(t), newPort(t), newPort(t)
	caller, callee, result := connect(t, oldSIP, oldAudio, 2500*time.Millisecond)
	go relay(oldAudio, caller.audio, callee.audio, func([]byte, netip.AddrPort, netip.AddrPort) {})
	time.Sleep(500 * time.Millisecond)
	oldAudio.conn.Close()
	time.Sleep(600 * time.Millisecond)

	// The old owner wakes on its old port, and repeats one packet to the right phone and the wrong one.
	zombie, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(oldAudio.addr))
	if err != nil {
		t.Fatal(err)
	}
	defer zombie.Close()
	relayed := 0
	go relay(newAudio, caller.audio, callee.audio, func(packet []byte, from, to netip.AddrPort) {
		if relayed++; relayed == 31 {
			_, _ = zombie.WriteToUDPAddrPort(packet, to)
			_, _ = newAudio.conn.WriteToUDPAddrPort(packet, from)
		}
	})
	caller.invite(newSIP, 1000, offer(newAudio, 2))
	callee.invite(newSIP, 1000, offer(newAudio, 1)) // a new address under the old version

	for _, cseq := range []int{11, 1000} {
		callee.request(oldSIP, "BYE", cseq, "")
		oldSIP.expect("500")
	}
	stranger := *callee
	stranger.callID = "unknown"
	stranger.request(oldSIP, "BYE", 2000, "")
	oldSIP.expect("481")
	options := callee.request(newSIP, "OPTIONS", 1001, "")
	newSIP.expect("200")
	newSIP.send(options, callee.phone) // a retransmission is not stale
	newSIP.expect("200")

	bye, from := newSIP.expect("BYE") // at the new Contact
	newSIP.send(newResponse(bye, 200, ""), from)
	caller.request(newSIP, "BYE", 1001, "")
	newSIP.expect("200")

	r := result()
	check(t, "answered", r.Calls.Answered, 1, 1)
	check(t, "lost", r.Calls.Lost, 0, 0)
	check(t, "set-up", r.Setup.Max, 500, 600)
	check(t, "silence", r.Silence.Max, 590, 700)
	check(t, "silence began", r.WorstSilenceAt, 450, 600)
	check(t, "packets lost", r.Packets.Lost, 56, 70)
	check(t, "duplicated", r.Packets.Duplicated, 1, 1)
	check(t, "wrong call", r.Packets.WrongCall, 1, 1)
	check(t, "old source", r.OldSource.Packets, 1, 1)
	check(t, "old source lateness", r.OldSource.MaxLate, 250, 400)
	check(t, "calls with two re-INVITEs", r.Reinvites.PerCall[2], 1, 1)
	check(t, "stale", r.SIP.StaleRefused, 2, 2)
	check(t, "equal CSeq", r.SIP.StaleEqualCSeq, 1, 1)
	check(t, "unknown dialog", r.SIP.UnknownDialog, 1, 1)
	check(t, "bad origin", r.SIP.BadSDPOrigin, 1, 1)
	check(t, "BYEs without 200", r.Byes.No200+r.Byes.NotRelayed, 0, 0)
}

func TestServerByeLosesTheCall(t *testing.T) {
	sip := newPort(t)
	caller, callee, result := connect(t, sip, newPort(t), 300*time.Millisecond)
	caller.request(sip, "BYE", 1, "")
	sip.expect("200")
	callee.request(sip, "BYE", 11, "")
	sip.expect("200")
	check(t, "lost to a BYE", result().Calls.LostBy["server_bye"], 1, 1)
}

func TestAudioThatNeverReturnsLosesTheCall(t *testing.T) {
	sip, audio := newPort(t), newPort(t)
	caller, callee, result := connect(t, sip, audio, 1600*time.Millisecond)
	go relay(audio, caller.audio, callee.audio, func([]byte, netip.AddrPort, netip.AddrPort) {})
	time.Sleep(300 * time.Millisecond)
	audio.conn.Close()
	for range 2 {
		bye, from := sip.expect("BYE")
		sip.send(newResponse(bye, 481, ""), from)
	}
	r := result()
	check(t, "lost", r.Calls.LostBy["audio_never_came_back"], 1, 1)
	check(t, "silence", r.Silence.Max, 1200, 1400)
	check(t, "BYEs without 200", r.Byes.No200, 1, 1)
	check(t, "BYEs not relayed", r.Byes.NotRelayed, 1, 1)
}

// The example in RFC 2617 section 3.5.
func TestDigest(t *testing.T) {
	res := &message{status: 401, headers: []header{{"WWW-Authenticate",
		`Digest realm="testrealm@host.com", qop="auth,auth-int", nonce="dcd98b7102dd2f0e8b11d0f600bfb0c093"`}}}
	h, _ := answerChallenge(res, &message{method: "GET", uri: "/dir/index.html"}, "Mufasa", "Circle Of Life", "0a4f113b")
	if !strings.Contains(h.value, `response="6629fae49393a05397450978507c4ef1"`) {
		t.Errorf("got %s", h.value)
	}
}
