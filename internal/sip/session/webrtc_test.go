package session

import (
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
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

// offerToBrowser has a browser accept all that it is offered, unless Chromium would fail on it.
func offerToBrowser(t *testing.T, s *Session, offer sdp.Description) {
	t.Helper()
	for _, c := range offer.Codecs {
		rebound := slices.ContainsFunc(s.Remote.Codecs, func(had sdp.Codec) bool { return had.Type == c.Type && !had.Is(c) })
		if rebound || c.Type <= 18 && c.Name != "" || c.Type >= 64 && c.Type < 96 || c.ClockRate() == 0 {
			t.Fatalf("a browser that has %v was offered %v", s.Remote.Codecs, c)
		}
	}
	s.TakeAnswer(offer, 1, offer)
}

func TestABrowserIsOfferedOnlyPayloadTypesThatItCanBind(t *testing.T) {
	peers := map[string]sdp.Codecs{
		"carrier":    {sdp.PCMU, {Type: 101}},
		"gateway":    {sdp.PCMU, {Type: 96, Name: "telephone-event/8000"}},
		"softphone":  {sdp.Opus, {Type: 101, Name: "telephone-event/48000"}},
		"desk phone": {sdp.PCMU, {Type: 2, Name: "G726-32/8000"}, {Type: 18, Name: "G729a/8000"}, {Type: 101}},
		"oddity":     {sdp.PCMU, {Type: 77, Name: "telephone-event/8000"}, {Type: 100, Name: "NSE"}},
	}
	for from, first := range peers {
		for to, next := range peers {
			t.Run(from+" to "+to, func(t *testing.T) {
				var s Session
				at := Site{RTP: netip.MustParseAddrPort("192.0.2.1:20000"), Rand: rand.New(rand.NewPCG(1, 1))}
				offerToBrowser(t, &s, s.Describe(at, sdp.ForBrowser(), first, 0))
				for offers := 0; s.Mismatches(next); offers++ {
					if offerToBrowser(t, &s, s.Reoffer(at, next)); offers == 2 {
						t.Fatal("two offers have not fitted the browser to its peer")
					}
				}
				if !next.Understands(s.Codecs().Without(s.Codecs().Keypad())) {
					t.Errorf("the browser is left with %v", s.Codecs())
				}
			})
		}
	}
}
