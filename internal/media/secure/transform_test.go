package secure

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"maps"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"pgregory.net/rapid"
)

// The keys are those of RFC 3711 §B.3.
func TestSessionKeys(t *testing.T) {
	master := must(hex.DecodeString("e1f97a0d3e018be0d64fa32c06de4139" + "0ec675ad498afeebb6960b3aabe6"))
	var derived transform
	derived.derive(must(ParseKey("AES_CM_128_HMAC_SHA1_80", base64.StdEncoding.EncodeToString(master))))
	if salt := hex.EncodeToString(derived.salt[:]); salt != "30cbbc08863d8c85d49db34a9ae1" {
		t.Errorf("the salt is %s", salt)
	}
	if key := hex.EncodeToString(derived.authKey[:]); key != "cebe321f6ff7716b6fd4ab49af256a156d38baa4" {
		t.Errorf("the authentication key is %s", key)
	}
}

func TestTransformAgreesWithPionAndRefusesAnyChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := keyOf(rapid.SampledFrom(slices.Sorted(maps.Keys(suites))).Draw(t, "suite"), 0)
		key.key = string(rapid.SliceOfN(rapid.Byte(), len(key.key), len(key.key)).Draw(t, "key"))
		key.salt = string(rapid.SliceOfN(rapid.Byte(), len(key.salt), len(key.salt)).Draw(t, "salt"))
		index := rapid.Uint64Range(0, 1<<48-1).Draw(t, "index")
		header := rtp.Header{
			Version: 2, SSRC: rapid.Uint32().Draw(t, "ssrc"), SequenceNumber: uint16(index),
			CSRC: rapid.SliceOfN(rapid.Uint32(), 0, 15).Draw(t, "csrcs"),
		}
		if extension := rapid.SliceOfN(rapid.Byte(), 0, 16).Draw(t, "extension"); len(extension) > 0 {
			if err := header.SetExtension(1, extension); err != nil {
				t.Fatal(err)
			}
		}
		plain := append(must(header.Marshal()), bytes.Repeat([]byte{0xd5}, rapid.IntRange(0, 1500).Draw(t, "size"))...)
		theirs, ours := phone(key), transform{}
		theirs.SetROC(header.SSRC, uint32(index>>16))
		ours.derive(key)

		sealed := ours.seal(nil, plain, index)
		if want := must(theirs.EncryptRTP(nil, plain, nil)); !bytes.Equal(sealed, want) {
			t.Fatalf("sealed as %x, want %x", sealed, want)
		}
		if opened := ours.open(nil, sealed, index); !bytes.Equal(opened, plain) {
			t.Fatalf("opened as %x", opened)
		}
		if ours.open(nil, sealed, index^rollover) != nil {
			t.Error("opened under another rollover")
		}
		if ours.open(nil, sealed[:rapid.IntRange(12, len(sealed)-1).Draw(t, "cut")], index) != nil {
			t.Error("opened when cut short")
		}
		sealed[rapid.IntRange(0, len(sealed)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if ours.open(nil, sealed, index) != nil {
			t.Error("opened with a bit changed")
		}
	})
}

func TestPacketsAllocateNothing(t *testing.T) {
	for suite := range suites {
		var s Sender
		var r Receiver
		s.SetKey(keyOf(suite, 1), names)
		r.SetKey(keyOf(suite, 1))
		p, sealed, opened := audio(7, 0), make([]byte, 100), make([]byte, 100)
		var sequence uint16
		if count := testing.AllocsPerRun(100, func() {
			sequence++
			p.SetSSRC(7)
			p.SetSequence(sequence)
			if plain, _ := r.RTP(opened, s.RTP(sealed, p, origin, 0)); plain == nil {
				t.Fatalf("%s: packet %d was refused", suite, sequence)
			}
		}); count > 0 {
			t.Errorf("%s: %v allocations for a packet", suite, count)
		}
	}
}
