package sip

import (
	"bytes"
	"cmp"
	"hash/fnv"
	"net/netip"
	"strconv"

	sipgo "github.com/emiago/sipgo/sip"
)

// Reply answers a request without keeping state: a retransmission gets the same bytes (RFC 3261 §8.2.7).
// The answer goes back along the flow whatever Via says, because only that passes a NAT.
func Reply(request *sipgo.Request, flow Flow, code int, reason string, headers ...sipgo.Header) Packet {
	return NewReplier(request, flow).Reply(code, reason, headers...)
}

// ByVia returns the flow for the responses to a carrier's request. One that does not ask for symmetric responses gets
// them on the port in its Via (RFC 3261 §18.2.2), unless a private address there shows that it is behind a NAT.
func ByVia(request *sipgo.Request, flow Flow) Flow {
	via, source := request.Via(), flow.Remote.Addr()
	named, _ := netip.ParseAddr(via.Host)
	if flow.Transport == UDP && !via.Params.Has("rport") && (named == source || !BehindNAT(named)) {
		flow.Remote = netip.AddrPortFrom(source, cmp.Or(uint16(via.Port), UDP.DefaultPort()))
	}
	return flow
}

// sharedSpace is behind a provider's NAT (RFC 6598).
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// BehindNAT reports whether an address is one that the Internet does not reach.
func BehindNAT(ip netip.Addr) bool { return ip.IsPrivate() || sharedSpace.Contains(ip) }

// Replier holds the little that is needed to answer a request later.
type Replier struct {
	flow Flow
	echo []byte // The headers that every response repeats.
}

// NewReplier copies from the request, which need not be kept.
func NewReplier(request *sipgo.Request, flow Flow) Replier {
	echo := bytes.NewBuffer(make([]byte, 0, 384))
	for _, via := range Vias(request, flow) {
		echo.WriteString("Via: ")
		echo.WriteString(via)
		echo.Write(crlf)
	}
	for _, header := range request.Headers() {
		switch header.(type) {
		case *sipgo.FromHeader, *sipgo.CallIDHeader, *sipgo.CSeqHeader:
			header.StringWrite(echo)
			echo.Write(crlf)
		}
	}
	if to := request.To(); to != nil {
		tag := fnv.New64a()
		_, _ = tag.Write(echo.Bytes())
		to.StringWrite(echo)
		if !to.Params.Has("tag") {
			echo.WriteString(";tag=" + strconv.FormatUint(tag.Sum64(), 36))
		}
		echo.Write(crlf)
	}
	return Replier{flow: flow, echo: echo.Bytes()}
}

// Reply returns a response without a body.
func (r Replier) Reply(code int, reason string, headers ...sipgo.Header) Packet {
	out := bytes.NewBuffer(make([]byte, 0, len(r.echo)+256))
	out.WriteString("SIP/2.0 " + strconv.Itoa(code) + " " + reason + "\r\n")
	out.Write(r.echo)
	for _, header := range headers {
		header.StringWrite(out)
		out.Write(crlf)
	}
	out.WriteString("Content-Length: 0\r\n\r\n")
	return Packet{Flow: r.flow, Data: out.Bytes()}
}

// Vias returns the Via values for a response. The first says where the request came from (RFC 3581 §4).
func Vias(request *sipgo.Request, flow Flow) []string {
	var values []string
	for _, header := range request.Headers() {
		via, ok := header.(*sipgo.ViaHeader)
		if !ok {
			continue
		}
		if values == nil {
			via = stamped(*via, flow)
		}
		values = append(values, via.Value())
	}
	return values
}

func stamped(via sipgo.ViaHeader, flow Flow) *sipgo.ViaHeader {
	via.Params = append(make(sipgo.HeaderParams, 0, len(via.Params)+1), via.Params...)
	source := flow.Remote.Addr().String()
	if via.Params.Has("rport") {
		via.Params.Add("rport", strconv.Itoa(int(flow.Remote.Port())))
	}
	if via.Params.Has("rport") || via.Host != source {
		via.Params.Add("received", source)
	}
	return &via
}
