package sip

import (
	"fmt"
	"net/netip"

	sipgo "github.com/emiago/sipgo/sip"
)

// Lone is a request of ours that belongs to no dialog and has no body: a probe, a keep-alive or a trunk's REGISTER.
type Lone struct {
	Method    sipgo.RequestMethod
	Target    string
	Transport Transport
	SentBy    netip.AddrPort
	Branch    string
	From, To  string // URIs.
	CallID    string // It begins with the From tag.
	Seq       uint32
	Headers   []sipgo.Header
}

// Bytes returns the request's text.
func (l Lone) Bytes() []byte {
	text := fmt.Appendf(nil, "%s %s SIP/2.0\r\nVia: SIP/2.0/%s %s;branch=%s;rport\r\nMax-Forwards: 70\r\n",
		l.Method, l.Target, l.Transport, l.SentBy, l.Branch)
	text = fmt.Appendf(text, "From: <%s>;tag=%.12s\r\nTo: <%s>\r\nCall-ID: %s\r\nCSeq: %d %s\r\n", l.From, l.CallID, l.To, l.CallID, l.Seq, l.Method)
	for _, header := range l.Headers {
		text = append(text, header.String()+"\r\n"...)
	}
	return append(text, "Content-Length: 0\r\n\r\n"...)
}
