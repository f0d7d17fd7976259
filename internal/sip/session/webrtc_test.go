package session

import (
	"math/rand/v2"
	"net/netip"
	"regexp"
	"testing"

	"stayline/internal/sip/sdp"
)

func TestICERestartsOnlyWhereAnOfferAsksForIt(t *testing.T) {
	var s Session
	at := Site{RTP: netip.MustParseAddrPort("192.0.2.1:20000"), Rand: rand.New(rand.NewPCG(1, 1))}
	credentials := func(d sdp.Description) string {
		return string(regexp.MustCompile(`a=ice-ufrag:\S+\s+a=ice-pwd:\S+`).Find(d.Write(s.Origin)))
	}
	answer := func(fragment string, setup sdp.Setup) string {
		offer := sdp.ForBrowser()
		offer.Codecs, offer.WebRTC.Fragment, offer.WebRTC.Setup = sdp.Common, fragment, setup
		d, _ := s.Answer(at, offer, Peer{})
		s.Remote = offer
		s.SetLocal(d, at.Rand)
		return credentials(d)
	}
	first := answer("one", sdp.Passive)
	if again := answer("one", sdp.Either); again != first || !s.BeginsHandshake() {
		t.Errorf("an offer that changes nothing changed the DTLS role, or the credentials to %q", again)
	}
	second := answer("two", sdp.Either)
	if second == first {
		t.Error("the end's restart got the same credentials")
	}
	at.RTP = netip.MustParseAddrPort("192.0.2.2:20000")
	if crossing := answer("two", sdp.Either); crossing != second || !s.Outdated(at.RTP) {
		t.Error("an answer moved the anchor")
	}
	if offer := s.Reoffer(at, nil); credentials(offer) == second || offer.WebRTC.Fingerprint != s.Local.WebRTC.Fingerprint {
		t.Error("the offer of a new anchor must restart ICE, and keep the certificate")
	}
}
