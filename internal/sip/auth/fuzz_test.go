package auth

import (
	"strings"
	"testing"
)

func FuzzChallenge(f *testing.F) {
	f.Add(`Digest realm="a\"b", nonce="n", qop="auth,auth-int", algorithm=SHA-256-sess, stale=true, opaque=x`)
	f.Fuzz(func(t *testing.T, header string) {
		if _, usable := parseChallenge(header); usable && !strings.Contains(strings.ToLower(header), "digest") {
			t.Error("a challenge of another scheme is taken")
		}
	})
}
