package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"errors"
	"slices"
)

// A secret is changed in three steps, each of which every node takes before any takes the next: it accepts the new
// one, it uses the new one, and it retires the old one. So any two nodes always understand each other.

// Accepted returns the secret in use and, during a change, the other one. Each stands alone.
func (s Secret) Accepted() []Secret {
	if s.other == (key{}) {
		return []Secret{{key: s.key}}
	}
	return []Secret{{key: s.key}, {key: s.other}}
}

// Founding returns the cluster's first secret. The ids of calls go on following from it. It lets nobody
// talk to a node once it is retired.
func (s Secret) Founding() Secret {
	if s.founding == (key{}) {
		return Secret{key: s.key}
	}
	return Secret{key: s.founding}
}

// Storing returns the secret under which to seal what is stored, and then every other that may have sealed some of it.
func (s Secret) Storing() []Secret {
	if s.former == "" {
		return append([]Secret{s.Founding()}, s.Accepted()...)
	}
	all := s.Accepted()
	for former := range slices.Chunk([]byte(s.former), len(s.key)) {
		all = append(all, Secret{key: key(former)})
	}
	return append(all, s.Founding())
}

// ClusterID tells clusters apart. It outlasts changes of the secret, and gives nothing away.
func (s Secret) ClusterID() string { return hex.EncodeToString(s.Founding().Derive("cluster id")[:8]) }

// Fingerprint names the secret in use without giving it away.
func (s Secret) Fingerprint() string { return hex.EncodeToString(s.Derive("fingerprint")[:6]) }

// Accept is the first step. It replaces a new secret that is not in use yet.
func (s Secret) Accept(next Secret) (Secret, error) {
	switch {
	case s.switched:
		return s, errors.New("another change of the secret is under way; finish it first")
	case next.key != s.other && slices.Contains(s.Storing(), Secret{key: next.key}):
		return s, errors.New("that secret has been used here already; `stayline secret new` makes one")
	}
	s.other = next.key
	return s, nil
}

// Use is the second step.
func (s Secret) Use() (Secret, error) {
	if s.other == (key{}) {
		return s, errors.New("no new secret is accepted; run `stayline secret accept` first")
	}
	if !s.switched {
		s.former += string(s.key[:])
		s.key, s.other, s.founding, s.switched = s.other, s.key, s.Founding().key, true
	}
	return s, nil
}

// Retire is the last step.
func (s Secret) Retire() (Secret, error) {
	if s.other != (key{}) && !s.switched {
		return s, errors.New("the new secret is not in use yet; run `stayline secret use` first")
	}
	s.other, s.switched = key{}, false
	return s, nil
}

// Cipher returns AES-GCM for what nodes send each other. It seals with the secret in use, and opens with either.
func (s Secret) Cipher(purpose string) cipher.AEAD {
	var ciphers []cipher.AEAD
	for _, secret := range s.Accepted() {
		block, _ := aes.NewCipher(secret.Derive(purpose)) // These fail only for a key of the wrong length.
		aead, _ := cipher.NewGCM(block)
		ciphers = append(ciphers, aead)
	}
	if len(ciphers) == 1 {
		return ciphers[0]
	}
	return either{ciphers[0], ciphers[1]}
}

type either struct {
	cipher.AEAD
	other cipher.AEAD
}

func (e either) Open(dst, nonce, sealed, data []byte) ([]byte, error) {
	kept := slices.Clone(sealed) // A failure in place wipes it.
	if opened, err := e.AEAD.Open(dst, nonce, sealed, data); err == nil {
		return opened, nil
	}
	return e.other.Open(dst, nonce, kept, data)
}
