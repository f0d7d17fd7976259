package callstore

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/sip/sdp"
)

// sealedMark begins a sealed value. Any other begins with its codec's version.
const sealedMark = 0xff

// sealer keeps SRTP keys off the members' disks. Other values stay plain, since the log compresses those.
// Its nonces are long enough to be drawn at random for every save in a cluster's life.
type sealer struct{ aead cipher.AEAD }

func newSealer(secret keys.Secret) sealer {
	aead, _ := chacha20poly1305.NewX(secret.Founding().Derive("stored calls")) // It fails only for a key of another length.
	return sealer{aead}
}

func (s sealer) seal(id ident.CallID, value []byte) []byte {
	if !sdp.NamesSuite(value) {
		return value
	}
	sealed := make([]byte, 1+s.aead.NonceSize(), 1+s.aead.NonceSize()+len(value)+s.aead.Overhead())
	sealed[0] = sealedMark
	_, _ = rand.Read(sealed[1:]) // Documented never to fail.
	return s.aead.Seal(sealed, sealed[1:], value, []byte(id))
}

func (s sealer) open(id ident.CallID, stored []byte) ([]byte, error) {
	head := 1 + s.aead.NonceSize()
	switch {
	case len(stored) == 0 || stored[0] != sealedMark:
		return stored, nil
	case len(stored) < head:
		return nil, errors.New("a sealed value is cut short")
	}
	return s.aead.Open(nil, stored[1:head], stored[head:], []byte(id))
}
