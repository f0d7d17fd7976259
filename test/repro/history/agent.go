package main

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

const (
	t1      = 500 * time.Millisecond
	t2      = 4 * time.Second
	timeout = 32 * time.Second
)

// agent is a phone or a carrier: one SIP port and its transactions.
type agent struct {
	user, domain, password, number string // A carrier has none of these.
	ip                             netip.Addr
	server                         netip.AddrPort
	udp                            *net.UDPConn
	outward                        func(func())
	tcp, tls, srtp, strict         bool
	streams                        map[netip.AddrPort]chan string // A carrier's connections.
	stream                         chan string                    // Nil while there is no connection.
	sentBy                         string
	binding                        *leg
	busy                           bool

	legs    map[string]*leg // By Call-ID.
	clients map[string]*transaction
	replies map[string]*message // What a copy of each request gets.
}

type transaction struct {
	leg         *leg
	sent, final *message
	ack         *message
	proceeding  bool
}

func (a *agent) open() *agent {
	a.legs, a.clients, a.replies = map[string]*leg{}, map[string]*transaction{}, map[string]*message{}
	if a.tcp {
		if a.sentBy = a.ip.String() + ":5060"; a.tls && a.carrier() {
			a.sentBy = a.ip.String() + ":5061"
		}
		if a.streams = map[netip.AddrPort]chan string{}; a.carrier() {
			go a.accept()
		} else {
			spawn(a.connect)
		}
		return a
	}
	a.udp = listen(a.ip, a.carrier())
	a.sentBy = a.udp.LocalAddr().String()
	trip := between(0, *delay)
	inward := way(trip)
	a.outward = way(trip)
	go func() {
		for buffer := make([]byte, 8192); ; {
			if n, from, err := a.udp.ReadFromUDPAddrPort(buffer); err == nil {
				m := parse(string(buffer[:n]))
				inward(func() { a.receive(m, from) })
			}
		}
	}()
	return a
}

// way delivers datagrams in order after a trip, and loses some.
func way(trip time.Duration) func(deliver func()) {
	type packet struct {
		due     time.Time
		deliver func()
	}
	packets := make(chan packet, 512)
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.due))
			p.deliver()
		}
	}()
	return func(deliver func()) {
		if rand.Float64() >= *loss {
			packets <- packet{time.Now().Add(trip), deliver}
		}
	}
}

func (a *agent) carrier() bool { return a.user == "" }

func listen(ip netip.Addr, wellKnown bool) *net.UDPConn {
	at := &net.UDPAddr{IP: ip.AsSlice()}
	if wellKnown {
		at.Port = 5060
	}
	conn, err := net.ListenUDP("udp4", at)
	check(err)
	check(conn.SetReadBuffer(4 << 20))
	return conn
}

// connect keeps a connection, and registers on each new one.
func (a *agent) connect() {
	for ; ; sleep(time.Second) {
		world.Unlock()
		conn, err := a.dial()
		world.Lock()
		if err != nil {
			continue
		}
		stream := make(chan string, 256)
		a.stream = stream
		go func() {
			for text := range stream {
				_, _ = io.WriteString(conn, text)
			}
		}()
		spawn(func() { a.register() })
		world.Unlock()
		why := a.read(bufio.NewReader(conn), a.server)
		world.Lock()
		a.binding.note("reset", why.Error())
		a.stream = nil
		close(stream)
		conn.Close()
	}
}

func (a *agent) dial() (net.Conn, error) {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: a.ip.AsSlice()}, Timeout: 3 * time.Second, KeepAlive: -1}
	if !a.tls {
		return dialer.Dial("tcp4", a.server.String())
	}
	// The cluster's certificate is the run's own.
	return tls.DialWithDialer(dialer, "tcp4", a.server.Addr().String()+":5061", &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12 + uint16(rand.IntN(2))})
}

func (a *agent) read(r *bufio.Reader, from netip.AddrPort) error {
	for head := ""; ; {
		line, err := r.ReadString('\n')
		if err != nil {
			return err
		}
		if head += line; line != "\r\n" {
			continue
		}
		m := parse(strings.TrimLeft(head, "\r\n"))
		body := make([]byte, number(m.get("Content-Length")))
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		head, m.body = "", string(body)
		a.receive(m, from)
	}
}

func (a *agent) send(l *leg, m *message, to netip.AddrPort) {
	if l != nil && l.gone {
		return
	}
	l.log("out", m, to)
	if l != nil && l.Role != "binding" && m.status() != 100 && rand.Float64() < *vanish {
		defer l.vanish()
	}
	if !a.tcp {
		data := []byte(m.String())
		a.outward(func() { _, _ = a.udp.WriteToUDPAddrPort(data, to) })
		return
	}
	stream := a.stream
	if a.carrier() {
		stream = a.streamTo(to)
	}
	select {
	case stream <- m.String():
	default:
	}
}

func (a *agent) receive(m *message, from netip.AddrPort) {
	world.Lock()
	defer world.Unlock()
	if m.source = from; m.get("CSeq") == "" {
		return
	}
	l := a.legs[m.get("Call-ID")]
	if m.status() == 0 && m.method() == "REGISTER" {
		l = a.binding
	}
	if m.status() == 0 && (l != nil && !l.gone || l == nil && tagOf(m.get("To")) == "") && a.challenged(nil, m) {
		l.log("challenged", m, from)
		return
	}
	if l == nil && m.status() == 0 && m.method() == "INVITE" && tagOf(m.get("To")) == "" {
		l = a.ring(m)
	}
	l.log("in", m, from)
	if l != nil && l.gone {
		return
	}
	defer l.changed()
	switch reply := a.replies[m.key()]; {
	case m.status() != 0:
		if t := a.clients[m.key()]; t != nil {
			t.response(m)
		}
	case reply != nil:
		a.send(l, reply, from)
	case m.method() == "REGISTER":
		a.registrar(m)
	case l != nil:
		l.serve(m)
	case m.method() == "OPTIONS" && tagOf(m.get("To")) == "":
		a.respond(nil, m, 200, "")
	case m.method() != "ACK":
		a.respond(nil, m, 481, "")
	}
}

func (t *transaction) response(m *message) {
	switch {
	case t.final != nil:
		if t.ack != nil && m.status() >= 200 {
			t.leg.agent.send(t.leg, t.ack, m.source)
		}
		if m.status()/100 == 2 && t.final.status() >= 300 {
			t.leg.note("accepted_after_refusal", t.final.status())
		}
	case m.status() < 200:
		if t.proceeding = true; m.status() > 100 {
			t.leg.early = m.get("To")
		}
		if t.sent.method() == "INVITE" && t.sent.body != "" {
			t.leg.learn(m)
		}
		t.leg.prack(t.sent, m)
	default:
		t.final = m
	}
}

func (a *agent) respond(l *leg, m *message, status int, body string, more ...header) *message {
	r := &message{first: fmt.Sprintf("SIP/2.0 %d Reply", status), body: body}
	for _, h := range m.headers {
		if h.name == "To" && tagOf(h.value) == "" && l != nil {
			h.value = l.local
		}
		if slices.Contains([]string{"Via", "From", "To", "Call-ID", "CSeq"}, h.name) {
			r.headers = append(r.headers, h)
		}
	}
	if r.headers = append(r.headers, more...); status < 300 && m.method() != "REGISTER" {
		r.headers = append(r.headers, a.introduce(body)...)
	}
	if l != nil {
		a.replies[m.key()] = r
	}
	a.send(l, r, m.source)
	return r
}

func (a *agent) transport() string {
	if a.tls {
		return "TLS"
	}
	if a.tcp {
		return "TCP"
	}
	return "UDP"
}

func (a *agent) introduce(body string) []header {
	headers := []header{{"Contact", fmt.Sprintf("<sip:u%s@%s;transport=%s>", a.user, a.sentBy, strings.ToLower(a.transport()))}}
	if strings.HasPrefix(body, "v=0") {
		headers = append(headers, header{"Content-Type", "application/sdp"})
	}
	return headers
}

// exchange runs a client transaction by the timers of RFC 3261. Its final response is nil after a timeout.
func (l *leg) exchange(m *message, each func(*transaction)) *transaction {
	a, t := l.agent, &transaction{leg: l, sent: m}
	a.clients[m.key()] = t
	a.send(l, m, l.peer)
	if each != nil {
		each(t)
	}
	invite, began := m.method() == "INVITE", time.Now()
	for wait := t1; ; wait *= 2 {
		if !invite {
			wait = min(wait, t2)
		}
		left := timeout - time.Since(began)
		if l.until(min(wait, left), func() bool { return t.final != nil || l.gone }) {
			return t
		}
		if left <= wait {
			if invite && t.proceeding {
				l.until(l.patience(m), func() bool { return t.final != nil || l.gone })
			}
			return t
		}
		if !a.tcp && (!invite || !t.proceeding) {
			a.send(l, m, l.peer)
		}
	}
}

func (a *agent) register() bool {
	t := a.binding.request("REGISTER", "", nil, header{"Expires", fmt.Sprint(*expires)})
	a.binding.note("registered", t.status())
	return t.status() == 200
}

func (t *transaction) status() int {
	if t.final == nil {
		return 408
	}
	return t.final.status()
}
