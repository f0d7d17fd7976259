package main

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"
)

// RFC 3261 timers.
const (
	t1        = 500 * time.Millisecond
	t2        = 4 * time.Second
	txTimeout = 64 * t1
)

// A socket is a SIP port, used by one phone or shared by several.
type socket struct {
	w       *witness
	conn    *net.UDPConn
	addr    netip.AddrPort
	phones  map[string]*phone // by the user part of their Contact
	clients map[string]*clientTx
	servers map[string]*serverTx
}

func (w *witness) openSocket() (*socket, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(w.local, 0)))
	if err != nil {
		return nil, err
	}
	s := &socket{
		w: w, conn: conn, addr: conn.LocalAddr().(*net.UDPAddr).AddrPort(),
		phones: map[string]*phone{}, clients: map[string]*clientTx{}, servers: map[string]*serverTx{},
	}
	go s.read()
	return s, nil
}

func (s *socket) read() {
	buf := make([]byte, 8192)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		datagram := string(buf[:n])
		if strings.Trim(datagram, "\r\n\x00") == "" {
			continue // keep-alive
		}
		m, err := parseMessage(datagram)
		s.w.locked(func() {
			s.w.tracef("%s <- %s\n%s", s.addr, from, datagram)
			switch {
			case err != nil:
				s.w.report.SIP.Malformed++
			case m.method == "":
				s.onResponse(m)
			default:
				s.onRequest(m, from)
			}
		})
	}
}

func (s *socket) send(m *message, to netip.AddrPort) {
	if m.method == "REGISTER" {
		s.w.countRegister()
	}
	b := m.bytes()
	s.w.tracef("%s -> %s\n%s", s.addr, to, b)
	_, _ = s.conn.WriteToUDPAddrPort(b, to) // a failed send is a lost datagram: the timers deal with it
}

func (s *socket) newVia() string {
	return fmt.Sprintf("SIP/2.0/UDP %s;rport;branch=z9hG4bK%s", s.addr, randomToken())
}

// retransmit resends m after interval, then next(interval) and so on, while it is needed.
func (s *socket) retransmit(m *message, to netip.AddrPort, interval time.Duration, next func(time.Duration) time.Duration, needed func() bool) {
	s.w.after(interval, func() {
		if needed() {
			s.w.report.SIP.Retransmissions++
			s.send(m, to)
			s.retransmit(m, to, next(interval), next, needed)
		}
	})
}

// A clientTx is a request that we sent.
type clientTx struct {
	req              *message
	to               netip.AddrPort
	proceeding, done bool
	onFinal          func(*message)
	onLate2xx        func(*message) // a 2xx to an INVITE after onFinal has run
}

// start sends req until it is answered and calls onFinal exactly once: with the
// final response, or with nil after 32 s. An INVITE still ringing then is cancelled.
func (s *socket) start(req *message, to netip.AddrPort, onFinal, onLate2xx func(*message)) {
	tx := &clientTx{req: req, to: to, onFinal: onFinal, onLate2xx: onLate2xx}
	key := param(req.topVia(), "branch") + req.method
	invite := req.method == "INVITE"
	s.clients[key] = tx
	s.send(req, to)
	s.retransmit(req, to, t1, func(last time.Duration) time.Duration {
		if !invite && (tx.proceeding || 2*last > t2) {
			return t2
		}
		return 2 * last
	}, func() bool { return !tx.done && (!invite || !tx.proceeding) })
	s.w.after(txTimeout, func() {
		s.w.after(txTimeout, func() { delete(s.clients, key) })
		if tx.done {
			return
		}
		tx.done = true
		if invite && tx.proceeding {
			s.start(tx.sibling("CANCEL", req), to, func(*message) {}, nil)
		}
		onFinal(nil)
	})
}

// sibling builds the CANCEL or non-2xx ACK that shares the INVITE's branch.
func (tx *clientTx) sibling(method string, toSource *message) *message {
	m := &message{method: method, uri: tx.req.uri}
	m.copyFrom(tx.req, "Via", "Max-Forwards", "Route", "From", "Call-ID")
	m.copyFrom(toSource, "To")
	n, _ := tx.req.cseq()
	m.add("CSeq", fmt.Sprint(n, " ", method))
	return m
}

func (s *socket) onResponse(res *message) {
	_, method := res.cseq()
	tx := s.clients[param(res.topVia(), "branch")+method]
	if tx == nil {
		return
	}
	if res.status < 200 {
		tx.proceeding = true
		return
	}
	if method == "INVITE" && res.status >= 300 {
		s.send(tx.sibling("ACK", res), tx.to)
	}
	if !tx.done {
		tx.done = true
		tx.onFinal(res)
	} else if res.status < 300 && tx.onLate2xx != nil {
		tx.onLate2xx(res)
	}
}

// A serverTx is a request that we received. Every request is answered at once.
type serverTx struct {
	s       *socket
	req     *message
	replyTo netip.AddrPort
	last    *message
	settled bool // the final response to an INVITE needs no more retransmission
}

func (s *socket) onRequest(req *message, from netip.AddrPort) {
	via := req.topVia()
	protoAndHost, _, _ := strings.Cut(via, ";")
	sentBy := protoAndHost[strings.LastIndex(protoAndHost, " ")+1:]
	key := func(method string) string { return param(via, "branch") + " " + sentBy + " " + method }

	if req.method == "ACK" {
		if tx := s.servers[key("INVITE")]; tx != nil && tx.last.status >= 300 {
			tx.settled = true
		} else if l := s.w.legs[dialogOf(req)]; l != nil {
			l.onAck(req)
		}
		return
	}
	if tx := s.servers[key(req.method)]; tx != nil {
		s.send(tx.last, tx.replyTo)
		return
	}
	tx := &serverTx{s: s, req: req, replyTo: from}
	if _, rport := lookupParam(via, "rport"); !rport { // RFC 3261 18.2.2, RFC 3581
		_, port, _ := strings.Cut(sentBy, ":")
		tx.replyTo, _ = literalAddr(strings.TrimSuffix(from.Addr().String()+":"+port, ":"))
	}
	s.servers[key(req.method)] = tx
	s.w.after(txTimeout, func() { tx.settled = true; delete(s.servers, key(req.method)) })

	switch l := s.w.legs[dialogOf(req)]; {
	case req.method == "CANCEL" && s.servers[key("INVITE")] != nil:
		tx.reply(200) // too late to have an effect
	case l != nil && l.phone.socket == s && req.method != "CANCEL":
		l.onRequest(tx)
	case req.tag("To") != "" || req.method == "CANCEL" || req.method == "BYE" || req.method == "UPDATE":
		s.w.report.SIP.UnknownDialog++
		tx.reply(481)
	case req.method == "OPTIONS":
		tx.reply(200)
	case req.method != "INVITE":
		tx.reply(405)
	default:
		if p := s.phoneFor(req.uri); p != nil {
			p.onInvite(tx)
		} else {
			s.w.report.SIP.UnexpectedInvites++
			tx.reply(404)
		}
	}
}

func (s *socket) phoneFor(uri string) *phone {
	user, _ := splitURI(uri)
	if len(s.phones) == 1 {
		for _, p := range s.phones {
			return p
		}
	}
	return s.phones[user]
}

func (tx *serverTx) reply(status int) { tx.respond(newResponse(tx.req, status, randomToken())) }

func (tx *serverTx) respond(res *message) {
	tx.last = res
	tx.s.send(res, tx.replyTo)
	if tx.req.method == "INVITE" && res.status >= 200 {
		tx.s.retransmit(res, tx.replyTo, t1,
			func(last time.Duration) time.Duration { return min(2*last, t2) },
			func() bool { return !tx.settled })
	}
}
