// Package secure is SRTP at one anchor (RFC 3711, with SDES keys). The choice of each packet's index is made
// here, because it has to survive a change of holder. SRTCP is pion's.
package secure

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pion/srtp/v3"
)

var suites = map[string]srtp.ProtectionProfile{
	"AES_CM_128_HMAC_SHA1_80": srtp.ProtectionProfileAes128CmHmacSha1_80,
	"AES_CM_128_HMAC_SHA1_32": srtp.ProtectionProfileAes128CmHmacSha1_32,
	"AES_256_CM_HMAC_SHA1_80": srtp.ProtectionProfileAes256CmHmacSha1_80,
	"AES_256_CM_HMAC_SHA1_32": srtp.ProtectionProfileAes256CmHmacSha1_32,
	"AEAD_AES_128_GCM":        srtp.ProtectionProfileAeadAes128Gcm,
	"AEAD_AES_256_GCM":        srtp.ProtectionProfileAeadAes256Gcm,
}

// Key is a master key and salt for one suite. The zero Key is no key.
type Key struct {
	profile   srtp.ProtectionProfile
	key, salt string
}

// ParseKey reads SDES's base64 (RFC 4568 §6.1). Empty text gives the zero Key.
func ParseKey(suite, text string) (Key, error) {
	profile, known := suites[suite]
	if !known {
		return Key{}, fmt.Errorf("unknown SRTP suite %q", suite)
	}
	if text == "" {
		return Key{}, nil
	}
	raw, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		if raw, err = base64.RawStdEncoding.DecodeString(text); err != nil { // Some phones leave out the padding.
			return Key{}, errors.New("the SRTP key is not base64")
		}
	}
	keySize, _ := profile.KeyLen() // These fail only for an unknown profile.
	saltSize, _ := profile.SaltLen()
	if len(raw) != keySize+saltSize {
		return Key{}, fmt.Errorf("the SRTP key has %d bytes, but %s takes %d", len(raw), suite, keySize+saltSize)
	}
	return Key{profile, string(raw[:keySize]), string(raw[keySize:])}, nil
}

// digest tells keys apart without giving one away.
func (k Key) digest() uint32 {
	sum := sha256.Sum256([]byte(k.key + k.salt))
	return binary.BigEndian.Uint32(sum[:]) | 1
}

// session derives its keys at first use, so that reopening an anchor does not wait for that.
type session struct {
	transform transform
	key       Key
	control   *srtp.Context // For RTCP.
	streams   int           // The SSRCs that control remembers.
}

// maxStreams bounds those, since a context never forgets one. It guards no index, so it can be made afresh.
const maxStreams = 64

// readyForRTP reports whether there is a key.
func (s *session) readyForRTP() bool {
	if s.transform.block == nil && s.key != (Key{}) {
		s.transform.derive(s.key)
	}
	return s.transform.block != nil
}

// readyForRTCP reports whether there is a key.
func (s *session) readyForRTCP() bool {
	if s.control == nil && s.key != (Key{}) || s.streams > maxStreams {
		// ParseKey has checked all that could fail, and a failure leaves no context.
		s.control, _ = srtp.CreateContext([]byte(s.key.key), []byte(s.key.salt), s.key.profile)
		s.streams = 0
	}
	return s.control != nil
}

func (s *session) noteSSRC(ssrc uint32) {
	if _, known := s.control.Index(ssrc); !known {
		s.streams++
	}
}
