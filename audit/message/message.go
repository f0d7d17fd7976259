// Package message reads and writes the little of SIP and SDP that the audit needs.
// It shares no parser with the server, so that the two cannot agree on a mistake.
package message

import (
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// Message is a request if Status is 0, and else a response.
type Message struct {
	Method, URI string
	Status      int
	Headers     []string // whole lines
	Body        string
}

// Parse reads one message, which must have the headers of RFC 3261 §8.1.1 and a true Content-Length.
func Parse(text string) (*Message, error) {
	head, body, whole := strings.Cut(text, "\r\n\r\n")
	lines := strings.Split(head, "\r\n")
	start := strings.SplitN(lines[0], " ", 3)
	if !whole || len(start) != 3 {
		return nil, fmt.Errorf("no start line or no end of headers in %.60q", text)
	}
	m := &Message{Headers: lines[1:], Body: body}
	if start[0] == "SIP/2.0" {
		m.Status, _ = strconv.Atoi(start[1])
	} else {
		m.Method, m.URI = start[0], start[1]
	}
	for _, name := range []string{"Via", "From", "To", "Call-ID", "CSeq"} {
		if m.Get(name) == "" {
			return nil, fmt.Errorf("no %s in %q", name, lines[0])
		}
	}
	if length := m.Get("Content-Length"); length != strconv.Itoa(len(body)) {
		return nil, fmt.Errorf("%q has Content-Length %q and %d bytes", lines[0], length, len(body))
	}
	return m, nil
}

// String is the message as it is sent.
func (m *Message) String() string {
	start := m.Method + " " + m.URI + " SIP/2.0"
	if m.Status != 0 {
		start = fmt.Sprintf("SIP/2.0 %d Audit", m.Status)
	}
	return fmt.Sprintf("%s\r\n%s\r\nContent-Length: %d\r\n\r\n%s", start, strings.Join(m.Headers, "\r\n"), len(m.Body), m.Body)
}

// All returns the value of each header line of that name.
func (m *Message) All(name string) []string {
	var values []string
	for _, line := range m.Headers {
		if key, value, _ := strings.Cut(line, ":"); strings.EqualFold(key, name) {
			values = append(values, strings.TrimSpace(value))
		}
	}
	return values
}

// Get returns the first header of that name, or "".
func (m *Message) Get(name string) string {
	if values := m.All(name); len(values) > 0 {
		return values[0]
	}
	return ""
}

// Set replaces all headers of that name.
func (m *Message) Set(name, value string) *Message {
	others := slices.DeleteFunc(slices.Clone(m.Headers), func(line string) bool { return strings.HasPrefix(line, name+":") })
	m.Headers = slices.Insert(others, len(others), name+": "+value)
	return m
}

// WithSDP gives the message a session description. In about one call of four it also makes it too long for one packet.
func (m *Message) WithSDP(sdp string) *Message {
	m.Body = sdp
	if crc32.ChecksumIEEE([]byte(m.Get("Call-ID")))%4 == 0 {
		m.Set("X-Padding", strings.Repeat("a", 2500))
	}
	return m.Set("Content-Type", "application/sdp")
}

// CSeq returns both parts of that header.
func (m *Message) CSeq() (int, string) {
	number, method, _ := strings.Cut(m.Get("CSeq"), " ")
	n, _ := strconv.Atoi(number)
	return n, method
}

// Transaction is equal for a request, its retransmissions and its responses (RFC 3261 §17.2.3).
func (m *Message) Transaction() string {
	_, method := m.CSeq()
	return Param(m.Get("Via"), "branch") + " " + method
}

// Reply starts a response to the request.
func (m *Message) Reply(status int) *Message {
	reply := &Message{Status: status}
	for _, name := range []string{"Via", "From", "To", "Call-ID", "CSeq"} {
		for _, value := range m.All(name) {
			reply.Headers = append(reply.Headers, name+": "+value)
		}
	}
	return reply
}

// Param returns a ;name=value parameter of a header, or "".
func Param(header, name string) string {
	_, rest, _ := strings.Cut(header, ";"+name+"=")
	return before(rest, ";,>")
}

// URI returns the URI of a From, To or Contact.
func URI(header string) string {
	if _, rest, found := strings.Cut(header, "<"); found {
		return before(rest, ">")
	}
	return before(header, ";")
}

// User returns the user part of a URI.
func User(uri string) string {
	return before(strings.TrimPrefix(uri, "sip:"), "@;")
}

// Host returns the address in a URI, which is invalid for a name.
func Host(uri string) netip.AddrPort {
	host := before(strings.TrimPrefix(uri[strings.Index(uri, "@")+1:], "sip:"), ";")
	if !strings.Contains(host, ":") || strings.HasSuffix(host, "]") {
		host += ":5060"
	}
	address, _ := netip.ParseAddrPort(host)
	return address
}

// SDPLine returns the fields of the first line of an SDP with that prefix, such as "o=".
func SDPLine(sdp, prefix string) []string {
	_, rest, _ := strings.Cut(sdp, "\n"+prefix)
	return strings.Fields(before(rest, "\r\n"))
}

// Audio returns where an SDP wants its audio; the result is invalid if it does not say.
func Audio(sdp string) netip.AddrPort {
	host, port := SDPLine(sdp, "c=IN"), SDPLine(sdp, "m=audio")
	if len(host) < 2 || len(port) == 0 {
		return netip.AddrPort{}
	}
	address, _ := netip.ParseAddrPort(net.JoinHostPort(host[1], port[0]))
	return address
}

// Crypto is an a=crypto line (RFC 4568 §9.1), without its key's lifetime.
type Crypto struct{ Tag, Suite, Key string }

func (c Crypto) String() string {
	return fmt.Sprintf("a=crypto:%s %s inline:%s", c.Tag, c.Suite, c.Key)
}

// Cryptos returns the keys in an SDP.
func Cryptos(sdp string) (all []Crypto) {
	for line := range strings.Lines(sdp) {
		if value, found := strings.CutPrefix(line, "a=crypto:"); found {
			if fields := strings.Fields(value); len(fields) > 2 {
				all = append(all, Crypto{fields[0], fields[1], before(strings.TrimPrefix(fields[2], "inline:"), "|")})
			}
		}
	}
	return all
}

func before(text, stops string) string {
	if i := strings.IndexAny(text, stops); i >= 0 {
		return text[:i]
	}
	return text
}
