package sdp

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
)

const (
	head = "v=0\r\no=alice 28908445262890844526289 2 IN IP4 phone.test\r\ns= \r\nc=IN IP4 198.51.100.1\r\nt=0 0\r\n"
	key  = "c2NyaXB0ZWQgZW5kcG9pbnQncyBzZWNyZXQga2V5"
)

var origin = Origin{Session: 7, Version: 65537, Address: netip.MustParseAddr("192.0.2.1")}

func TestParse(t *testing.T) {
	at := netip.MustParseAddrPort("198.51.100.1:4000")
	for name, c := range map[string]struct {
		text string
		want Description
	}{
		"static types need no rtpmap": {"m=audio 4000 RTP/AVP 8 0 96\r\n", Description{RTP: at, Codecs: Codecs{PCMA, PCMU}}},
		"attributes": {
			"a=inactive\nm=audio 4000 RTP/AVP 111 101\na=rtpmap:111 opus/48000/2\na=fmtp:111 stereo=1; x=2\na=rtpmap:101 Telephone-Event/8000/1\n" +
				"a=ptime:30\na=rtcp:4005 IN IP4 198.51.100.1\na=candidate:1 1 UDP 1 10.0.0.1 4000 typ host\na=sendonly",
			Description{RTP: at, RTCPPort: 4005, Ptime: 30, Direction: SendOnly, Codecs: Codecs{{Type: 111, Name: "opus/48000/2", Params: "stereo=1; x=2"}, {Type: 101}}},
		},
		"a declined stream without formats": {
			"m=audio 4000 RTP/AVP 0\r\nm=video 0 RTP/AVP\r\n", Description{RTP: at, Codecs: Codecs{PCMU}, Declined: []string{"video 0 RTP/AVP 0"}},
		},
		"hold by address": {"m=audio 4000 RTP/AVP 0\r\nc=IN IP4 0.0.0.0\r\n", Description{Codecs: Codecs{PCMU}, Direction: SendOnly}},
		"the first usable key": {
			"m=audio 4000 RTP/SAVP 0\r\na=crypto:1 F8_128_HMAC_SHA1_80 inline:" + key + "\r\na=crypto:2 " + DefaultSuite + " inline:" + key + "|2^20|1:4\r\n" +
				"a=crypto:3 " + DefaultSuite + " inline:" + key + " UNENCRYPTED_SRTP\r\na=crypto:4 " + DefaultSuite + " inline:" + key + "|2^31\r\n",
			Description{RTP: at, Codecs: Codecs{PCMU}, Profile: Secure, Crypto: Crypto{4, DefaultSuite, key}},
		},
		"the first stream that can be relayed": {
			"m=image 4002 udptl t38\r\nm=audio 4004 UDP/TLS/RTP/SAVP 0\r\nm=audio 4000 RTP/AVP 0\r\nm=audio 4006 RTP/AVP 8 0\r\n",
			Description{RTP: at, Codecs: Codecs{PCMU}, Position: 2, Declined: []string{"image 0 udptl t38", "audio 0 UDP/TLS/RTP/SAVP 0", "audio 0 RTP/AVP 8"}},
		},
	} {
		if got, err := Parse([]byte(head + c.text)); err != nil || !got.Equal(&c.want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestParseRefuses(t *testing.T) {
	for text, want := range map[string]error{
		"hello":                             ErrMalformed,
		"v=0\r\nm=audio 4000 RTP/AVP 0\r\n": ErrMalformed,
		head + "m=audio 70000 RTP/AVP 0":    ErrMalformed,
		head + "m=audio 4000 RTP/AVP 300":   ErrMalformed,
		head + "m=audio 4000":               ErrMalformed,
		head + strings.Repeat("m=video 0 RTP/AVP 31\r\n", maxStreams+1): ErrMalformed,
		head:                             ErrNoAudio,
		head + "m=audio 0 RTP/AVP 0":     ErrNoAudio,
		head + "m=audio 4000 RTP/SAVP 0": ErrNoAudio,
		head + "m=audio 4000 RTP/AVP 13": ErrNoAudio,
	} {
		if _, err := Parse([]byte(text)); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", text, err, want)
		}
	}
}

func TestCodecs(t *testing.T) {
	dtmf, otherDTMF := Codec{Type: 101}, Codec{Type: 96, Name: "telephone-event/8000"}
	if shared := (Codecs{PCMU, dtmf}).Shared(Codecs{PCMA, dtmf}); shared != nil {
		t.Errorf("DTMF alone is shared: %v", shared)
	}
	if !(Codecs{PCMU}).Understands(Codecs{PCMU, dtmf}) || (Codecs{PCMU, otherDTMF}).Understands(Codecs{PCMU, dtmf}) {
		t.Error("unknown DTMF is harmless, but DTMF under another number is lost")
	}
}

func TestMirror(t *testing.T) {
	for offer, answer := range map[Direction]Direction{SendRecv: SendRecv, SendOnly: RecvOnly, RecvOnly: SendOnly, Inactive: Inactive} {
		if offer.Mirror() != answer {
			t.Errorf("%v is answered by %v", offer, offer.Mirror())
		}
	}
}

func TestNewKeyFitsItsSuite(t *testing.T) {
	for suite := range keyLengths {
		if _, ok := parseCrypto("1 " + suite + " inline:" + NewKey(suite, rand.New(rand.NewPCG(1, 2)))); !ok {
			t.Errorf("a key for %s is refused", suite)
		}
	}
}

// FuzzParse requires that whatever is read can be written, and then reads the same.
func FuzzParse(f *testing.F) {
	f.Add(head + "m=video 1 RTP/AVP 31\r\nm=audio 4000 RTP/SAVP 0 97\r\na=rtpmap:97 iLBC/8000\r\na=fmtp:97 mode=30\r\na=crypto:1 " + DefaultSuite + " inline:" + key + "\r\na=recvonly\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		d, err := Parse([]byte(text))
		if err != nil {
			return
		}
		d.RTP, d.RTCPPort = netip.MustParseAddrPort("192.0.2.1:20000"), 0
		again, err := Parse(d.Write(origin))
		if err != nil || again.RTP != d.RTP || again.Direction != d.Direction || again.Crypto != d.Crypto || len(again.Declined) != len(d.Declined) {
			t.Fatalf("%+v came back as %+v, %v", d, again, err)
		}
	})
}

func TestOnlyAStaticNumberNamesACodec(t *testing.T) {
	if opus, speex := (Codec{Type: 46, Name: "opus/48000/2"}), (Codec{Type: 46, Name: "speex/8000"}); opus.Is(speex) {
		t.Error("two codecs under one dynamic number are taken for the same")
	}
	if !(Codec{Type: 18, Name: "G729a/8000"}).Is(Codec{Type: 18}) {
		t.Error("a static type is not known under another spelling")
	}
}

func TestANumberThatIsListedTwiceHasTheRateOfTheSpeech(t *testing.T) {
	const wide, narrow = "a=rtpmap:101 telephone-event/16000\r\n", "a=rtpmap:101 telephone-event/8000\r\n"
	for _, stream := range []string{"0 101 101\r\n" + wide + narrow, "0 101 101\r\n" + narrow + wide, "0 101\r\n" + wide + narrow} {
		d, err := Parse([]byte(head + "m=audio 4000 RTP/AVP " + stream))
		if err != nil || len(d.Codecs) != 2 || d.Codecs[1].Format() != "telephone-event/8000" {
			t.Errorf("%q: %v, %v", stream, d.Codecs, err)
		}
	}
}

func TestABrowserIsOfferedNoRedundantAudio(t *testing.T) {
	if got := (Codecs{{Type: 100, Name: "red/8000", Params: "0/0"}, PCMU}).ForWebRTC(); len(got) != 1 || got[0] != PCMU {
		t.Error(got)
	}
}
