package sip

import (
	"cmp"
	"net/netip"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// This file writes what sipgo's String methods write, but into the caller's buffer.

// Append appends the parts.
func Append(out []byte, parts ...string) []byte {
	for _, part := range parts {
		out = append(out, part...)
	}
	return out
}

// AppendNumber appends a prefix and a number in decimal.
func AppendNumber[N ~int | ~uint8 | ~uint16 | ~uint32](out []byte, prefix string, n N) []byte {
	return strconv.AppendInt(append(out, prefix...), int64(n), 10)
}

func headersOf(message sipgo.Message) []sipgo.Header {
	return message.(interface{ Headers() []sipgo.Header }).Headers()
}

// AppendHeader appends a header's line.
func AppendHeader(out []byte, header sipgo.Header) []byte {
	return append(AppendValue(append(append(out, header.Name()...), ": "...), header), crlf...)
}

// AppendValue appends a header's value.
func AppendValue(out []byte, header sipgo.Header) []byte {
	switch h := header.(type) {
	case *sipgo.ViaHeader:
		return appendParams(appendSentBy(out, h), h.Params)
	case *sipgo.FromHeader:
		return appendAddress(out, (*sipgo.ContactHeader)(h))
	case *sipgo.ToHeader:
		return appendAddress(out, (*sipgo.ContactHeader)(h))
	case *sipgo.ContactHeader:
		if !h.Address.Wildcard {
			return appendAddress(out, h)
		}
	case *sipgo.CSeqHeader:
		return Append(AppendNumber(out, "", h.SeqNo), " ", string(h.MethodName))
	case *sipgo.ContentLengthHeader:
		return AppendNumber(out, "", *h)
	}
	return append(out, header.Value()...)
}

// appendSentBy appends a Via's value up to its parameters.
func appendSentBy(out []byte, via *sipgo.ViaHeader) []byte {
	host := via.Host
	if strings.Contains(host, ":") {
		if _, err := netip.ParseAddr(host); err == nil {
			host = "[" + host + "]"
		}
	}
	return appendPort(Append(out, via.ProtocolName, "/", via.ProtocolVersion, "/", via.Transport, " ", host), via.Port)
}

func appendAddress(out []byte, address *sipgo.ContactHeader) []byte {
	if address.DisplayName != "" {
		out = Append(out, `"`, address.DisplayName, `" `)
	}
	return appendParams(append(AppendURI(append(out, '<'), &address.Address), '>'), address.Params)
}

// AppendURI appends a URI.
func AppendURI(out []byte, uri *sipgo.Uri) []byte {
	if uri.Raw() != "" || uri.HierarhicalSlashes || uri.Password != "" || len(uri.Headers) > 0 || strings.Contains(uri.Host, ":") {
		return append(out, new(*uri).String()...)
	}
	if out = Append(out, cmp.Or(uri.Scheme, "sip"), ":"); uri.User != "" {
		out = Append(out, uri.User, "@")
	}
	return appendParams(appendPort(append(out, uri.Host...), uri.Port), uri.UriParams)
}

func appendPort(out []byte, port int) []byte {
	if port <= 0 {
		return out
	}
	return AppendNumber(out, ":", port)
}

func appendParams(out []byte, params sipgo.HeaderParams) []byte {
	for _, param := range params {
		out = appendParam(out, param)
	}
	return out
}

func appendParam(out []byte, param sipgo.HeaderKV) []byte {
	switch out = append(append(out, ';'), param.K...); {
	case param.V == "":
		return out
	case strings.Contains(param.V, " ") || strings.Contains(param.V, "\t"):
		return Append(out, `="`, param.V, `"`)
	}
	return append(append(out, '='), param.V...)
}
