package session

import (
	"math/rand/v2"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"stayline/internal/sip/sdp"
)

// answered returns a session that has answered an offer with these lines.
func answered(t *testing.T, lines string) (*Session, Site) {
	offer, err := sdp.Parse([]byte("v=0\nc=IN IP4 192.0.2.9\n" + lines))
	if err != nil {
		t.Fatal(err)
	}
	s, at := &Session{Remote: offer}, Site{RTP: netip.MustParseAddrPort("192.0.2.1:7000"), Rand: rand.New(rand.NewPCG(1, 1))}
	s.Local, _ = s.Answer(at, offer, Peer{})
	return s, at
}

func expectOutline(t *testing.T, d sdp.Description, want string) {
	t.Helper()
	outline := regexp.MustCompile(`m=\w+ \d+|BUNDLE[ \d]*|a=inactive|\d+ VP8`)
	if got := strings.Join(outline.FindAllString(string(d.Write(sdp.Origin{Address: d.RTP.Addr()})), -1), ", "); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAudioGoesBackToItsOwnLineAfterAFax(t *testing.T) {
	for lines, want := range map[string]string{
		"m=audio 0 RTP/AVP 0\nm=image 4000 udptl t38\n":  "m=audio 7000, m=image 0",
		"m=video 0 RTP/AVP 34\nm=image 4000 udptl t38\n": "m=video 0, m=audio 7000",
	} {
		s, at := answered(t, lines)
		expectOutline(t, s.Reoffer(at, sdp.Codecs{sdp.PCMU}), want)
		expectOutline(t, s.Reoffer(at, nil), lines[:len("m=audio 0")]+", m=image 7000")
	}
}

const candidate = "a=candidate:1 1 udp 1 192.0.2.9 4000 typ host\n"

// videoFirst returns Chromium's offer with max-bundle.
func videoFirst() string {
	common := "a=rtcp-mux\na=ice-ufrag:abcd\na=setup:actpass\na=fingerprint:sha-256 " + strings.Repeat("AB:", 31) + "AB\n"
	return "a=group:BUNDLE 0 1\nm=video 4000 UDP/TLS/RTP/SAVPF 102 96\na=mid:0\na=rtpmap:102 H264/90000\na=rtpmap:96 VP8/90000\n" + common + candidate +
		"m=audio 9 UDP/TLS/RTP/SAVPF 0\na=mid:1\n" + common
}

func TestABrowserIsNotAskedForEverForTheNumberOfItsVideo(t *testing.T) {
	s, at := answered(t, videoFirst())
	wanted := sdp.Codecs{{Type: 96, Name: "opus/48000/2"}}
	for range 2 {
		s.Local = s.Reoffer(at, wanted)
		s.Remote.Codecs = s.Local.Codecs
	}
	if s.Mismatches(wanted) || !s.Codecs().Has(sdp.Opus) {
		t.Errorf("it has %v, and is asked again: %t", s.Codecs(), s.Mismatches(wanted))
	}
}

func TestVideoThatHasTheOnlyTransportIsInactiveAndNotDeclined(t *testing.T) {
	offer := videoFirst()
	for lines, want := range map[string]string{
		offer:             "BUNDLE 0 1, m=video 7000, 96 VP8, a=inactive, m=audio 7000",
		offer + candidate: "BUNDLE 1, m=video 0, m=audio 7000",
	} {
		s, at := answered(t, lines)
		expectOutline(t, s.Local, want)
		expectOutline(t, s.Reoffer(at, nil), want)
		later, _ := answered(t, offer+candidate)
		answer, _ := s.Answer(at, later.Remote, Peer{})
		expectOutline(t, answer, want)
	}
}
