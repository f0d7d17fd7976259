// Package calltest has a scripted phone or carrier for tests of calls. It has no sockets or clock of its own,
// keeps RFC 3261's timers, knows nothing of epochs, and notes every rule that the server breaks. It shares
// only the parser with the server.
package calltest

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

const (
	t1      = 500 * time.Millisecond
	t2      = 4 * time.Second
	timeout = 64 * t1
)

// Endpoint is one device. Set its fields, then drive it with Receive and with the methods of its Calls.
type Endpoint struct {
	User, Domain string
	// Flow is its way to the cluster as the server sees it, so Remote is the endpoint's own address.
	Flow sip.Flow
	// FollowsContact sends requests in a dialog to the server's Contact, and not always along Flow.
	FollowsContact bool
	// AlsoTCP says that it takes requests by TCP at its UDP port.
	AlsoTCP bool
	// Send gives a message to the network, and After runs f later.
	Send  func(flow sip.Flow, data []byte)
	After func(d time.Duration, f func())
	// OnCall is told of each new incoming call, which then has had no response.
	OnCall func(*Call)
	// OnRequest may return a status and header lines with which to refuse a new request; 0 lets it pass.
	OnRequest func(*sipgo.Request) (status int, headers string)
	// OnChallenge returns the header line that answers a 401 or 407 to a first INVITE.
	OnChallenge func(res *sipgo.Response, uri string) string

	// Codecs are "type name/rate", best first; PCMU and DTMF if there are none.
	Codecs []string
	SRTP   bool
	// Setup is its role in DTLS, if that is not active.
	Setup string
	// Headers are lines for each INVITE and each 2xx to one.
	Headers string
	// Proxies are the URIs of record-routing proxies, from the server towards the endpoint.
	Proxies []string
	// SkipsSeq is how many numbers it leaves out before each Request, as RFC 3261 §12.2.2 allows.
	SkipsSeq uint32
	// Off drops everything that it sends or gets.
	Off bool

	Calls []*Call
	// Got holds each request and response that arrived, but for retransmissions.
	Got []sipgo.Message
	// Faults are the rules that the server broke.
	Faults []string

	serial  int
	clients []*client
	servers []*server
}

// client is a request of ours.
type client struct {
	branch string
	method sipgo.RequestMethod
	quiet  bool // It is no longer repeated.
	final  bool
	done   func(*sipgo.Response) // For each response; nil for a timeout.
}

// server is a request of the cluster's.
type server struct {
	request  *sipgo.Request
	flow     sip.Flow
	response []byte
	status   int
	acked    bool
}

func (e *Endpoint) fault(format string, args ...any) {
	e.Faults = append(e.Faults, e.User+": "+fmt.Sprintf(format, args...))
}

func (e *Endpoint) unique() string {
	e.serial++
	return fmt.Sprintf("%s-%d-%d", e.Flow.Remote.Addr(), e.Flow.Remote.Port(), e.serial)
}

// Contact returns the URI under which the endpoint registers.
func (e *Endpoint) Contact() string { return "sip:" + e.User + "@" + e.Flow.Remote.String() }

func (e *Endpoint) send(flow sip.Flow, data []byte) {
	if !e.Off {
		e.Send(flow, data)
	}
}

// repeat calls send at RFC 3261's intervals until stop, or calls expired after 32 s.
func (e *Endpoint) repeat(ceiling time.Duration, send func(), stop func() bool, expired func()) {
	var wait func(interval, waited time.Duration)
	wait = func(interval, waited time.Duration) {
		interval = min(interval, timeout-waited)
		e.After(interval, func() {
			switch {
			case stop():
			case waited+interval >= timeout:
				expired()
			default:
				send()
				wait(min(2*interval, ceiling), waited+interval)
			}
		})
	}
	send()
	wait(t1, 0)
}

func message(start, headers, body string) []byte {
	if strings.HasPrefix(body, "v=0") {
		headers += "Content-Type: application/sdp\r\n"
	}
	return fmt.Appendf(nil, "%s\r\n%sContent-Length: %d\r\n\r\n%s", start, headers, len(body), body)
}

func branchOf(m sipgo.Message) string { return m.Via().Params.GetOr("branch", "") }

// Header returns the first value of a header, or "".
func Header(m sipgo.Message, name string) string {
	if values := sip.Values(m, name); len(values) > 0 {
		return values[0]
	}
	return ""
}

// Requests returns the requests of one method that the endpoint got.
func (e *Endpoint) Requests(method sipgo.RequestMethod) []*sipgo.Request {
	var requests []*sipgo.Request
	for _, m := range e.Got {
		if req, ok := m.(*sipgo.Request); ok && req.Method == method {
			requests = append(requests, req)
		}
	}
	return requests
}

// Receive takes a message from the cluster.
func (e *Endpoint) Receive(flow sip.Flow, data []byte) {
	if e.Off {
		return
	}
	m, err := sip.Parse(data)
	switch m := m.(type) {
	case *sipgo.Request:
		e.request(m, flow)
	case *sipgo.Response:
		e.response(m)
	}
	if err != nil {
		e.fault("%v in:\n%s", err, data)
	}
}

func (e *Endpoint) response(res *sipgo.Response) {
	for _, c := range e.clients {
		if c.branch != branchOf(res) || c.method != res.CSeq().MethodName {
			continue
		}
		if !c.final {
			e.Got = append(e.Got, res)
		}
		repeated := c.final
		c.final = c.final || !res.IsProvisional()
		c.quiet = c.quiet || c.final || c.method == sipgo.INVITE
		if !repeated || c.method == sipgo.INVITE && !res.IsProvisional() {
			c.done(res)
		}
		return
	}
}

func (e *Endpoint) findServer(match func(*sipgo.Request) bool) *server {
	if i := slices.IndexFunc(e.servers, func(s *server) bool { return match(s.request) }); i >= 0 {
		return e.servers[i]
	}
	return nil
}

func (e *Endpoint) request(req *sipgo.Request, flow sip.Flow) {
	if req.Via().Transport != flow.Transport.String() || flow.Transport != e.Flow.Transport && !e.AlsoTCP {
		e.fault("%s over %s with a Via for %s", req.Method, flow.Transport, req.Via().Transport)
	}
	if req.IsAck() {
		e.ack(req)
		return
	}
	if s := e.findServer(func(r *sipgo.Request) bool { return branchOf(r) == branchOf(req) && r.Method == req.Method }); s != nil {
		if string(s.request.Body()) != string(req.Body()) {
			e.fault("CSeq %s was used for two bodies", req.CSeq().Value())
		}
		if s.flow = flow; s.response != nil {
			e.send(flow, s.response)
		}
		return
	}
	s := &server{request: req, flow: flow}
	e.servers, e.Got = append(e.servers, s), append(e.Got, req)
	if e.OnRequest != nil {
		if status, headers := e.OnRequest(req); status != 0 {
			e.respond(s, status, "refused", headers, "", nil)
			return
		}
	}
	i := slices.IndexFunc(e.Calls, func(c *Call) bool { return c.ID == req.CallID().Value() })
	switch {
	case i >= 0:
		e.Calls[i].request(s)
	case req.IsInvite() && !req.To().Params.Has("tag"):
		e.invited(s)
	case req.Method == sipgo.OPTIONS && !req.To().Params.Has("tag"):
		e.respond(s, 200, "probe", "", "", nil)
	default:
		e.respond(s, 481, "none", "", "", nil)
	}
}

func (e *Endpoint) ack(req *sipgo.Request) {
	s := e.findServer(func(r *sipgo.Request) bool {
		return r.IsInvite() && r.CallID().Value() == req.CallID().Value() && r.CSeq().SeqNo == req.CSeq().SeqNo
	})
	if s == nil || s.acked || s.status < 200 {
		return
	}
	if s.status >= 300 && branchOf(req) != branchOf(s.request) {
		// It does not match the transaction. An heir may send it on a guess, but must then answer a repeat.
		e.After(2*t2, func() {
			if !s.acked && s.flow.Local == e.Flow.Local {
				e.fault("the ACK of a %d has its own branch", s.status)
			}
		})
		return
	}
	s.acked, e.Got = true, append(e.Got, req)
	for _, c := range e.Calls {
		if c.in == s {
			c.acked(req)
		}
	}
}

// respond repeats a final response to an INVITE until its ACK, and calls unacked if none comes.
func (e *Endpoint) respond(s *server, status int, tag, headers, body string, unacked func()) {
	req, echo := s.request, ""
	for _, via := range sip.Values(req, "Via") {
		echo += "Via: " + via + "\r\n"
	}
	to := req.To().Value()
	if !req.To().Params.Has("tag") {
		to += ";tag=" + tag
	}
	echo += fmt.Sprintf("From: %s\r\nTo: %s\r\nCall-ID: %s\r\nCSeq: %s\r\n", req.From().Value(), to, req.CallID().Value(), req.CSeq().Value())
	s.status, s.response = status, message(fmt.Sprintf("SIP/2.0 %d Scripted", status), echo+headers, body)
	send := func() { e.send(s.flow, s.response) }
	if !req.IsInvite() || status < 200 {
		send()
		return
	}
	e.repeat(t2, send, func() bool { return s.acked }, func() {
		if s.acked = true; unacked != nil {
			unacked()
		}
	})
}

func addressOf(uri sipgo.Uri) netip.AddrPort {
	address, _ := sip.UDP.Literal(uri.HostPort())
	return address
}
