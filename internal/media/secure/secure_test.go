package secure

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/netip"
	"testing"

	"github.com/pion/srtp/v3"

	"stayline/internal/media"
	"stayline/internal/media/packet"
	"stayline/internal/media/stream"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyOf(suite string, fill byte) Key {
	size := must(suites[suite].KeyLen()) + must(suites[suite].SaltLen())
	return must(ParseKey(suite, base64.StdEncoding.EncodeToString(bytes.Repeat([]byte{fill}, size))))
}

var (
	usual  = keyOf("AES_CM_128_HMAC_SHA1_80", 1)
	origin = stream.Origin{Peer: netip.MustParseAddrPort("192.0.2.1:10002")}
	names  = &stream.Names{Holder: 1}
)

// phone is an end's own SRTP, which counts rollovers and refuses replays by itself.
func phone(k Key) *srtp.Context {
	return must(srtp.CreateContext([]byte(k.key), []byte(k.salt), k.profile, srtp.SRTPReplayProtection(64), srtp.SRTCPReplayProtection(64)))
}

func audio(ssrc uint32, n int) packet.RTP {
	p := packet.RTP(fmt.Appendf([]byte{0x80, 11: 0}, "packet %d", n))
	p.SetSSRC(ssrc)
	p.SetSequence(uint16(n))
	return p
}

func report(sender, about uint32) packet.RTCP {
	p := binary.BigEndian.AppendUint32([]byte{0x81, 201, 0, 7}, sender)
	return append(binary.BigEndian.AppendUint32(p, about), make([]byte, 20)...)
}

// The holder changes at each of these packets, some just after a wrap of which nothing was stored. A sender that
// starts high is half a rollover away from its peer's wraps.
var takeovers = map[int]bool{65_300: true, 65_537: true, 65_540: true, 98_305: true, 98_308: true, 100_000: true, 131_071: true, 131_073: true}

func TestReceiverSurvivesTakeoverAndWrap(t *testing.T) {
	for suite := range suites {
		key := keyOf(suite, 1)
		end, r := phone(key), new(Receiver)
		r.SetKey(key)
		var stored media.Position
		for n := 65_000; n < 132_000; n++ {
			if takeovers[n] {
				r = new(Receiver)
				r.SetKey(key)
				r.Inherit(stored)
			}
			sealed := must(end.EncryptRTP(nil, audio(7, n), nil))
			if plain, newest := r.RTP(nil, sealed); !bytes.Equal(plain, audio(7, n)) || !newest {
				t.Fatalf("%s: packet %d became %q", suite, n, plain)
			}
			if n%1000 == 0 && n > 66_000 { // The store lags, and at first has nothing.
				stored = r.Position()
			}
		}
	}
}

func TestReceiverRefusesForgeriesAndReplays(t *testing.T) {
	end, r := phone(usual), new(Receiver)
	first := must(end.EncryptRTP(nil, audio(7, 1), nil))
	second := must(end.EncryptRTP(nil, audio(7, 2), nil))
	accepts := func(p []byte) bool {
		plain, _ := r.RTP(nil, p)
		return plain != nil
	}
	if accepts(first) {
		t.Error("accepted without a key")
	}
	r.SetKey(usual)
	if !accepts(second) {
		t.Error("refused a good packet")
	}
	for ssrc := range uint32(3 * maxStreams) {
		if accepts(append(audio(ssrc, 3), "a false tag"...)) {
			t.Error("accepted a forgery")
		}
	}
	if plain, newest := r.RTP(nil, first); plain == nil || newest {
		t.Errorf("a late packet gave %q, newest %t", plain, newest)
	}
	if accepts(first) || accepts(second) {
		t.Error("accepted a replay")
	}
	next := keyOf("AES_CM_128_HMAC_SHA1_80", 2)
	r.SetKey(next)
	if !accepts(must(end.EncryptRTP(nil, audio(7, 3), nil))) || !accepts(must(phone(next).EncryptRTP(nil, audio(7, 4), nil))) {
		t.Error("lost a packet while the key changed")
	}
	if accepts(must(end.EncryptRTP(nil, audio(7, 5), nil))) {
		t.Error("accepted the old key after the new")
	}
}

// record returns what a phone sends in a call of over an hour, and the position that its holder stores.
func record(t *testing.T) (packets [][]byte, stored media.Position) {
	end, r := phone(usual), new(Receiver)
	r.SetKey(usual)
	for n := range 3*rollover + 1000 {
		packets = append(packets, must(end.EncryptRTP(nil, audio(7, n), nil)))
		if plain, _ := r.RTP(nil, packets[n]); plain == nil {
			t.Fatalf("packet %d was refused", n)
		}
	}
	return packets, r.Position()
}

func heirOf(stored media.Position) *Receiver {
	r := new(Receiver)
	r.SetKey(usual)
	r.Inherit(stored)
	return r
}

func TestAnHeirRefusesAllThatWasSentUpToTheStoredPosition(t *testing.T) {
	packets, stored := record(t)
	r := heirOf(stored)
	for _, n := range []uint64{0, 5, rollover + 5, stored.Index - 100, stored.Index - 1, stored.Index} {
		if plain, _ := r.RTP(nil, packets[n]); plain != nil || r.Position() != stored {
			t.Errorf("a replay of packet %d gave %q, and the position %v", n, plain, r.Position())
		}
	}
	if plain, newest := r.RTP(nil, packets[len(packets)-1]); plain == nil || !newest {
		t.Error("the end's own next packet was refused")
	}

	next := keyOf("AES_CM_128_HMAC_SHA1_80", 2)
	r = new(Receiver)
	r.SetKey(next)
	r.Inherit(stored)
	if plain, _ := r.RTP(nil, must(phone(next).EncryptRTP(nil, audio(7, 5), nil))); plain == nil {
		t.Error("the position under an old key held back a stream that began again with a new one")
	}
}

// The stored position may be that of the end's other stream, as with DTMF under an SSRC of its own.
func TestAnHeirFindsARolloverThatWasNotStored(t *testing.T) {
	packets, _ := record(t)
	r, refused := heirOf(media.Position{SSRC: 8, Index: 3}), 0
	for _, p := range packets[len(packets)-100:] {
		if plain, _ := r.RTP(nil, p); plain == nil {
			refused++
		}
	}
	if refused > 1 {
		t.Errorf("%d packets of 100 were refused", refused)
	}
}

func TestAnEndDecryptsEveryPacketThroughTakeoverAndWrap(t *testing.T) {
	for _, start := range []int{32_767, 65_000, 65_535} {
		end, s, holders := phone(usual), new(Sender), 1
		s.SetKey(usual, names)
		heard, latest := map[uint32]bool{}, uint32(0)
		for n := start; n < 200_000; n++ {
			if takeovers[n] {
				s, holders = new(Sender), holders+1
				s.SetKey(usual, names)
			}
			sealed := s.RTP(nil, audio(7, n), origin, 0)
			if n == start {
				continue // The first packet is lost.
			}
			plain, err := end.DecryptRTP(nil, sealed, nil)
			if err != nil || !bytes.Equal(plain[12:], audio(7, n)[12:]) {
				t.Fatalf("packet %d became %q: %v", n, plain, err)
			}
			latest = packet.RTP(plain).SSRC()
			heard[latest] = true
			if n%250 == 0 {
				heard[packet.RTCP(must(end.DecryptRTCP(nil, s.RTCP(nil, report(7, 9), origin, 0), nil))).SSRC()] = true
			}
		}
		if len(heard) != holders {
			t.Errorf("the end heard %d SSRCs from %d holders", len(heard), holders)
		}
		own := report(9, latest)
		if s.Restore(own); !bytes.Equal(own, report(9, 7)) {
			t.Errorf("the end's report reaches its peer as %x", own)
		}
	}
}

func TestAPeerThatKeepsChangingItsStreamIsHeardUnderOneSSRC(t *testing.T) {
	end, s, heard := phone(usual), new(Sender), map[uint32]bool{}
	s.SetKey(usual, names)
	for n := range 100_000 {
		plain, err := end.DecryptRTP(nil, s.RTP(nil, audio(uint32(n/2), n%2), origin, 0), nil) // The end refuses an index twice.
		if err != nil {
			t.Fatalf("packet %d: %v", n, err)
		}
		heard[packet.RTP(plain).SSRC()] = true
		if _, err := end.DecryptRTCP(nil, s.RTCP(nil, report(uint32(n/2), 9), origin, 0), nil); err != nil {
			t.Fatalf("report %d: %v", n, err)
		}
	}
	if len(heard) != 1 {
		t.Errorf("the end heard %d SSRCs", len(heard))
	}
}

func TestNothingIsAcceptedTwiceHoweverManyStreamsAndKeysFollow(t *testing.T) {
	for suite := range suites {
		key, r := keyOf(suite, 1), new(Receiver)
		r.SetKey(key)
		var packets, reports [][]byte
		for end, ssrc := phone(key), uint32(0); ssrc <= maxKnown; ssrc++ {
			packets, reports = append(packets, must(end.EncryptRTP(nil, audio(ssrc, 1), nil))), append(reports, must(end.EncryptRTCP(nil, report(ssrc, 9), nil)))
			if plain, _ := r.RTP(nil, packets[ssrc]); plain == nil || r.RTCP(nil, reports[ssrc]) == nil {
				t.Fatalf("%s: stream %d was refused", suite, ssrc)
			}
		}
		if plain, _ := r.RTP(nil, must(phone(key).EncryptRTP(nil, audio(1<<20, 1), nil))); plain != nil {
			t.Errorf("%s: accepted a stream that there is no room to remember", suite)
		}
		r.SetKey(keyOf(suite, 2))
		r.SetKey(key)
		for i := range packets {
			if plain, _ := r.RTP(nil, packets[i]); plain != nil || r.RTCP(nil, reports[i]) != nil {
				t.Fatalf("%s: accepted stream %d again", suite, i)
			}
		}
	}
}

func TestAnEndThatMissesMinutesOfANewStreamCanJoinIt(t *testing.T) {
	for _, start := range []int{0, 32_767, 32_768, 60_000, 65_535} {
		s := new(Sender)
		s.SetKey(usual, names)
		var sealed []byte
		for n := range rollover - 1 {
			sealed = s.RTP(nil, audio(7, start+n), origin, 0)
		}
		if _, err := phone(usual).DecryptRTP(nil, sealed, nil); err != nil {
			t.Errorf("a run from %d: %v", start, err)
		}
	}
}

func TestParseKey(t *testing.T) {
	const suite = "AES_256_CM_HMAC_SHA1_80"
	if key, err := ParseKey(suite, base64.RawStdEncoding.EncodeToString(bytes.Repeat([]byte{1}, 46))); err != nil || key != keyOf(suite, 1) {
		t.Errorf("a key without padding: %v", err)
	}
	for _, bad := range [][2]string{{"NULL", ""}, {suite, "AAAA"}, {suite, "not base64!"}} {
		if _, err := ParseKey(bad[0], bad[1]); err == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func FuzzPackets(f *testing.F) {
	f.Add([]byte(audio(1, 1)))
	f.Add([]byte(report(1, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, key := range []Key{usual, keyOf("AEAD_AES_128_GCM", 1)} {
			s, r := new(Sender), new(Receiver)
			s.SetKey(key, names)
			r.SetKey(key)
			var forged, sealed, opened []byte
			switch packet.Classify(data) {
			case packet.IsRTP:
				forged, _ = r.RTP(nil, data)
				if sealed = s.RTP(nil, bytes.Clone(data), origin, 0); sealed != nil {
					opened, _ = r.RTP(nil, sealed)
				}
			case packet.IsRTCP:
				forged = r.RTCP(nil, data)
				if sealed = s.RTCP(nil, bytes.Clone(data), origin, 0); sealed != nil {
					opened = r.RTCP(nil, sealed)
				}
			}
			if forged != nil || opened != nil && len(opened) != len(data) {
				t.Errorf("%x was taken as %x, and came back as %x", data, forged, opened)
			}
		}
	})
}

func TestForgeriesDoNotMakeAReportNewAgain(t *testing.T) {
	end, r := phone(usual), new(Receiver)
	r.SetKey(usual)
	sealed := must(end.EncryptRTCP(nil, report(7, 9), nil))
	if r.RTCP(nil, sealed) == nil {
		t.Fatal("refused a good report")
	}
	for ssrc := range uint32(3 * maxStreams) {
		r.RTCP(nil, report(100+ssrc, 9))
		r.RTP(nil, append(audio(100+ssrc, 3), "a false tag"...))
	}
	if r.RTCP(nil, sealed) != nil {
		t.Error("accepted a replay")
	}
}
