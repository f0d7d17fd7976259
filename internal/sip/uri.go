package sip

import (
	"regexp"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"
)

// bracketAfterHost finds a URI without a user that has a bracket in its parameters or headers (RFC 3261 §25.1).
var bracketAfterHost = regexp.MustCompile(`(?i)((?:^|[<:])\s*sips?:)([^@<>\[;?]+[;?][^@<>]*\[[^@<>]*(?:>|$))`)

// markHosts gives each such URI an empty user. sipgo would otherwise take the bracket for the start of the host.
func markHosts(text string) string {
	if !strings.Contains(text, "[") {
		return text
	}
	return bracketAfterHost.ReplaceAllString(text, "${1}@${2}")
}

// ParseURI reads a URI that stands alone.
func ParseURI(text string, uri *sipgo.Uri) error { return sipgo.ParseUri(markHosts(text), uri) }
