package secure

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"stayline/internal/media/engine"
	"stayline/internal/media/packet"
)

// The labels of RFC 3711 §4.3.1.
const (
	encryptionLabel = iota
	authenticationLabel
	saltLabel
)

// transform protects RTP under one key: by AES-CM and HMAC-SHA1 (RFC 3711 §4), or by AES-GCM (RFC 7714).
// An end's keys are cold at each of its packets. Pion keeps them behind a dozen pointers, and this behind one.
type transform struct {
	block   cipher.Block // Nil until derive.
	gcm     cipher.AEAD  // Nil for AES-CM.
	tagSize int
	salt    [14]byte
	authKey [sha1.Size]byte
	nonce   [aes.BlockSize]byte // Of the packet in hand. A local one would escape to the heap.
}

// derive makes the session keys. ParseKey has checked all that could fail.
func (t *transform) derive(key Key) {
	master, _ := aes.NewCipher([]byte(key.key))
	sessionKey := func(label byte, size int) []byte {
		iv, out := make([]byte, aes.BlockSize), make([]byte, size)
		copy(iv, key.salt)
		iv[7] ^= label
		cipher.NewCTR(master, iv).XORKeyStream(out, out)
		return out
	}
	t.block, _ = aes.NewCipher(sessionKey(encryptionLabel, len(key.key)))
	copy(t.salt[:], sessionKey(saltLabel, len(key.salt)))
	copy(t.authKey[:], sessionKey(authenticationLabel, len(t.authKey)))
	if t.tagSize, _ = key.profile.AuthTagRTPLen(); t.tagSize == 0 {
		t.gcm, _ = cipher.NewGCM(t.block)
		t.tagSize = t.gcm.Overhead()
	}
}

// seal encrypts into buffer, which must not overlap p. It returns nil if the header does not fit the packet.
func (t *transform) seal(buffer []byte, p packet.RTP, index uint64) []byte {
	header, payload, ok := p.Split()
	if !ok {
		return nil
	}
	buffer = append(buffer[:0], header...)
	nonce := t.nonceOf(p.SSRC(), index)
	if t.gcm != nil {
		return t.gcm.Seal(buffer, nonce, payload, header)
	}
	sealed := t.appendXOR(buffer, nonce, payload)
	tag := t.tag(sealed, index)
	return append(sealed, tag[:t.tagSize]...)
}

// open undoes seal. It returns nil unless the packet was sealed with this key and index.
func (t *transform) open(buffer []byte, p packet.RTP, index uint64) packet.RTP {
	header, rest, ok := p.Split()
	if !ok || len(rest) < t.tagSize {
		return nil
	}
	buffer = append(buffer[:0], header...)
	nonce := t.nonceOf(p.SSRC(), index)
	if t.gcm != nil {
		plain, _ := t.gcm.Open(buffer, nonce, rest, header) // Nil if it fails.
		return plain
	}
	end := len(p) - t.tagSize
	if tag := t.tag(p[:end], index); subtle.ConstantTimeCompare(tag[:t.tagSize], p[end:]) == 0 {
		return nil
	}
	return t.appendXOR(buffer, nonce, p[len(header):end])
}

// nonceOf lays the SSRC and the 48-bit index over the end of the salt (RFC 3711 §4.1.1, RFC 7714 §8.1).
func (t *transform) nonceOf(ssrc uint32, index uint64) []byte {
	size := len(t.salt)
	if t.gcm != nil {
		size = t.gcm.NonceSize()
	}
	t.nonce = [aes.BlockSize]byte{}
	binary.BigEndian.PutUint32(t.nonce[size-10:], ssrc)
	binary.BigEndian.PutUint64(t.nonce[size-6:], index<<16)
	subtle.XORBytes(t.nonce[:], t.nonce[:size], t.salt[:])
	return t.nonce[:size]
}

// appendXOR is counter mode. Each cipher.NewCTR would copy the key to the heap.
func (t *transform) appendXOR(out, nonce, text []byte) []byte {
	out = slices.Grow(out, len(text)+aes.BlockSize)
	stream := out[len(out):cap(out)]
	for at := 0; at < len(text); at += aes.BlockSize {
		block := stream[at : at+aes.BlockSize]
		binary.BigEndian.PutUint16(block[copy(block, nonce):], uint16(at/aes.BlockSize))
		t.block.Encrypt(block, block)
	}
	return out[:len(out)+subtle.XORBytes(stream, stream, text)]
}

// tag is the HMAC (RFC 2104) of a packet and its rollover counter (RFC 3711 §4.2). Crypto/hmac would keep four
// more pieces of memory for each key.
func (t *transform) tag(p []byte, index uint64) [sha1.Size]byte {
	const innerPad, outerPad = 0x36, 0x5c
	var text [sha1.BlockSize + engine.MaxPayload]byte
	padded := func(pad uint64) []byte {
		clear(text[copy(text[:], t.authKey[:]):sha1.BlockSize])
		for word := text[:sha1.BlockSize]; len(word) > 0; word = word[8:] {
			binary.NativeEndian.PutUint64(word, binary.NativeEndian.Uint64(word)^pad*0x0101010101010101)
		}
		return text[:sha1.BlockSize]
	}
	inner := sha1.Sum(binary.BigEndian.AppendUint32(append(padded(innerPad), p...), uint32(index>>16)))
	return sha1.Sum(append(padded(outerPad), inner[:]...))
}
