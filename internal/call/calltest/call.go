package calltest

import (
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// State is how far a call has come.
type State string

// The states.
const (
	Early State = "early"
	Up    State = "up"
	Down  State = "down"
)

// Call is one dialog of an endpoint.
type Call struct {
	ID    string
	State State
	// Status is the last response to the first INVITE, given or got; 408 for a timeout.
	Status int
	// Invite is the first INVITE of an incoming call.
	Invite *sipgo.Request
	// Audio is where the endpoint takes audio, and Server is the server's last accepted description.
	Audio  netip.AddrPort
	Server Session
	// Holding is what the user wants, and Held what has been negotiated.
	Holding, Held bool
	// EarlyOnly has a transfer replace the call only while it rings (RFC 3891).
	EarlyOnly bool
	// Reinvites counts the server's re-INVITEs that were accepted.
	Reinvites int
	// Notified holds the status of each NOTIFY.
	Notified []string
	// Last is the final response to the last request that the script made, or 0 while there is none.
	Last int

	e                            *Endpoint
	tag, remoteTag               string
	local, remote                string
	target                       sipgo.Uri
	seq, remoteSeq, version      uint32
	in                           *server // The server's INVITE, until its ACK.
	first                        *client
	firstSeq                     uint32
	uri                          string
	offering, leaving, cancelled bool
	seen                         Session // The server's last description, accepted or not.
	rseq                         string
}

func (e *Endpoint) newCall(id string) *Call {
	c := &Call{ID: id, State: Early, e: e, tag: e.unique()}
	c.Audio = netip.AddrPortFrom(e.Flow.Remote.Addr(), uint16(10000+2*(e.serial%20000)))
	e.Calls = append(e.Calls, c)
	return c
}

// Dial calls a user at the endpoint's domain.
func (e *Endpoint) Dial(user string) *Call {
	c := e.outgoing(user)
	c.invite(c.describe(nil), "")
	return c
}

// DialWith calls with the given body: none for a late offer.
func (e *Endpoint) DialWith(user, body string) *Call {
	c := e.outgoing(user)
	c.invite(body, "")
	return c
}

func (e *Endpoint) outgoing(user string) *Call {
	c := e.newCall(e.unique())
	c.uri = "sip:" + user + "@" + e.Domain
	c.local, c.remote = "<sip:"+e.User+"@"+e.Domain+">", "<"+c.uri+">"
	return c
}

func (c *Call) flow() sip.Flow {
	flow := c.e.Flow
	if c.e.FollowsContact && c.State != Early && c.target.Host != "" {
		flow.Local = addressOf(c.target)
	}
	return flow
}

// write returns a request. Those of the first INVITE's transaction go to its URI.
func (c *Call) write(method sipgo.RequestMethod, seq uint32, branch, remoteTag, headers, body string) []byte {
	uri, to := c.target.String(), c.remote
	if remoteTag == "" || c.first != nil && branch == c.first.branch {
		uri = c.uri
	}
	if remoteTag != "" {
		to += ";tag=" + remoteTag
	}
	return message(fmt.Sprintf("%s %s SIP/2.0", method, uri), fmt.Sprintf(
		"Via: SIP/2.0/%s %s;branch=%s;rport\r\nMax-Forwards: 70\r\nFrom: %s;tag=%s\r\nTo: %s\r\nCall-ID: %s\r\nCSeq: %d %s\r\nContact: <%s>\r\n%s",
		c.e.Flow.Transport, c.e.Flow.Remote, branch, c.local, c.tag, to, c.ID, seq, method, c.e.Contact(), headers), body)
}

func (c *Call) start(cl *client, data []byte) {
	c.e.clients = append(c.e.clients, cl)
	ceiling, flow := t2, c.flow()
	if cl.method == sipgo.INVITE {
		ceiling = timeout
	}
	send := func() {
		if flow.Transport.Reliable() {
			flow = c.e.Flow // It sends again once it has reconnected.
		}
		c.e.send(flow, data)
	}
	c.e.repeat(ceiling, send, func() bool { return cl.quiet }, func() {
		cl.final = true
		cl.done(nil)
	})
}

func statusOf(res *sipgo.Response) int {
	if res == nil {
		return 408
	}
	return res.StatusCode
}

// Request sends a request other than INVITE in the dialog. Last gets its outcome.
func (c *Call) Request(method sipgo.RequestMethod, headers, body string) {
	c.seq += 1 + c.e.SkipsSeq
	c.Last = 0
	cl := &client{branch: "z9hG4bK" + c.e.unique(), method: method}
	cl.done = func(res *sipgo.Response) {
		if c.Last = statusOf(res); c.Last == 200 && method == sipgo.UPDATE && body != "" {
			c.accept(res)
		}
		if c.Last == 481 && c.State == Up && !c.leaving && method != sipgo.PRACK {
			c.e.fault("481 for %s in a live call", method)
		}
	}
	c.start(cl, c.write(method, c.seq, cl.branch, c.remoteTag, headers, body))
}

// invite sends the first INVITE or a later one.
func (c *Call) invite(offer, credentials string) {
	c.seq++
	seq, first, headers := c.seq, c.State == Early, c.e.Headers+credentials
	cl := &client{branch: "z9hG4bK" + c.e.unique(), method: sipgo.INVITE}
	if first {
		c.first, c.firstSeq, headers = cl, seq, headers+c.e.recordRoute()
	}
	var ack []byte
	cl.done = func(res *sipgo.Response) {
		switch {
		case res != nil && res.IsProvisional():
			c.provisional(res, first)
			return
		case ack != nil:
		case res == nil:
			c.inviteEnded(nil, first, offer, credentials)
			return
		case res.IsSuccess():
			c.establish(res)
			answer := ""
			if c.accept(res); offer == "" {
				answer = c.describe(c.Server.Codecs)
			}
			ack = c.write(sipgo.ACK, seq, "z9hG4bK"+c.e.unique(), c.remoteTag, "", answer)
			defer c.inviteEnded(res, first, offer, credentials)
		default:
			ack = c.write(sipgo.ACK, seq, cl.branch, res.To().Params.GetOr("tag", ""), "", "")
			defer c.inviteEnded(res, first, offer, credentials)
		}
		c.e.send(c.flow(), ack)
	}
	c.offering, c.Last = true, 0
	tag := c.remoteTag
	if first {
		tag = ""
	}
	c.start(cl, c.write(sipgo.INVITE, seq, cl.branch, tag, headers, offer))
}

// recordRoute lists the proxies as a request from the endpoint, or its response, has them at the server.
func (e *Endpoint) recordRoute() (lines string) {
	for _, proxy := range e.Proxies {
		lines += "Record-Route: <" + proxy + ">\r\n"
	}
	return lines
}

func (c *Call) establish(res *sipgo.Response) {
	if c.remoteTag = res.To().Params.GetOr("tag", ""); res.Contact() == nil {
		c.e.fault("%d has no Contact", res.StatusCode)
		return
	}
	c.target = res.Contact().Address
}

func (c *Call) provisional(res *sipgo.Response, first bool) {
	if !first {
		return
	}
	if c.Status = res.StatusCode; c.Status > 100 {
		c.establish(res)
	}
	if len(res.Body()) > 0 {
		c.accept(res)
	}
	if rseq := Header(res, "RSeq"); rseq != "" && rseq != c.rseq {
		c.rseq = rseq
		c.Request(sipgo.PRACK, fmt.Sprintf("RAck: %s %d INVITE\r\n", rseq, c.firstSeq), "")
	}
	if c.leaving {
		c.cancel()
	}
}

func (c *Call) inviteEnded(res *sipgo.Response, first bool, offer, credentials string) {
	status := statusOf(res)
	c.offering, c.Last = false, status
	switch {
	case first && (status == 401 || status == 407) && credentials == "" && c.e.OnChallenge != nil:
		c.invite(offer, c.e.OnChallenge(res, c.uri))
	case first && status == 200:
		if c.Status, c.State = status, Up; c.leaving {
			c.HangUp()
		}
	case first:
		c.Status, c.State = status, Down
	case c.State != Up:
	case status == 491 || status == 500:
		c.Last = 0
		c.e.After(700*time.Millisecond, c.Reinvite)
	case status == 408 || status == 481:
		c.e.fault("%d for a re-INVITE", status)
		c.HangUp()
	}
}

// Reinvite offers the call's present Audio, Holding and codecs, as soon as the dialog is free.
func (c *Call) Reinvite() { c.whenFree(func() { c.invite(c.describe(nil), "") }) }

// ReinviteWith sends a re-INVITE with the given body: none asks the server for an offer.
func (c *Call) ReinviteWith(body string) { c.whenFree(func() { c.invite(body, "") }) }

func (c *Call) whenFree(f func()) {
	switch {
	case c.State != Up:
	case c.offering || c.in != nil:
		c.e.After(100*time.Millisecond, func() { c.whenFree(f) })
	default:
		f()
	}
}

// Hold holds or resumes the call.
func (c *Call) Hold(on bool) {
	c.Holding = on
	c.Reinvite()
}

// Update sends the call's present description in an UPDATE.
func (c *Call) Update() { c.Request(sipgo.UPDATE, c.e.Headers, c.describe(nil)) }

// Transfer asks for a blind transfer.
func (c *Call) Transfer(user string) {
	c.Request(sipgo.REFER, "Refer-To: <sip:"+user+"@"+c.e.Domain+">\r\n", "")
}

// TransferTo asks for an attended transfer to the far end of the consultation call.
func (c *Call) TransferTo(consultation *Call, fields ...string) {
	replaces := url.QueryEscape(consultation.ID + ";to-tag=" + consultation.remoteTag + ";from-tag=" + consultation.tag)
	if consultation.EarlyOnly {
		replaces += url.QueryEscape(";early-only")
	}
	c.Request(sipgo.REFER, "Refer-To: <"+consultation.target.String()+"?Replaces="+replaces+">\r\n"+strings.Join(fields, ""), "")
}

// HangUp ends the call in the way that its state allows.
func (c *Call) HangUp() {
	c.leaving = true
	switch {
	case c.State == Up:
		c.State = Down
		c.Request(sipgo.BYE, "", "")
	case c.State == Early && c.Invite != nil:
		c.Refuse(603, "")
	case c.State == Early && c.Status > 0:
		c.cancel()
	}
}

func (c *Call) cancel() {
	if !slices.ContainsFunc(c.e.clients, func(cl *client) bool { return cl.branch == c.first.branch && cl.method == sipgo.CANCEL }) {
		cl := &client{branch: c.first.branch, method: sipgo.CANCEL, done: func(*sipgo.Response) {}}
		c.start(cl, c.write(sipgo.CANCEL, c.firstSeq, cl.branch, "", "", ""))
	}
}
