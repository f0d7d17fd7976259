package audio

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	masterBytes, saltBytes, tagBytes = 16, 14, 10
	replayWindow                     = 128
	// maxSources is more SSRCs than the takeovers and holds of any call bring. Past it the least recent is forgotten.
	maxSources = 1024
)

// sealer is one direction of SRTP with AES_CM_128_HMAC_SHA1_80 (RFC 3711). A library's state for it is a dozen objects,
// none of which is in the cache when a stream's next packet comes.
type sealer struct {
	block   cipher.Block
	salt    [aes.BlockSize]byte
	authKey [sha1.Size]byte
	current source
	earlier []source // The most recent last.
}

// source is how far one SSRC has come. Bit n of seen stands for the index highest-n.
type source struct {
	ssrc    uint32
	highest uint64
	seen    [replayWindow / 64]uint64
}

// newSealer derives the session keys (§4.3). No key gives no sealer.
func newSealer(key []byte) (*sealer, error) {
	const encryptionLabel, authLabel, saltLabel = 0, 1, 2
	if key == nil {
		return nil, nil
	}
	if len(key) != KeyBytes {
		return nil, fmt.Errorf("the SRTP key has %d bytes, not %d", len(key), KeyBytes)
	}
	master, err := aes.NewCipher(key[:masterBytes])
	if err != nil {
		return nil, err
	}
	derive := func(label byte, out []byte) []byte {
		var counter [aes.BlockSize]byte
		copy(counter[:], key[masterBytes:])
		counter[7] ^= label
		cipher.NewCTR(master, counter[:]).XORKeyStream(out, out)
		return out
	}
	s := &sealer{}
	derive(authLabel, s.authKey[:])
	derive(saltLabel, s.salt[:saltBytes])
	s.block, err = aes.NewCipher(derive(encryptionLabel, make([]byte, masterBytes)))
	return s, err
}

// seal returns the protected form of a packet with a plain header, in scratch.
func (s *sealer) seal(scratch, packet []byte) []byte {
	from := s.sourceOf(packet)
	index := from.index(packet)
	s.advance(from, index)
	copy(scratch, packet[:headerBytes])
	s.crypt(scratch[headerBytes:], packet[headerBytes:], from.ssrc, index)
	tag := s.tag(scratch[:len(packet)], index)
	return append(scratch[:len(packet)], tag[:tagBytes]...)
}

// open returns the payload, in scratch, of a packet that is authentic and no replay (§3.3).
func (s *sealer) open(scratch, packet []byte, headerLength int) (payload []byte, ok bool) {
	end := len(packet) - tagBytes
	if end < headerLength {
		return nil, false
	}
	from := s.sourceOf(packet)
	index := from.index(packet)
	if tag := s.tag(packet[:end], index); from.replays(index) || !slices.Equal(tag[:tagBytes], packet[end:]) {
		return nil, false
	}
	s.advance(from, index)
	s.crypt(scratch, packet[headerLength:end], from.ssrc, index)
	return scratch[:end-headerLength], true
}

// sourceOf returns a copy, so that a forged packet changes nothing.
func (s *sealer) sourceOf(packet []byte) source {
	ssrc := binary.BigEndian.Uint32(packet[8:])
	if s.current.ssrc == ssrc {
		return s.current
	}
	if i := slices.IndexFunc(s.earlier, func(other source) bool { return other.ssrc == ssrc }); i >= 0 {
		return s.earlier[i]
	}
	return source{ssrc: ssrc}
}

// advance notes an index as used.
func (s *sealer) advance(from source, index uint64) {
	if from.ssrc != s.current.ssrc && s.current.started() {
		s.earlier = append(slices.DeleteFunc(s.earlier, func(other source) bool { return other.ssrc == from.ssrc }), s.current)
		s.earlier = s.earlier[max(0, len(s.earlier)-maxSources):]
	}
	if index > from.highest {
		ahead, low, high := index-from.highest, from.seen[0], from.seen[1]
		if ahead >= 64 {
			ahead, low, high = ahead-64, 0, low
		}
		from.highest, from.seen = index, [2]uint64{low << ahead, high<<ahead | low>>(64-ahead)}
	}
	if behind := from.highest - index; behind < replayWindow {
		from.seen[behind/64] |= 1 << (behind % 64)
	}
	s.current = from
}

func (f *source) started() bool { return f.seen[0] != 0 }

// index is the one nearest to the highest that ends in the packet's sequence number (§3.3.1). The rollover counter
// of a new SSRC is 0, and never falls below that.
func (f *source) index(packet []byte) uint64 {
	sequence := binary.BigEndian.Uint16(packet[2:])
	if index := int64(f.highest) + int64(int16(sequence-uint16(f.highest))); index >= 0 {
		return uint64(index)
	}
	return uint64(sequence)
}

func (f *source) replays(index uint64) bool {
	behind := f.highest - index
	return index <= f.highest && (behind >= replayWindow || f.seen[behind/64]&(1<<(behind%64)) != 0)
}

// crypt is AES in counter mode (§4.1.1). out has room for whole blocks, and does not overlap in.
func (s *sealer) crypt(out, in []byte, ssrc uint32, index uint64) {
	high, low := binary.BigEndian.Uint64(s.salt[:])^uint64(ssrc), binary.BigEndian.Uint64(s.salt[8:])^index<<16
	for i := 0; i < len(in); i += aes.BlockSize {
		binary.BigEndian.PutUint64(out[i:], high)
		binary.BigEndian.PutUint64(out[i+8:], low+uint64(i/aes.BlockSize))
	}
	for i := 0; i < len(in); i += aes.BlockSize {
		s.block.Encrypt(out[i:], out[i:])
	}
	subtle.XORBytes(out, out[:len(in)], in)
}

// tag is the HMAC (RFC 2104) of a packet and its rollover counter (§4.2).
func (s *sealer) tag(packet []byte, index uint64) [sha1.Size]byte {
	const innerPad, outerPad = 0x3636363636363636, 0x5c5c5c5c5c5c5c5c
	var room [sha1.BlockSize + sealedBytes]byte
	padded := func(pad uint64) []byte {
		clear(room[copy(room[:], s.authKey[:]):sha1.BlockSize])
		for i := 0; i < sha1.BlockSize; i += 8 {
			binary.NativeEndian.PutUint64(room[i:], binary.NativeEndian.Uint64(room[i:])^pad)
		}
		return room[:sha1.BlockSize]
	}
	inner := sha1.Sum(binary.BigEndian.AppendUint32(append(padded(innerPad), packet...), uint32(index>>16)))
	return sha1.Sum(append(padded(outerPad), inner[:]...))
}
