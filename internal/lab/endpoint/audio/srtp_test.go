package audio

import (
	"bytes"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"pgregory.net/rapid"
)

// TestSealerAgreesWithPion plays wrapping, reordered, repeated and forged packets of several SSRCs to both.
func TestSealerAgreesWithPion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOfN(rapid.Byte(), KeyBytes, KeyBytes).Draw(t, "key")
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		pion := func() *srtp.Context {
			context, err := srtp.CreateContext(key[:masterBytes], key[masterBytes:], srtp.ProtectionProfileAes128CmHmacSha1_80,
				srtp.SRTPReplayProtection(replayWindow))
			must(err)
			return context
		}
		ours := func() *sealer {
			s, err := newSealer(key)
			must(err)
			return s
		}
		sender, receiver, pionSender, pionReceiver := ours(), ours(), pion(), pion()
		scratch := make([]byte, maxPacketBytes)
		sequences := rapid.SliceOfN(rapid.SampledFrom([]uint16{0, 100, 32700, 65300, 65535}), 3, 3).Draw(t, "first sequences")
		var sent [][]byte
		for range 60 {
			ssrc := rapid.IntRange(0, 2).Draw(t, "ssrc")
			sequences[ssrc] += rapid.SampledFrom([]uint16{1, 1, 2, 62, 63, 64, 65, 127, 128, 129, 20000}).Draw(t, "step")
			plain, err := (&rtp.Packet{
				Header:  rtp.Header{Version: 2, SequenceNumber: sequences[ssrc], SSRC: uint32(ssrc)},
				Payload: bytes.Repeat([]byte{byte(len(sent))}, rapid.SampledFrom([]int{0, 4, 17, samples, 400}).Draw(t, "size")),
			}).Marshal()
			must(err)
			sealed, err := pionSender.EncryptRTP(nil, plain, nil)
			must(err)
			if got := sender.seal(scratch, plain); !bytes.Equal(got, sealed) {
				t.Fatalf("sealed %x, and pion %x", got, sealed)
			}
			sent = append(sent, sealed)

			arrival := bytes.Clone(sent[len(sent)-1-rapid.IntRange(0, min(8, len(sent)-1)).Draw(t, "behind")])
			if rapid.IntRange(0, 5).Draw(t, "forged") == 5 {
				arrival[rapid.IntRange(1, len(arrival)-1).Draw(t, "at")] ^= 1
			}
			want, err := pionReceiver.DecryptRTP(nil, arrival, nil)
			got, ok := receiver.open(scratch, arrival, headerBytes)
			if ok != (err == nil) || ok && !bytes.Equal(got, want[headerBytes:]) {
				t.Fatalf("opened %x (%v), and pion %x (%v)", got, ok, want, err)
			}
		}
	})
}
