package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

	"stayline/internal/lab/scenario"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// patience is how long an end waits for any one message.
const patience = 8 * time.Second

// end is one phone's part in one call or registration.
type end struct {
	scenario.Phone
	domain, tag string
	conn        *net.UDPConn
	server      netip.AddrPort
	servers     [][]netip.Addr
	inbox       chan sipgo.Message
	abandoned   chan struct{} // Closed for a callee whose caller has failed.
}

// request is what differs between an end's requests.
type request struct {
	method     sipgo.RequestMethod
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
	return fmt.Sprintf("Contact: <sip:%s@%s>\r\n", e.user(), e.conn.LocalAddr())
}

func (e *end) sdp() string {
	return fmt.Sprintf("v=0\r\no=- %[2]d 1 IN IP4 %[1]s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\nm=audio %[2]d RTP/AVP 0 8 101\r\n"+
		"a=rtpmap:0 PCMU/8000\r\na=rtpmap:8 PCMA/8000\r\na=rtpmap:101 telephone-event/8000\r\na=fmtp:101 0-16\r\na=ptime:20\r\na=sendrecv\r\n",
		e.conn.LocalAddr().(*net.UDPAddr).IP, 10000+2*(e.Index/officeCount))
}

var (
	sdpAddress = regexp.MustCompile(`\nc=IN IP4 ([\d.]+)`)
	sdpAudio   = regexp.MustCompile(`\nm=audio [1-9]\d* RTP/AVP 0\b`)
)

func (e *end) checkSDP(body []byte) error {
	if match := sdpAddress.FindSubmatch(body); match != nil && sdpAudio.Match(body) {
		if ip, _ := netip.ParseAddr(string(match[1])); slices.ContainsFunc(e.servers, func(own []netip.Addr) bool { return slices.Contains(own, ip) }) {
			return nil
		}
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
	return withBody(fmt.Appendf(nil, "%[1]s %[2]s SIP/2.0\r\nVia: SIP/2.0/UDP %[3]s;branch=z9hG4bK%[4]s.%[5]d%[6]s;rport\r\nMax-Forwards: 70\r\n"+
		"From: <sip:%[7]s@%[8]s>;tag=%[4]s\r\nTo: %[9]s\r\nCall-ID: %[10]s\r\nCSeq: %[5]d %[1]s\r\n%[11]s",
		r.method, r.target, e.conn.LocalAddr(), e.tag, r.seq, r.branch, e.Extension, e.domain, r.to, e.callID(), r.lines), r.body)
}

func respond(to *sipgo.Request, status, toSuffix, lines, body string) []byte {
	text := fmt.Appendf(nil, "SIP/2.0 %s\r\nTo: %s%s\r\n%s", status, to.To().Value(), toSuffix, lines)
	for _, name := range []string{"Via", "Record-Route", "From", "Call-ID", "CSeq"} {
		for _, value := range sip.Values(to, name) {
			text = fmt.Appendf(text, "%s: %s\r\n", name, value)
		}
	}
	return withBody(text, body)
}

// send treats an error as a lost packet.
func (e *end) send(data []byte) {
	if data != nil {
		_, _ = e.conn.WriteToUDPAddrPort(data, e.server)
	}
}

// await sends data, if any, and repeats it as UDP calls for until a message comes that is wanted.
func (e *end) await(what string, data []byte, wanted func(sipgo.Message) bool) error {
	e.send(data)
	timeout, again := time.After(patience), time.After(txn.T1)
	for interval := txn.T1; ; {
		select {
		case message := <-e.inbox:
			if wanted(message) {
				return nil
			}
		case <-again:
			e.send(data)
			interval *= 2
			again = time.After(interval)
		case <-e.abandoned:
			return errors.New("no " + what)
		case <-timeout:
			return errors.New("no " + what)
		}
	}
}

// transact returns the request's final response. Repeats of an earlier 200 OK get the ACK, if there is one.
func (e *end) transact(r request, ack []byte) (final *sipgo.Response, err error) {
	err = e.await("response to "+string(r.method), e.format(r), func(message sipgo.Message) bool {
		response, ok := message.(*sipgo.Response)
		if ok && response.CSeq().SeqNo != r.seq && response.IsSuccess() {
			e.send(ack)
		}
		final = response
		return ok && response.CSeq().SeqNo == r.seq && !response.IsProvisional()
	})
	if err == nil && r.method == sipgo.INVITE && !final.IsSuccess() {
		e.send(e.format(request{method: sipgo.ACK, target: r.target, to: final.To().Value(), seq: r.seq}))
		if final.StatusCode == sipgo.StatusServiceUnavailable {
			err = refusal{retryAfter: len(sip.Values(final, "Retry-After")) > 0}
		}
	}
	return final, err
}

// authenticate insists on a challenge, and then on success.
func (e *end) authenticate(r request) (*sipgo.Response, error) {
	r.seq = 1
	response, err := e.transact(r, nil)
	if err != nil {
		return nil, err
	}
	asks, answers := "WWW-Authenticate", "Authorization"
	if response.StatusCode == sipgo.StatusProxyAuthRequired {
		asks, answers = "Proxy-Authenticate", "Proxy-Authorization"
	}
	challenge, err := digest.ParseChallenge(strings.Join(sip.Values(response, asks), ""))
	if err != nil {
		return nil, fmt.Errorf("%d in place of a challenge", response.StatusCode)
	}
	credentials, err := digest.Digest(challenge, digest.Options{Method: string(r.method), URI: r.target, Username: e.Extension, Password: e.Password})
	if err != nil {
		return nil, err
	}
	r.seq, r.lines = 2, fmt.Sprintf("%s%s: %s\r\n", r.lines, answers, credentials)
	return succeeded(e.transact(r, nil))
}

func succeeded(response *sipgo.Response, err error) (*sipgo.Response, error) {
	if err == nil && !response.IsSuccess() {
		err = fmt.Errorf("%d to %s", response.StatusCode, response.CSeq().MethodName)
	}
	return response, err
}

func (e *end) register() error {
	_, err := e.authenticate(request{
		method: sipgo.REGISTER, target: "sip:" + e.domain, to: fmt.Sprintf("<sip:%s@%s>", e.Extension, e.domain), lines: e.contact() + "Expires: 3600\r\n",
	})
	return err
}

// dial makes a call, talks and hangs up. It notes the times in o.
func (e *end) dial(target string, talk time.Duration, o *outcome) error {
	start, introduce := time.Now(), e.authenticate
	if e.Password == "" { // A carrier is known by its address.
		introduce = func(r request) (*sipgo.Response, error) { return succeeded(e.transact(r, nil)) }
	}
	answer, err := introduce(request{method: sipgo.INVITE, seq: 2, target: target, to: "<" + target + ">", lines: e.contact(), body: e.sdp()})
	if err != nil {
		o.lasted = time.Since(start)
		return err
	}
	o.setup = time.Since(start)
	if answer.Contact() == nil {
		return errors.New("an answer without a Contact")
	}
	next := request{method: sipgo.ACK, target: answer.Contact().Address.String(), to: answer.To().Value(), seq: 2, branch: ".up"}
	for _, route := range slices.Backward(sip.Values(answer, "Record-Route")) {
		next.lines += "Route: " + route + "\r\n"
	}
	ack := e.format(next)
	e.send(ack)
	e.talk(talk, ack)
	next.method, next.seq, o.talked = sipgo.BYE, 3, time.Since(start)-o.setup
	_, err = succeeded(e.transact(next, ack))
	o.lasted = time.Since(start)
	return errors.Join(err, e.checkSDP(answer.Body()))
}

// talk acknowledges each repeat of the 200 OK meanwhile.
func (e *end) talk(lasting time.Duration, ack []byte) {
	for over := time.After(lasting); ; {
		select {
		case message := <-e.inbox:
			if response, ok := message.(*sipgo.Response); ok && response.IsSuccess() {
				e.send(ack)
			}
		case <-over:
			return
		}
	}
}

// answer takes a call at once, and stays until the caller hangs up.
func (e *end) answer() error {
	var last *sipgo.Request
	is := func(methods ...sipgo.RequestMethod) func(sipgo.Message) bool {
		return func(message sipgo.Message) (ok bool) {
			last, ok = message.(*sipgo.Request)
			return ok && slices.Contains(methods, last.Method)
		}
	}
	if err := e.await("INVITE", nil, is(sipgo.INVITE)); err != nil {
		return err
	}
	invite, tag := last, ";tag="+e.tag
	e.send(respond(invite, "180 Ringing", tag, e.contact(), ""))
	// A busy proxy may let the BYE pass the ACK.
	err := e.await("ACK", respond(invite, "200 OK", tag, e.contact(), e.sdp()), is(sipgo.ACK, sipgo.BYE))
	if err == nil && last.IsAck() {
		err = e.await("BYE", nil, is(sipgo.BYE))
	}
	if err != nil {
		return err
	}
	e.send(respond(last, "200 OK", "", "", ""))
	return e.checkSDP(invite.Body())
}
