package call_test

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/sip"
)

// unjudged ends a script at its first failed expectation, since a damaged message may rightly fail any.
type unjudged struct{ testing.TB }

func (unjudged) Fatalf(string, ...any) { panic(dropped{}) }

var contentLength = regexp.MustCompile(`\r\nContent-Length: *\d+`)

// damage gives a message the headers in place of its own of those names, and the body unless that is empty.
func damage(message []byte, headers, body string) []byte {
	head, old, _ := bytes.Cut(contentLength.ReplaceAll(message, nil), []byte("\r\n\r\n"))
	lines := slices.DeleteFunc(strings.Split(string(head), "\r\n"), func(line string) bool {
		name, _, _ := strings.Cut(line, ":")
		return strings.Contains("\n"+headers, "\n"+name+":")
	})
	if lines = slices.AppendSeq(lines, strings.SplitSeq(headers, "\n")); body == "" {
		body = string(old)
	}
	return []byte(strings.Join(lines, "\r\n") + "\r\n\r\n" + body)
}

// FuzzCall damages some of the ends' messages in each kind of call, which reaches every reader of a header or a body
// in every state. Nothing may panic.
func FuzzCall(f *testing.F) {
	const offer = "v=0\r\no=- 1 9 IN IP4 198.51.100.1\r\ns=-\r\nc=IN IP4 198.51.100.1\r\nt=0 0\r\nm=audio 4000 RTP/SAVP 0 96 101\r\na=rtpmap:96 opus/48000/2\r\n" +
		"a=rtpmap:101 telephone-event/8000\r\na=fmtp:101 0-16\r\na=rtcp:4001\r\na=sendonly\r\n" +
		"a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA|2^31\r\nm=video 0 RTP/AVP 31\r\n"
	seeds := [][2]string{
		{"Content-Type: application/sdp", offer},
		{"Content-Type: application/sdp", strings.Replace(offer, "SAVP", "AVP", 1)},
		{"Content-Type: text/plain", "x"},
		{"Content-Type: multipart/mixed;boundary=b\nGeolocation: <cid:l>", "--b\r\nContent-Type: application/sdp\r\n\r\n" + offer + "\r\n--b\r\nContent-Type: application/pidf+xml\r\nContent-ID: <l>\r\n\r\n<p/>\r\n--b--"},
		{"Content-Type: application/dtmf-relay", "Signal=5\r\nDuration=160\r\n"},
		{"Content-Type: message/sipfrag\nEvent: refer;id=1\nSubscription-State: terminated", "SIP/2.0 200 OK\r\n"},
		{"Refer-To: <sip:101@acme.test?Replaces=a%3Bto-tag%3Db%3Bfrom-tag%3Dc>\nRefer-Sub: false"},
		{"Replaces: a;to-tag=b;from-tag=c;early-only"},
		{"Require: 100rel, timer\nRSeq: 1\nRAck: 1 1 INVITE\nSession-Expires: 90;refresher=uas\nMin-SE: 90\nExpires: 1"},
		{"Contact: <sips:a@[::1]:5;transport=tcp;ob>;q=0.5, <tel:+1>\nRecord-Route: <sip:p.test;lr>, <sip:q.test;maddr=198.51.100.9>"},
		{"Contact: *"},
		{"P-Asserted-Identity: \"A\" <sip:+1@a>, <tel:+1>\nPrivacy: id\nRemote-Party-ID: <sip:1@a>;privacy=full\nDiversion: <sip:1@a>;counter=2\nHistory-Info: <sip:1@a>;index=1\nIdentity: a.b.c;info=<x>"},
		{"Proxy-Authenticate: Digest realm=\"a\", nonce=\"n\", qop=\"auth-int\", algorithm=SHA-256, stale=true\nRetry-After: 5 (x)\nReason: Q.850;cause=16"},
		{"To: <sip:101@acme.test>"},
		{"From: <tel:+1>"},
	}
	names := slices.Sorted(maps.Keys(kinds))
	for kind := range names {
		for i, seed := range seeds {
			f.Add(uint8(kind), uint32(1)<<((kind+i)%8), seed[0], seed[1])
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, which uint32, headers, body string) {
		w := newWorld(unjudged{t}, none, -1)
		defer func() {
			if cause := recover(); cause != nil && cause != (dropped{}) {
				t.Log(w.log.String())
				panic(cause)
			}
		}()
		w.garble = func(data []byte) []byte {
			chosen := which&1 == 1
			if which >>= 1; !chosen {
				return data
			}
			damaged := damage(data, headers, body)
			if _, err := sip.Parse(damaged); err != nil {
				return data
			}
			return damaged
		}
		defer w.wait(40 * time.Second) // What was damaged may run into a time-out.
		kinds[names[int(kind)%len(names)]](w)
	})
}
