package sdp

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
)

var browserOffer = strings.ReplaceAll(`v=0
o=- 1 2 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE v a
a=fingerprint:sha-1 `+strings.Repeat("ab:", 19)+`ab
a=fingerprint:SHA-256 `+strings.Repeat("ab:", 31)+`ab
m=video 9 UDP/TLS/RTP/SAVPF 96
a=mid:v
m=audio 9 UDP/TLS/RTP/SAVPF 111 63 0
c=IN IP4 0.0.0.0
a=rtcp:9 IN IP4 0.0.0.0
a=ice-ufrag:abcd
a=setup:actpass
a=mid:a
a=rtcp-mux
a=rtpmap:111 opus/48000/2
a=rtpmap:63 red/48000/2
`, "\n", "\r\n")

func TestABrowsersOfferWithoutCandidatesIsNoHold(t *testing.T) {
	d, err := Parse([]byte(browserOffer))
	if err != nil || d.Direction != SendRecv || d.RTP.IsValid() || len(d.Codecs) != 2 || d.Crypto.Suite != DTLS {
		t.Fatalf("%+v, %v", d, err)
	}
	d.RTP, d.Crypto.Key = netip.MustParseAddrPort("192.0.2.1:20000"), key
	text := string(d.Write(origin))
	for _, want := range []string{
		"a=ice-lite\r\na=group:BUNDLE a\r\nm=video 0 UDP/TLS/RTP/SAVPF 96\r\na=mid:v\r\nm=audio 20000 UDP/TLS/RTP/SAVPF 111 0\r\n",
		" 192.0.2.1 20000 typ host\r\n", "a=fingerprint:sha-256 AB:", "a=mid:a\r\n",
	} {
		if !strings.Contains(text, want) || strings.Contains(text, key) {
			t.Errorf("%q is missing, or the secret is there:\n%s", want, text)
		}
	}
}

func TestDTLSThatALiteAgentCannotServeIsRefused(t *testing.T) {
	for _, change := range [][2]string{
		{"a=rtcp-mux", "a=x"}, {"a=ice-ufrag", "a=x"}, {"SHA-256", "md5"}, {"SHA-256 ab:", "SHA-256 "}, {"actpass", "holdconn"}, {"t=0 0", "a=ice-lite"}, {"111 63 0", "63"},
	} {
		if _, err := Parse([]byte(strings.Replace(browserOffer, change[0], change[1], 1))); !errors.Is(err, ErrNoAudio) {
			t.Errorf("%q: %v", change, err)
		}
	}
}

// An anchor's Spec has the secret before it has a suite.
func TestWhateverHoldsASecretIsSealed(t *testing.T) {
	if secret := NewKey(DTLS, rand.New(rand.NewPCG(1, 1))); !NamesSuite([]byte(secret)) || len(secret) < len(DTLS)+40 {
		t.Error(secret)
	}
}
