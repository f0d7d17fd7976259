package main

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/sip/txn"
)

// patience is how long an end waits for any one message.
const patience = 8 * time.Second

// usualSize is room for any message that an end sends.
const usualSize = 1024

// socket is an office's or a carrier's.
type socket struct {
	*net.UDPConn
	ip, address string
}

// end is one phone's part in one call or registration.
type end struct {
	scenario.Phone
	domain, tag string
	conn        *socket
	server      netip.AddrPort
	servers     [][]netip.Addr
	inbox       chan *message
	abandoned   chan struct{} // Closed for a callee whose caller has failed.
}

// request is what differs between an end's requests.
type request struct {
	method     string
	target, to string
	seq        uint32
	branch     string // Tells the ACK of a 200 OK from its INVITE.
	lines      string
	body       string
}

func (e *end) user() string   { return fmt.Sprint("p", e.Index) }
func (e *end) callID() string { return e.tag + "@" + e.domain }

func (e *end) uri(number string) string { return "sip:" + number + "@" + e.domain }

func (e *end) contact() string {
	return fmt.Sprintf("Contact: <sip:%s@%s>\r\n", e.user(), e.conn.address)
}

func (e *end) sdp() string {
	return fmt.Sprintf("v=0\r\no=- %[2]d 1 IN IP4 %[1]s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\nm=audio %[2]d RTP/AVP 0 8 101\r\n"+
		"a=rtpmap:0 PCMU/8000\r\na=rtpmap:8 PCMA/8000\r\na=rtpmap:101 telephone-event/8000\r\na=fmtp:101 0-16\r\na=ptime:20\r\na=sendrecv\r\n",
		e.conn.ip, 10000+2*(e.Index/officeCount))
}

func (e *end) checkSDP(body string) error {
	ip, _ := netip.ParseAddr(between(body, "\nc=IN IP4 ", "\r"))
	port, formats, _ := strings.Cut(between(body, "\nm=audio ", "\r"), " ")
	if port != "0" && strings.HasPrefix(formats+" ", "RTP/AVP 0 ") && slices.ContainsFunc(e.servers, func(own []netip.Addr) bool { return slices.Contains(own, ip) }) {
		return nil
	}
	return fmt.Errorf("the SDP leads to no relay: %q", body)
}

func withBody(head []byte, body string) []byte {
	if body != "" {
		head = append(head, "Content-Type: application/sdp\r\n"...)
	}
	return fmt.Appendf(head, "Content-Length: %d\r\n\r\n%s", len(body), body)
}

func (e *end) format(r request) []byte {
	return withBody(fmt.Appendf(make([]byte, 0, usualSize), "%[1]s %[2]s SIP/2.0\r\nVia: SIP/2.0/UDP %[3]s;branch=z9hG4bK%[4]s.%[5]d%[6]s;rport\r\nMax-Forwards: 70\r\n"+
		"From: <sip:%[7]s@%[8]s>;tag=%[4]s\r\nTo: %[9]s\r\nCall-ID: %[10]s\r\nCSeq: %[5]d %[1]s\r\n%[11]s",
		r.method, r.target, e.conn.address, e.tag, r.seq, r.branch, e.Extension, e.domain, r.to, e.callID(), r.lines), r.body)
}

func respond(to *message, status, toSuffix, lines, body string) []byte {
	text := appendAll(make([]byte, 0, usualSize), "SIP/2.0 ", status, "\r\nTo: ", to.to, toSuffix, "\r\n", lines)
	for name, value := range to.headers() {
		switch name {
		case "Via", "Record-Route", "From", "Call-ID", "CSeq":
			text = appendAll(text, name, ": ", value, "\r\n")
		}
	}
	return withBody(text, body)
}

func appendAll(text []byte, parts ...string) []byte {
	for _, part := range parts {
		text = append(text, part...)
	}
	return text
}

// send treats an error as a lost packet.
func (e *end) send(data []byte) {
	if data != nil {
		_, _ = e.conn.WriteToUDPAddrPort(data, e.server)
	}
}

// await sends data, if any, and repeats it as UDP calls for until a message comes that is wanted.
func (e *end) await(what string, data []byte, wanted func(*message) bool) error {
	e.send(data)
	again := time.NewTimer(txn.T1)
	defer again.Stop()
	for waited, interval := txn.T1, txn.T1; ; {
		select {
		case m := <-e.inbox:
			if wanted(m) {
				return nil
			}
		case <-again.C:
			if waited >= patience {
				return errors.New("no " + what)
			}
			e.send(data)
			interval = min(2*interval, patience-waited)
			waited += interval
			again.Reset(interval)
		case <-e.abandoned:
			return errors.New("no " + what)
		}
	}
}

// transact returns the request's final response. Repeats of an earlier 200 OK get the ACK, if there is one.
func (e *end) transact(r request, ack []byte) (final *message, err error) {
	err = e.await("response to "+r.method, e.format(r), func(m *message) bool {
		if m.seq != r.seq && m.succeeds() {
			e.send(ack)
		}
		final = m
		return m.seq == r.seq && m.status >= 200
	})
	if err == nil && r.method == "INVITE" && !final.succeeds() {
		e.send(e.format(request{method: "ACK", target: r.target, to: final.to, seq: r.seq}))
		if final.status == 503 {
			err = refusal{retryAfter: final.header("Retry-After") != ""}
		}
	}
	return final, err
}

// authenticate insists on a challenge, and then on success.
func (e *end) authenticate(r request) (*message, error) {
	r.seq = 1
	response, err := e.transact(r, nil)
	if err != nil {
		return nil, err
	}
	challenge, answers := response.header("WWW-Authenticate"), "Authorization"
	if response.status == 407 {
		challenge, answers = response.header("Proxy-Authenticate"), "Proxy-Authorization"
	}
	realm, nonce := between(challenge, `realm="`, `"`), between(challenge, `nonce="`, `"`)
	if nonce == "" {
		return nil, fmt.Errorf("%d in place of a challenge", response.status)
	}
	proof := digest(digest(e.Extension, realm, e.Password), nonce, "00000001", e.tag, "auth", digest(r.method, r.target))
	r.seq, r.lines = 2, r.lines+answers+`: Digest username="`+e.Extension+`", realm="`+realm+`", nonce="`+nonce+`", uri="`+r.target+
		`", algorithm=MD5, cnonce="`+e.tag+`", qop=auth, nc=00000001, response="`+proof+"\"\r\n"
	return succeeded(e.transact(r, nil))
}

func digest(parts ...string) string {
	sum := md5.Sum([]byte(strings.Join(parts, ":")))
	return hex.EncodeToString(sum[:])
}

func succeeded(response *message, err error) (*message, error) {
	if err == nil && !response.succeeds() {
		err = fmt.Errorf("%d to %s", response.status, between(response.header("CSeq"), " ", ""))
	}
	return response, err
}

func (e *end) register() error {
	_, err := e.authenticate(request{
		method: "REGISTER", target: "sip:" + e.domain, to: fmt.Sprintf("<sip:%s@%s>", e.Extension, e.domain), lines: e.contact() + "Expires: 3600\r\n",
	})
	return err
}

// dial makes a call, talks and hangs up. It notes the times in o.
func (e *end) dial(target string, talk time.Duration, o *outcome) error {
	start, introduce := time.Now(), e.authenticate
	if e.Password == "" { // A carrier is known by its address.
		introduce = func(r request) (*message, error) { return succeeded(e.transact(r, nil)) }
	}
	answer, err := introduce(request{method: "INVITE", seq: 2, target: target, to: "<" + target + ">", lines: e.contact(), body: e.sdp()})
	if err != nil {
		o.lasted = time.Since(start)
		return err
	}
	o.setup = time.Since(start)
	if answer.header("Contact") == "" {
		return errors.New("an answer without a Contact")
	}
	next := request{method: "ACK", target: between(answer.header("Contact"), "<", ">"), to: answer.to, seq: 2, branch: ".up"}
	for name, route := range answer.headers() {
		if name == "Record-Route" {
			next.lines = "Route: " + route + "\r\n" + next.lines
		}
	}
	ack := e.format(next)
	e.send(ack)
	e.talk(talk, ack)
	next.method, next.seq, o.talked = "BYE", 3, time.Since(start)-o.setup
	_, err = succeeded(e.transact(next, ack))
	o.lasted = time.Since(start)
	return errors.Join(err, e.checkSDP(answer.body))
}

// talk acknowledges each repeat of the 200 OK meanwhile.
func (e *end) talk(lasting time.Duration, ack []byte) {
	for over := time.After(lasting); ; {
		select {
		case m := <-e.inbox:
			if m.succeeds() {
				e.send(ack)
			}
		case <-over:
			return
		}
	}
}

// answer takes a call at once, and stays until the caller hangs up.
func (e *end) answer() error {
	var last *message
	is := func(methods ...string) func(*message) bool {
		return func(m *message) bool {
			last = m
			return slices.Contains(methods, m.method)
		}
	}
	if err := e.await("INVITE", nil, is("INVITE")); err != nil {
		return err
	}
	invite, tag := last, ";tag="+e.tag
	e.send(respond(invite, "180 Ringing", tag, e.contact(), ""))
	// A busy proxy may let the BYE pass the ACK.
	err := e.await("ACK", respond(invite, "200 OK", tag, e.contact(), e.sdp()), is("ACK", "BYE"))
	if err == nil && last.method == "ACK" {
		err = e.await("BYE", nil, is("BYE"))
	}
	if err != nil {
		return err
	}
	e.send(respond(last, "200 OK", "", "", ""))
	return e.checkSDP(invite.body)
}
