package sip

import (
	"net"
	"net/url"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

var userEscapes = strings.NewReplacer("+", "%20", "%2B", "+", "%2A", "*")

// URI returns a sip: URI, with the user escaped.
func URI(user, host string) string {
	if user == "" {
		return "sip:" + host
	}
	if escaped := url.QueryEscape(user); escaped != user {
		user = userEscapes.Replace(escaped)
	}
	return "sip:" + user + "@" + host
}

// Value returns the first value of a header, or "".
func Value(message sipgo.Message, name string) string {
	for _, header := range headersOf(message) {
		if isNamed(header, name) {
			return header.Value()
		}
	}
	return ""
}

// WithoutPort returns the name or address in a host that may have a port. It keeps any brackets.
func WithoutPort(host string) string {
	if _, port, err := net.SplitHostPort(host); err == nil {
		return strings.TrimSuffix(host, ":"+port)
	}
	return host
}
