package session

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"stayline/internal/sip/sdp"
)

func TestAnOfferKeepsClearOfTheNumberOfABrowsersRedundantAudio(t *testing.T) {
	offer, err := sdp.Parse([]byte("v=0\nm=audio 9 UDP/TLS/RTP/SAVPF 0 63\nc=IN IP4 0.0.0.0\na=ice-ufrag:abcd\na=ice-pwd:" + strings.Repeat("p", 24) +
		"\na=fingerprint:sha-256 " + strings.Repeat("AB:", 31) + "AB\na=setup:actpass\na=rtcp-mux\na=rtpmap:63 red/48000/2\n"))
	if err != nil {
		t.Fatal(err)
	}
	at, s := Site{RTP: netip.MustParseAddrPort("192.0.2.1:4000"), Rand: rand.New(rand.NewPCG(1, 1))}, Session{Remote: offer}
	s.Local, _ = s.Answer(at, offer, Peer{})
	next := s.Reoffer(at, sdp.Codecs{sdp.PCMA, {Type: 63, Name: "telephone-event/8000"}})
	if keys := next.Codecs.Keypad(); len(keys) != 1 || keys[0].Type == 63 {
		t.Errorf("the offer has %v", next.Codecs)
	}
}
