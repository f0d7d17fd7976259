package sip

import (
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// parseAddress reads a name-addr or an addr-spec, with its parameters (RFC 3261 §20.10). sipgo's own parser takes a
// semicolon, a comma or an equals sign inside a quoted string for a separator.
func parseAddress(text string) (address sipgo.ContactHeader, ok bool) {
	start := 0
	for start < len(text) && text[start] != '<' && text[start] != ';' {
		start = skipEnclosed(text, start)
	}
	uri, params := text[:start], text[start:]
	if strings.HasPrefix(params, "<") {
		address.DisplayName = displayName(uri)
		if uri, params, ok = strings.Cut(params[1:], ">"); !ok {
			return address, false
		}
	}
	address.Params, ok = parseParams(params)
	return address, ok && ParseURI(uri, &address.Address) == nil
}

// displayName leaves the escapes in a quoted name.
func displayName(text string) string {
	if quote := strings.IndexByte(text, '"'); quote >= 0 {
		return text[quote+1 : skipEnclosed(text, quote)-1]
	}
	return strings.TrimSpace(text)
}

// parseParams reads a header's parameters, in order and with any repeats. A value keeps its quotes, unless it has white
// space, for which they are written again.
func parseParams(text string) (params sipgo.HeaderParams, ok bool) {
	for len(text) > 0 && len(params) < maxParams {
		end := 0
		for end < len(text) && text[end] != ';' {
			end = skipEnclosed(text, end)
		}
		name, value, _ := strings.Cut(text[:end], "=")
		if strings.ContainsAny(value, " \t") {
			value = strings.TrimSuffix(strings.TrimPrefix(value, `"`), `"`)
		}
		if text = text[min(end+1, len(text)):]; name != "" {
			params = append(params, sipgo.HeaderKV{K: name, V: value})
		}
	}
	return params, text == ""
}

// addressHeader returns nil for a syntax that has no address.
func addressHeader(s syntax, address sipgo.ContactHeader) sipgo.Header {
	switch s {
	case fromSyntax:
		return new(sipgo.FromHeader(address))
	case toSyntax:
		return new(sipgo.ToHeader(address))
	case contactSyntax:
		return new(address)
	case routeSyntax:
		return &sipgo.RouteHeader{Address: address.Address}
	case recordRouteSyntax:
		return &sipgo.RecordRouteHeader{Address: address.Address}
	case referToSyntax:
		return &sipgo.ReferToHeader{Address: address.Address}
	}
	return nil
}
