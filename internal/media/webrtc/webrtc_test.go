package webrtc

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

// shake runs both sides on the virtual clock. Each of the client's datagrams passes through tamper.
func shake(t *testing.T, tamper func([]byte) []byte, suites ...Suite) (server, client Agreement) {
	synctest.Test(t, func(t *testing.T) {
		near, far := NewHandshake(GCM, CounterMode), NewHandshake(suites...)
		var done sync.WaitGroup
		done.Go(func() { client, _ = far.Run(t.Context(), theirs, true, func(data []byte) { near.Take(tamper(data)) }) })
		server, _ = near.Run(t.Context(), ours, false, far.Take)
		if time.Sleep(time.Second); client.Suite != "" {
			t.Error("the client has keys without the last flight")
		}
		far.Take(server.LastFlight)
		done.Wait()
	})
	return server, client
}

func TestTheClientHasTheKeysOnlyOnceItIsSentTheLastFlight(t *testing.T) {
	for want, suites := range map[string][]Suite{"AEAD_AES_128_GCM": {CounterMode, GCM}, "AES_CM_128_HMAC_SHA1_80": {CounterMode}} {
		sent := 0
		server, client := shake(t, func(data []byte) []byte {
			if sent++; !InHandshake(data) || Opens(data) != (sent <= 2) {
				t.Errorf("datagram %d is misjudged", sent)
			}
			return data[:len(data)*(1-sent%2)] // Every other one is lost.
		}, suites...)
		if server.Suite != want || client.LocalKey != server.RemoteKey || client.RemoteKey != server.LocalKey || server.LocalKey == server.RemoteKey ||
			!theirs.Fingerprint().Names(server.Certificate) || ours.Fingerprint().Names(server.Certificate) || !ours.Fingerprint().Names(client.Certificate) {
			t.Errorf("%+v\n%+v", server, client)
		}
	}
}

func TestAFloodEndsAHandshakeAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := NewHandshake(GCM), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		flood.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				h.Take([]byte("\x16\xfe\xfd\x00\x01\x00\x00\x00\x00\x00\x01\x00\x01x"))
			}
		})
		if _, err := h.Run(ctx, ours, false, func([]byte) {}); err == nil || time.Since(began) > 2*maxDatagrams*time.Millisecond {
			t.Errorf("%v after %v", err, time.Since(began))
		}
		stop()
		flood.Wait()
	})
}

// FuzzHandshake overwrites some of what the client sends. No goroutine may panic or be left.
func FuzzHandshake(f *testing.F) {
	for _, at := range []uint16{0, 11, 14, 22, 60, 200, 500} {
		f.Add(at, []byte{0xff, 0xff})
	}
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		left := int(at)
		server, client := shake(t, func(data []byte) []byte {
			if left >= 0 && left < len(data) {
				copy(data[left:], patch)
			}
			left -= len(data)
			Opens(data)
			return data
		}, GCM)
		if client.Suite != "" && client.LocalKey != server.RemoteKey {
			t.Error("the two sides have different keys")
		}
	})
}

// BenchmarkHandshake times both sides.
func BenchmarkHandshake(b *testing.B) {
	for b.Loop() {
		near, far := NewHandshake(GCM), NewHandshake(GCM)
		go func() {
			agreed, _ := near.Run(b.Context(), ours, false, far.Take)
			far.Take(agreed.LastFlight)
		}()
		if _, err := far.Run(b.Context(), theirs, true, near.Take); err != nil {
			b.Fatal(err)
		}
	}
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
