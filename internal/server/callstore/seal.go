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

// sealedMark begins a sealed value, and linkMark each link of a chain. Any other value begins with its codec's version.
const sealedMark, linkMark = 0xff, 0xfe

var errCutShort = errors.New("a sealed value is cut short")

// sealer keeps SRTP keys and typed PINs off the members' disks. Other values stay plain, since the ledger can patch those.
// Its nonces are long enough to be drawn at random for every save in a cluster's life.
type sealer struct {
	aead   cipher.AEAD
	others []cipher.AEAD // They open what was saved around a change of the secret.
}

func newSealer(secret keys.Secret) sealer {
	var all []cipher.AEAD
	for _, secret := range secret.Storing() {
		aead, _ := chacha20poly1305.NewX(secret.Derive("stored calls")) // It fails only for a key of another length.
		all = append(all, aead)
	}
	return sealer{all[0], all[1:]}
}

// Seal keeps what is written of a call from whoever reads a disk.
func (s *Store) Seal(id ident.CallID, value []byte) []byte { return s.sealer.seal(id, value, true) }

// Open undoes Seal.
func (s *Store) Open(id ident.CallID, sealed []byte) ([]byte, error) {
	return s.sealer.open(id, sealed)
}

// secret reports whether a call's value or its anchors must be sealed. An anchor's Spec has the last key that was typed.
func secret(value []byte, confidential bool) bool {
	return len(value) > 0 && (confidential || sdp.NamesSuite(value))
}

func (s sealer) seal(id ident.CallID, value []byte, confidential bool) []byte {
	if !secret(value, confidential) {
		return value
	}
	sealed := make([]byte, 1+s.aead.NonceSize(), 1+s.aead.NonceSize()+len(value)+s.aead.Overhead())
	sealed[0] = sealedMark
	_, _ = rand.Read(sealed[1:]) // Documented never to fail.
	return s.aead.Seal(sealed, sealed[1:], value, []byte(id))
}

func (s sealer) open(id ident.CallID, stored []byte) ([]byte, error) {
	value, _, err := s.openAny(id, stored)
	return value, err
}

// openAny also reports whether it took another secret than the one that seals.
func (s sealer) openAny(id ident.CallID, stored []byte) (value []byte, byOther bool, err error) {
	head := 1 + s.aead.NonceSize()
	switch {
	case len(stored) == 0 || stored[0] != sealedMark:
		return stored, false, nil
	case len(stored) < head:
		return nil, false, errCutShort
	}
	value, err = s.aead.Open(nil, stored[1:head], stored[head:], []byte(id))
	byOther = err != nil
	for _, other := range s.others {
		if err != nil {
			value, err = other.Open(nil, stored[1:head], stored[head:], []byte(id))
		}
	}
	return value, byOther, err
}
