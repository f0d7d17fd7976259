// Package siptest writes a phone's requests, for tests and benchmarks.
package siptest

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

	"stayline/internal/sip"
)

// Phone numbers its requests, and signs each with the last challenge that it was shown.
type Phone struct {
	Extension, Domain, Password string
	AuthUser                    string // The extension, if empty.
	CallID                      string
	Flow                        sip.Flow
	CSeq                        uint32
	Challenge                   *digest.Challenge
	uses                        int
}

// Register returns the next REGISTER, with the given header lines added.
func (p *Phone) Register(lines ...string) []byte {
	return p.request("REGISTER", "sip:"+p.Domain, p.Extension, "Authorization", lines)
}

// Invite returns the next INVITE to a number.
func (p *Phone) Invite(number string, lines ...string) []byte {
	return p.Request("INVITE", number, lines...)
}

// Request returns the next request of another method to a user of the phone's domain.
func (p *Phone) Request(method, user string, lines ...string) []byte {
	return p.request(method, "sip:"+user+"@"+p.Domain, user, "Proxy-Authorization", lines)
}

func (p *Phone) request(method, target, to, authorization string, lines []string) []byte {
	p.CSeq++
	text := fmt.Appendf(nil, "%[1]s %[2]s SIP/2.0\r\nVia: SIP/2.0/%[3]s %[4]s;branch=z9hG4bK%[5]s.%[6]d;rport\r\nMax-Forwards: 70\r\n"+
		"From: <sip:%[7]s@%[8]s>;tag=1\r\nTo: <sip:%[9]s@%[8]s>\r\nCall-ID: %[5]s\r\nCSeq: %[6]d %[1]s\r\n",
		method, target, p.Flow.Transport, p.Flow.Remote, p.CallID, p.CSeq, p.Extension, p.Domain, to)
	if p.Challenge != nil {
		p.uses++
		credentials, err := digest.Digest(p.Challenge, digest.Options{
			Method: method, URI: target, Username: cmp.Or(p.AuthUser, p.Extension), Password: p.Password, Count: p.uses, Cnonce: "0a4f113b",
		})
		if err != nil {
			panic(err) // Learn takes only what can be answered.
		}
		text = fmt.Appendf(text, "%s: %s\r\n", authorization, credentials)
	}
	for _, line := range lines {
		text = append(append(text, line...), "\r\n"...)
	}
	return append(text, "Content-Length: 0\r\n\r\n"...)
}

// Learn takes a response's challenge, and reports whether it has one.
func (p *Phone) Learn(response sipgo.Message) bool {
	challenge, err := digest.ParseChallenge(strings.Join(append(sip.Values(response, "WWW-Authenticate"), sip.Values(response, "Proxy-Authenticate")...), ""))
	if err != nil || !digest.CanDigest(challenge) {
		return false
	}
	p.Challenge, p.uses = challenge, 0
	return true
}

// Parse ends the test unless data is a well-formed message of the wanted kind.
func Parse[M sipgo.Message](t testing.TB, data []byte) M {
	t.Helper()
	message, err := sip.Parse(data)
	typed, ok := message.(M)
	if !ok {
		t.Fatalf("not a %T (%v):\n%s", typed, err, data)
	}
	return typed
}
