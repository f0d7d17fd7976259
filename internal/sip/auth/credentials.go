package auth

import (
	"strings"

	"github.com/icholy/digest"
)

// credentials are a digest response (RFC 7616 §3.4). The count stays text, since it is hashed as it was written.
type credentials struct {
	username, realm, nonce, uri, response, algorithm, cnonce, qop, count string
}

// parseCredentials returns what it could read, which for a malformed header then fails to verify. It does not
// allocate; the library's parser takes 4 KB a header, and a twelfth of the time of a refresh.
func parseCredentials(header string) (c credentials) {
	rest, isDigest := digest.CutPrefix(header)
	for isDigest && rest != "" {
		var name, value string
		name, rest, _ = strings.Cut(strings.TrimLeft(rest, ", \t"), "=")
		if rest = strings.TrimLeft(rest, " \t"); strings.HasPrefix(rest, `"`) {
			// No realm, user name or nonce of ours has a quote or a backslash, so there is nothing to unescape.
			value, rest, _ = strings.Cut(rest[1:], `"`)
		} else {
			value, rest, _ = strings.Cut(rest, ",")
			value = strings.TrimSpace(value)
		}
		if field := c.field(strings.ToLower(strings.TrimSpace(name))); field != nil {
			*field = value
		}
	}
	return c
}

func (c *credentials) field(name string) *string {
	switch name {
	case "username":
		return &c.username
	case "realm":
		return &c.realm
	case "nonce":
		return &c.nonce
	case "uri":
		return &c.uri
	case "response":
		return &c.response
	case "algorithm":
		return &c.algorithm
	case "cnonce":
		return &c.cnonce
	case "qop":
		return &c.qop
	case "nc":
		return &c.count
	}
	return nil
}
