package sip

import (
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
	echo := AppendVias(make([]byte, 0, 384), request, flow)
	for _, header := range request.Headers() {
		switch header.(type) {
		case *sipgo.FromHeader, *sipgo.CallIDHeader, *sipgo.CSeqHeader:
			echo = AppendHeader(echo, header)
		}
	}
	if to := request.To(); to != nil {
		before := echo
		if echo = AppendValue(append(echo, "To: "...), to); !to.Params.Has("tag") {
			tag := fnv.New64a()
			_, _ = tag.Write(before)
			echo = strconv.AppendUint(append(echo, ";tag="...), tag.Sum64(), 36)
		}
		echo = append(echo, crlf...)
	}
	return Replier{flow: flow, echo: echo}
}

// Reply returns a response without a body.
func (r Replier) Reply(code int, reason string, headers ...sipgo.Header) Packet {
	out := make([]byte, 0, len(r.echo)+len(reason)+40+160*len(headers))
	out = append(Append(AppendNumber(out, "SIP/2.0 ", code), " ", reason, crlf), r.echo...)
	for _, header := range headers {
		out = AppendHeader(out, header)
	}
	return Packet{Flow: r.flow, Data: append(out, "Content-Length: 0"+blankLine...)}
}

// AppendVias appends the Via lines of a response. The first says where the request came from (RFC 3581 §4).
func AppendVias(out []byte, request *sipgo.Request, flow Flow) []byte {
	start := len(out)
	for _, header := range request.Headers() {
		switch via, is := header.(*sipgo.ViaHeader); {
		case is && len(out) == start:
			out = append(appendStamped(append(out, "Via: "...), via, flow.Remote), crlf...)
		case is:
			out = AppendHeader(out, via)
		}
	}
	return out
}

func appendStamped(out []byte, via *sipgo.ViaHeader, remote netip.AddrPort) []byte {
	source := remote.Addr().String()
	needsPort := via.Params.Has("rport")
	needsSource := needsPort || via.Host != source
	out = appendSentBy(out, via)
	for _, param := range via.Params {
		switch {
		case param.K == "rport" && needsPort:
			out, needsPort = AppendNumber(out, ";rport=", remote.Port()), false
		case param.K == "received" && needsSource:
			out, needsSource = Append(out, ";received=", source), false
		default:
			out = appendParam(out, param)
		}
	}
	if needsSource {
		out = Append(out, ";received=", source)
	}
	return out
}
