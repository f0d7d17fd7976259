package auth

import (
	"strconv"
	"testing"

	"github.com/icholy/digest"
)

func TestCredentialsInOtherSpellings(t *testing.T) {
	got := parseCredentials(`digest USERNAME = "a, b" ,opaque="x=1",nc=0000000A , qop="auth",uri=sip:acme.test`)
	if want := (credentials{username: "a, b", count: "0000000A", qop: "auth", uri: "sip:acme.test"}); got != want {
		t.Errorf("%+v", got)
	}
}

// FuzzCredentials checks that any text is survived, and that what the library writes is read back.
func FuzzCredentials(f *testing.F) {
	f.Add(`Digest username="100", nc=00000001`, "acme.test")
	f.Fuzz(func(t *testing.T, user, realm string) {
		parseCredentials(user)
		got := parseCredentials((&digest.Credentials{Username: user, Realm: realm, Response: "r"}).String())
		plain := strconv.Quote(user)+strconv.Quote(realm) == `"`+user+`""`+realm+`"`
		if want := (credentials{username: user, realm: realm, response: "r"}); plain && got != want {
			t.Errorf("%+v, want %+v", got, want)
		}
	})
}
