package ua

import (
	"github.com/icholy/digest"
)

// Challenger is the side of digest authentication that asks (RFC 3261 §22).
type Challenger struct {
	Challenge          *digest.Challenge
	Username, Password string
}

// NewChallenger asks for MD5 with qop=auth, always with the one nonce.
func NewChallenger(realm, nonce, username, password string) *Challenger {
	return &Challenger{&digest.Challenge{Realm: realm, Nonce: nonce, Algorithm: "MD5", QOP: []string{"auth"}}, username, password}
}

// Authentic says whether the request has the right credentials in the given header.
func (c *Challenger) Authentic(m *Message, header string) bool {
	given, err := digest.ParseCredentials(m.Header(header))
	if err != nil {
		return false
	}
	expected, err := digest.Digest(c.Challenge, digest.Options{
		Method: m.Method, URI: given.URI, Count: given.Nc, Cnonce: given.Cnonce, Username: c.Username, Password: c.Password,
	})
	return err == nil && expected.Response == given.Response
}
