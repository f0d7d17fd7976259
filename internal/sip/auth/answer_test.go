package auth

import (
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

	"stayline/internal/sip/siptest"
)

func challenged(t *testing.T, lines ...string) *sipgo.Response {
	return siptest.Parse[*sipgo.Response](t, []byte("SIP/2.0 407 No\r\nVia: SIP/2.0/UDP a;branch=z9hG4bK1\r\nFrom: <sip:a@a>;tag=1\r\nTo: <sip:b@b>\r\n"+
		"Call-ID: c\r\nCSeq: 1 INVITE\r\n"+strings.Join(lines, "\r\n")+"\r\n\r\n"))
}

func TestAnswersMatchPublishedExamples(t *testing.T) {
	const (
		rfc7616 = `realm="http-auth@example.org", nonce="7ypf/xlj9XXwfDPEoM4URrv/xwf94BcCAzFZH4GiTo0v", opaque="o"`
		cnonce  = "f2/wE4q74E6zIJEtWaHKaf5wv/H5QzzpXusqGemxURZJ"
	)
	for _, c := range []struct{ challenge, password, response string }{
		// RFC 2069 §2.4, with the response as its errata give it.
		{`Digest realm="testrealm@host.com", nonce="dcd98b7102dd2f0e8b11d0f600bfb0c093"`, "CircleOfLife", "1949323746fe6a43ef61f9606e7febea"},
		// RFC 7616 §3.9.1.
		{`Digest qop="auth-int, auth", algorithm=MD5, ` + rfc7616, "Circle of Life", "8ca523f5e9506fed4657c9700eebdbec"},
		{`DIGEST QOP = "token , AUTH" , Algorithm = "sha-256",` + rfc7616, "Circle of Life", "753927fa0e85d155564e2e272a28d1802ca10daf4496794697cf8db5856cb6c1"},
	} {
		var challenges Challenges
		if !challenges.Take(challenged(t, `Proxy-Authenticate: Digest realm="r", nonce="n", algorithm=AKAv1-MD5`, "Proxy-Authenticate: "+c.challenge), false) {
			t.Fatal("no answer to", c.challenge)
		}
		challenges.Open[0].Cnonce = cnonce
		headers := challenges.Answer(Request{Method: "GET", URI: "/dir/index.html"}, "Mufasa", c.password)
		if got, _ := digest.ParseCredentials(headers[0].Value()); len(headers) != 1 || headers[0].Name() != "Proxy-Authorization" || got.Response != c.response {
			t.Error(headers)
		}
	}
}

func TestSessionAlgorithmSignsTheBody(t *testing.T) {
	var challenges Challenges
	challenges.Take(challenged(t, `WWW-Authenticate: Digest realm="a \"b\", c", nonce="n", qop="auth-int", algorithm=SHA-256-sess, userhash=true`), false)
	got, err := digest.ParseCredentials(challenges.Answer(Request{"INVITE", "sip:b", []byte("v=0")}, "u", "p")[0].Value())
	if err != nil {
		t.Fatal(err)
	}
	a1 := sha256Hex(sha256Hex(`u:a "b", c:p`) + ":n:" + got.Cnonce)
	want := sha256Hex(a1 + ":n:00000001:" + got.Cnonce + ":auth-int:" + sha256Hex("INVITE:sip:b:"+sha256Hex("v=0")))
	if got.Response != want || got.Username != sha256Hex(`u:a "b", c`) || !got.Userhash || got.Realm != `a "b", c` {
		t.Errorf("%+v", got)
	}
}

func TestEachRealmIsAnsweredAndItsUsesCounted(t *testing.T) {
	var challenges Challenges
	for _, step := range []struct{ line, want string }{
		{`Proxy-Authenticate: Digest realm="edge", nonce="1", qop=auth`, "edge 1"},
		{`Proxy-Authenticate: Digest realm="core", nonce="2", qop=auth`, "edge 2 core 1"},
		{`Proxy-Authenticate: Digest realm="edge", nonce="3", qop=auth, stale=TRUE`, "core 2 edge 1"},
		{`Proxy-Authenticate: Digest realm="core", nonce="4", qop=auth`, ""},
	} {
		var got []string
		if challenges.Take(challenged(t, step.line), false) {
			for _, header := range challenges.Answer(Request{Method: "INVITE", URI: "sip:b"}, "u", "p") {
				c := parseCredentials(header.Value())
				got = append(got, c.realm, strings.TrimLeft(c.count, "0"))
			}
		}
		if strings.Join(got, " ") != step.want {
			t.Errorf("%s: %q", step.line, got)
		}
	}
}
