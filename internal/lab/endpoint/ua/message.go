package ua

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"
)

var parser = sip.NewParser()

// Message is a parsed request or response, with the fields that every step needs.
type Message struct {
	sip.Message
	Method         string // Of the CSeq, in a response.
	Status         int    // 0 in a request.
	URI            sip.Uri
	SIPCallID      string
	Branch         string
	FromTag, ToTag string
	Sequence       uint32

	Peer netip.AddrPort // Where it came from.
	Flow Flow
	// Refusal is the status with which a carrier's edge has decided to refuse this INVITE, if any.
	Refusal int
}

// Parse reads a message that has all of RFC 3261's mandatory headers.
func Parse(data []byte, peer netip.AddrPort, flow Flow) (*Message, error) {
	parsed, err := parser.ParseSIP(data)
	if err != nil {
		return nil, err
	}
	via, from, to, callID, cseq := parsed.Via(), parsed.From(), parsed.To(), parsed.CallID(), parsed.CSeq()
	if via == nil || from == nil || to == nil || callID == nil || cseq == nil {
		return nil, errors.New("a mandatory header is missing")
	}
	m := &Message{
		Message: parsed, Method: string(cseq.MethodName), SIPCallID: callID.Value(), Sequence: cseq.SeqNo,
		Branch: via.Params.GetOr("branch", ""), FromTag: from.Params.GetOr("tag", ""), ToTag: to.Params.GetOr("tag", ""),
		Peer: peer, Flow: flow,
	}
	switch parsed := parsed.(type) {
	case *sip.Request:
		m.URI = parsed.Recipient
	case *sip.Response:
		m.Status = parsed.StatusCode
	}
	return m, nil
}

// Header returns the first value of a header, or "".
func (m *Message) Header(name string) string {
	if headers := m.GetHeaders(name); len(headers) > 0 {
		return headers[0].Value()
	}
	return ""
}

// Contacts returns the Contact headers.
func (m *Message) Contacts() []*sip.ContactHeader {
	var contacts []*sip.ContactHeader
	for _, header := range m.GetHeaders("Contact") {
		if contact, ok := header.(*sip.ContactHeader); ok {
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

// Expiry returns a contact's expiry in seconds: its own, else the message's, else fallback (RFC 3261 §10.2.1.1).
func (m *Message) Expiry(contact *sip.ContactHeader, fallback int) int {
	if seconds, err := strconv.Atoi(contact.Params.GetOr("expires", m.Header("Expires"))); err == nil {
		return seconds
	}
	return fallback
}

func (m *Message) retryAfter() (time.Duration, bool) {
	var seconds uint16
	_, err := fmt.Sscan(strings.ReplaceAll(m.Header("Retry-After"), ";", " "), &seconds)
	return time.Duration(seconds) * time.Second, err == nil
}

func (m *Message) recordRoutes() []sip.Uri {
	var routes []sip.Uri
	for _, header := range m.GetHeaders("Record-Route") {
		if route, ok := header.(*sip.RecordRouteHeader); ok {
			routes = append(routes, route.Address)
		}
	}
	return routes
}

// Address returns the address that a URI names. The lab resolves no host names.
func Address(uri sip.Uri) (netip.AddrPort, bool) {
	ip, err := netip.ParseAddr(strings.Trim(uri.Host, "[]"))
	port := uri.Port
	if port == 0 {
		port = sip.DefaultUdpPort
	}
	return netip.AddrPortFrom(ip, uint16(port)), err == nil
}

// outgoing is a request to send.
type outgoing struct {
	method, uri  string
	from, to     string // Header values, with their tags.
	callID       string
	sequence     uint32
	routes       []sip.Uri
	headers      []string // Whole lines.
	credentials  string
	body         string // SDP.
	flow         Flow
	next         netip.AddrPort
	via, branch  string
	nextSequence func() uint32 // For the repeat that answers a challenge.
}

func (o *outgoing) bytes() []byte {
	data := fmt.Appendf(nil, "%s %s SIP/2.0\r\nVia: %s\r\nMax-Forwards: 70\r\nFrom: %s\r\nTo: %s\r\nCall-ID: %s\r\nCSeq: %d %s\r\n",
		o.method, o.uri, o.via, o.from, o.to, o.callID, o.sequence, o.method)
	for _, route := range o.routes {
		data = fmt.Appendf(data, "Route: <%s>\r\n", route.String())
	}
	if o.credentials != "" {
		data = append(data, o.credentials+"\r\n"...)
	}
	return finish(data, o.headers, o.body)
}

// companion returns the ACK or CANCEL that belongs to an INVITE's own transaction (RFC 3261 §9.1, §17.1.1.3).
func (o *outgoing) companion(method, to string) *outgoing {
	companion := *o
	companion.method, companion.to = method, to
	companion.headers, companion.credentials, companion.body = nil, "", ""
	return &companion
}

var reasons = map[int]string{
	100: "Trying", 180: "Ringing", 183: "Session Progress", 200: "OK", 400: "Bad Request", 401: "Unauthorized",
	403: "Forbidden", 404: "Not Found", 407: "Proxy Authentication Required",
	480: "Temporarily Unavailable", 481: "Call/Transaction Does Not Exist",
	486: "Busy Here", 487: "Request Terminated", 488: "Not Acceptable Here", 491: "Request Pending",
	500: "Server Internal Error", 501: "Not Implemented", 503: "Service Unavailable",
}

// Response builds the response to a request (RFC 3261 §8.2.6.2). tag is used if the request's To has none.
func Response(request *Message, status int, tag, body string, headers ...string) []byte {
	data := fmt.Appendf(nil, "SIP/2.0 %d %s\r\n", status, reasons[status])
	for _, name := range []string{"Via", "Record-Route", "From", "Call-ID", "CSeq"} {
		for _, header := range request.GetHeaders(name) {
			data = fmt.Appendf(data, "%s: %s\r\n", name, header.Value())
		}
	}
	to := request.To().Value()
	if request.ToTag == "" && status > sip.StatusTrying {
		to += ";tag=" + tag
	}
	return finish(fmt.Appendf(data, "To: %s\r\n", to), headers, body)
}

func finish(data []byte, headers []string, sdp string) []byte {
	for _, line := range headers {
		data = append(append(data, line...), "\r\n"...)
	}
	if sdp != "" {
		data = append(data, "Content-Type: application/sdp\r\n"...)
	}
	return fmt.Appendf(data, "Content-Length: %d\r\n\r\n%s", len(sdp), sdp)
}

// enlarge gives the message of an agent with large_messages a header that brings it to between 1.5 and 4 KB.
func (a *Agent) enlarge(message []byte) []byte {
	const least, most, header = 1500, 4000, "\r\nX-Padding: a"
	if !a.Quirks.LargeMessages {
		return message
	}
	missing := least + a.World.Random.IntN(most-least+1) - len(message) - len(header)
	return slices.Insert(message, bytes.Index(message, []byte("\r\n\r\n")), []byte(header+strings.Repeat("a", max(0, missing)))...)
}
