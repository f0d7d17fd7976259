package main

import (
	"net/netip"
	"slices"
	"time"
)

// A call is two legs. They are tied together by which phone was dialled, not by
// Call-ID, so proxies and back-to-back servers are measured alike.
type call struct {
	caller, callee *leg
	answered       bool
	answeredAt     time.Duration
	setup          time.Duration
	failure        string // why it was not answered
	lost           string // why signalling ended it before the witness did
	hangingUp      bool
	reinvites      int
}

func (c *call) legs() [2]*leg { return [2]*leg{c.caller, c.callee} }

type dialogID struct{ callID, localTag, remoteTag string }

// dialogOf names the dialog that a received request belongs to.
func dialogOf(req *message) dialogID {
	return dialogID{req.get("Call-ID"), req.tag("To"), req.tag("From")}
}

// A leg is one phone's dialog and audio stream.
type leg struct {
	call   *call
	phone  *phone
	stream *stream

	id                    dialogID
	local, remote         string // our From and To
	target                string
	routes                []string
	localCSeq, remoteCSeq uint32
	hasRemoteCSeq         bool
	remoteSDP             sdp
	up, left              bool      // left: we have sent our BYE
	ack                   *message  // our ACK, kept for retransmitted 200s
	unacked               *serverTx // the INVITE whose 200 awaits an ACK
}

func (w *witness) newCall(from, to *phone) (*call, error) {
	w.lastCallID++
	c := &call{}
	c.caller, c.callee = &leg{call: c, phone: from}, &leg{call: c, phone: to}
	for side, l := range c.legs() {
		var err error
		if l.stream, err = w.media.open(w.lastCallID, byte(side)); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// dial places the call and calls done when it is answered or has failed.
func (c *call) dial(done func()) {
	l, p, callee := c.caller, c.caller.phone, c.callee.phone
	callee.expected = c
	l.id = dialogID{callID: randomToken() + randomToken(), localTag: randomToken()}
	l.local = "<" + p.aor() + ">;tag=" + l.id.localTag
	began := time.Now()
	var invite *message
	p.request(func() (*message, netip.AddrPort) {
		l.localCSeq++
		invite = p.newRequest("INVITE", callee.aor(), l.local, "<"+callee.aor()+">", l.id.callID, l.localCSeq)
		invite.add("Contact", p.contact())
		invite.body = formatSDP(l.stream.addr)
		return invite, p.serverAddr()
	}, func(res *message) {
		defer done()
		if !succeeded(res) {
			c.failure = outcome(res)
			return
		}
		c.answered, c.answeredAt, c.setup = true, clock(), time.Since(began)
		l.confirm(invite, res)
		l.stream.start()
	}, func(res *message) {
		switch {
		case l.ack == nil: // answered after we gave up
			l.confirm(invite, res)
			l.bye(func(*message) {})
		case res.tag("To") == l.id.remoteTag:
			p.socket.send(l.ack, l.nextHop())
		default:
			p.w.report.SIP.SecondAnswers++
		}
	})
}

// confirm sets the caller's dialog up from a 2xx and acknowledges it.
func (l *leg) confirm(invite, res *message) {
	l.id.remoteTag, l.remote = res.tag("To"), res.get("To")
	l.target, l.routes = invite.uri, res.list("Record-Route")
	slices.Reverse(l.routes)
	l.open()
	l.follow(res)
	l.ack = l.newRequest("ACK")
	l.ack.copyFrom(invite, "Authorization", "Proxy-Authorization")
	l.phone.socket.send(l.ack, l.nextHop())
}

func (p *phone) onInvite(tx *serverTx) {
	c, req := p.expected, tx.req
	if c == nil {
		p.w.report.SIP.UnexpectedInvites++
		tx.reply(486)
		return
	}
	if !acceptableOffer(req) {
		tx.reply(488)
		return
	}
	p.expected = nil
	l := c.callee
	l.id = dialogID{req.get("Call-ID"), randomToken(), req.tag("From")}
	l.local, l.remote = req.get("To")+";tag="+l.id.localTag, req.get("From")
	l.target, l.routes = uriOf(l.remote), req.list("Record-Route")
	l.remoteCSeq, _ = req.cseq()
	l.hasRemoteCSeq = true
	l.open()
	tx.respond(l.newResponse(req, 180))
	l.accept(tx)
}

func acceptableOffer(req *message) bool {
	_, ok := parseSDP(req.body)
	return ok || req.body == ""
}

// onRequest handles a request inside the dialog, whatever address it came from.
func (l *leg) onRequest(tx *serverTx) {
	req, counts := tx.req, &l.phone.w.report.SIP
	if l.left && req.method != "BYE" {
		tx.reply(481)
		return
	}
	n, _ := req.cseq()
	if l.hasRemoteCSeq && n <= l.remoteCSeq {
		counts.StaleRefused++
		if n == l.remoteCSeq {
			counts.StaleEqualCSeq++
		}
		tx.reply(500)
		return
	}
	l.remoteCSeq, l.hasRemoteCSeq = n, true
	switch req.method {
	case "BYE":
		tx.reply(200)
		l.close("server_bye")
	case "OPTIONS":
		tx.reply(200)
	case "INVITE", "UPDATE":
		if req.method == "INVITE" {
			l.call.reinvites++
		}
		if acceptableOffer(req) {
			l.accept(tx)
		} else {
			tx.reply(488)
		}
	default:
		tx.reply(405)
	}
}

// accept answers an INVITE or UPDATE with 200 and follows its Contact and SDP.
func (l *leg) accept(tx *serverTx) {
	req := tx.req
	l.follow(req)
	res := l.newResponse(req, 200)
	if req.method == "INVITE" || req.body != "" {
		res.body = formatSDP(l.stream.addr)
	}
	tx.respond(res)
	if req.method != "INVITE" {
		return
	}
	if l.unacked != nil {
		l.phone.w.report.SIP.AcksOvertaken++
		l.unacked.settled = true
	}
	l.unacked = tx
	l.phone.w.after(txTimeout, func() {
		if l.up && l.unacked == tx { // RFC 3261 13.3.1.4 and 14.2
			l.close("no_ack")
			l.bye(func(*message) {})
		}
	})
}

func (l *leg) onAck(ack *message) {
	if l.unacked == nil {
		return
	}
	got, _ := ack.cseq()
	if want, _ := l.unacked.req.cseq(); got != want {
		return
	}
	if l.unacked.req.body == "" { // we made the offer, so the answer is here
		l.followSDP(ack.body)
	}
	l.unacked.settled, l.unacked = true, nil
	l.stream.start()
}

func (l *leg) follow(m *message) {
	if contacts := m.list("Contact"); len(contacts) > 0 {
		l.target = uriOf(contacts[0])
	}
	l.followSDP(m.body)
}

func (l *leg) followSDP(body string) {
	next, ok := parseSDP(body)
	if !ok {
		return
	}
	last := l.remoteSDP
	l.remoteSDP = next
	if next.audio == last.audio {
		return
	}
	if last.audio.IsValid() && (next.origin != last.origin || next.version <= last.version) {
		l.phone.w.report.SIP.BadSDPOrigin++ // RFC 3264 section 8
	}
	l.stream.redirect(next.audio)
}

func (l *leg) open() {
	l.up = true
	l.phone.w.legs[l.id] = l
}

// close ends the dialog; unless the witness is hanging up, the call is lost.
func (l *leg) close(reason string) {
	l.up = false
	delete(l.phone.w.legs, l.id)
	l.stream.stop()
	if l.unacked != nil {
		l.unacked.settled = true
	}
	if c := l.call; !c.hangingUp && c.lost == "" {
		c.lost = reason
	}
}

func (l *leg) bye(done func(*message)) {
	l.left = true
	l.phone.request(func() (*message, netip.AddrPort) {
		l.localCSeq++
		return l.newRequest("BYE"), l.nextHop()
	}, func(res *message) {
		l.close("")
		done(res)
	}, nil)
}

func (l *leg) newResponse(req *message, status int) *message {
	res := newResponse(req, status, l.id.localTag)
	res.copyFrom(req, "Record-Route")
	res.add("Contact", l.phone.contact())
	return res
}

func (l *leg) newRequest(method string) *message {
	uri, routes := l.target, l.routes
	if len(routes) > 0 {
		if _, loose := lookupParam(uriOf(routes[0]), "lr"); !loose { // RFC 3261 12.2.1.1
			uri, routes = uriOf(routes[0]), append(slices.Clone(routes[1:]), "<"+l.target+">")
		}
	}
	m := l.phone.newRequest(method, uri, l.local, l.remote, l.id.callID, l.localCSeq)
	for _, route := range routes {
		m.add("Route", route)
	}
	return m
}

// nextHop is the first route, else the remote target. A host name stands for the phone's server.
func (l *leg) nextHop() netip.AddrPort {
	uri := l.target
	if len(l.routes) > 0 {
		uri = uriOf(l.routes[0])
	}
	_, host := splitURI(uri)
	if addr, ok := literalAddr(host); ok {
		return addr
	}
	return l.phone.serverAddr()
}
