package webrtc

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/pion/stun/v4"
)

const ours, theirs Secret = "ours", "theirs"

// During an upgrade, a holder of one build must show the certificate that an owner of another has named.
func TestASecretGivesTheSameInEveryBuild(t *testing.T) {
	fragment, password := ours.Credentials("first")
	if got := string(ours.Fingerprint()) + " " + fragment + " " + password; got != "sha-256 8D:EA:C8:D0:35:4A:4E:55:A6:52:F3:E8:BB:31:72:1E:42:13:1C:7D:9F:77:2D:6C:FF:C3:0A:C7:80:7D:1B:81 l1v+GUtypbuHW5a0 M96Jt6/MXexzxuJcRkGhx8f/" {
		t.Error(got)
	}
}

func check(secret Secret, generation string, more ...stun.Setter) []byte {
	fragment, password := secret.Credentials(generation)
	return stun.MustBuild(slices.Concat([]stun.Setter{stun.TransactionID, stun.BindingRequest, stun.NewUsername(fragment + ":them")}, more,
		[]stun.Setter{stun.NewShortTermIntegrity(password)})...).Raw
}

func TestOnlyAnIntactCheckWithOurPasswordIsAnswered(t *testing.T) {
	r := NewResponder(ours)
	for generation, from := range map[string]netip.AddrPort{"first": netip.MustParseAddrPort("192.0.2.1:9"), "second": netip.MustParseAddrPort("[2001:db8::1]:9")} {
		good := check(ours, generation, stun.RawAttribute{Type: stun.AttrUseCandidate})
		raw, nominates := r.Answer(nil, good, from)
		_, password := ours.Credentials(generation)
		response, mapped := stun.Message{Raw: raw}, stun.XORMappedAddress{}
		if response.Decode() != nil || response.Check(stun.NewShortTermIntegrity(password), stun.Fingerprint) != nil || mapped.GetFrom(&response) != nil ||
			mapped.String() != from.String() || !nominates || !bytes.Contains(good, response.TransactionID[:]) {
			t.Errorf("%v with %v", response, mapped)
		}
		refused := [][]byte{check(theirs, generation), raw}
		for i := 4; i < len(good); i++ {
			changed := slices.Clone(good)
			changed[i] ^= 1
			refused = append(refused, changed, good[:i])
		}
		for _, bad := range refused {
			if response, _ := r.Answer(nil, bad, from); response != nil {
				t.Errorf("%x is answered", bad)
			}
		}
	}
}

func FuzzChecks(f *testing.F) {
	f.Add(check(ours, "first"))
	r := NewResponder(ours)
	f.Fuzz(func(t *testing.T, data []byte) {
		if response, _ := r.Answer(nil, data, netip.MustParseAddrPort("192.0.2.1:9")); len(response) > len(data) {
			t.Errorf("%d bytes are answered with %d", len(data), len(response))
		}
	})
}

func BenchmarkFingerprint(b *testing.B) {
	for b.Loop() {
		ours.Fingerprint()
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, secret := range []Secret{ours, theirs} {
		b.Run(string(secret), func(b *testing.B) {
			r, request, buffer, from := NewResponder(ours), check(secret, ""), make([]byte, 200), netip.MustParseAddrPort("192.0.2.1:9")
			for b.Loop() {
				r.Answer(buffer, request, from)
			}
		})
	}
}
