package sip

import (
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// Items splits a header's value at the commas that are outside quotes and angle brackets.
func Items(value string) []string { return slices.Collect(headerKind{list: true}.items(value)) }

// Address returns the first URI of a header that holds addresses, such as P-Asserted-Identity.
func Address(message sipgo.Message, name string) (uri sipgo.Uri, found bool) {
	values := Values(message, name)
	if len(values) == 0 {
		return uri, false
	}
	text := Items(values[0])[0]
	if start := strings.LastIndexByte(text, '<'); start >= 0 {
		text, _, _ = strings.Cut(text[start+1:], ">")
	} else {
		text, _, _ = strings.Cut(text, ";")
	}
	return uri, ParseURI(text, &uri) == nil && validURI(&uri)
}

// NameAddress reads one item of such a header, with its display name.
func NameAddress(item string) (name string, uri sipgo.Uri, found bool) {
	address, found := parseAddress(strings.TrimSpace(item))
	return address.DisplayName, address.Address, found
}

// StatusBadEvent refuses an event package (RFC 6665 §8.3.2).
const StatusBadEvent = 489

// Event returns the package that a SUBSCRIBE or NOTIFY names, in lower case and without its parameters.
func Event(message sipgo.Message) string {
	name, _, _ := strings.Cut(strings.Join(Values(message, "Event"), ","), ";")
	return strings.ToLower(strings.TrimSpace(name))
}

// IsKeepAlive reports whether a request is a NOTIFY that only keeps a NAT's mapping open.
func IsKeepAlive(request *sipgo.Request) bool {
	if request.Method != sipgo.NOTIFY {
		return false
	}
	event := Event(request)
	return event == "keep-alive" || event == "keepalive" || event == "ping" || event == "" && len(request.Body()) == 0
}
