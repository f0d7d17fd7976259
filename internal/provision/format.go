// Package provision keeps the directory in the store and in every node's memory.
//
// The directory's chunks are immutable, and one manifest lists those of the current version. A change writes
// its new chunks and then switches the manifest, on condition that nobody else has. So a change is never half
// visible, and none is lost to another. Chunks are sealed, since they hold digest hashes and trunks' passwords.
package provision

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"strings"

	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/provision/directory/table"
	"stayline/internal/store"
)

const (
	manifestKey = "provision/manifest"
	chunkPrefix = "provision/chunk/"
	// An entry under litterPrefix lists chunks to delete once a version has been reached.
	litterPrefix = "provision/litter/"
)

// Version counts the changes of the provisioning.
type Version uint64

// chunkID is random, and never reused.
type chunkID uint64

func (id chunkID) key() string { return fmt.Sprintf("%s%016x", chunkPrefix, uint64(id)) }

type manifest struct {
	Version Version   `cbor:"1,keyasint"`
	Chunks  []chunkID `cbor:"2,keyasint"`
	// Recent names the latest changes, so that a writer whose switch timed out can tell whether it applied.
	Recent []uint64 `cbor:"3,keyasint"`
	// Sealed is the name of the sealer of every chunk, if that is known to be one.
	Sealed string `cbor:"4,keyasint,omitempty"`
	rev    store.Revision
}

const recentChanges = 64

func decodeManifest(entries []store.Entry) (manifest, error) {
	if len(entries) == 0 {
		return manifest{}, nil
	}
	entry := entries[len(entries)-1]
	m, err := codec.Decode[manifest](entry.Value)
	m.rev = entry.Rev
	return m, err
}

// litter is written before a change's first chunk, and lists them all: if the change never switches, they go
// when another reaches its version. The switch rewrites it to list the chunks that it replaced.
type litter struct {
	After  Version   `cbor:"1,keyasint"`
	Chunks []chunkID `cbor:"2,keyasint"`
}

type sealer struct {
	aeads []cipher.AEAD // The first seals.
	name  string        // Empty while that is the founding secret's.
}

func newSealer(secret keys.Secret) (s sealer) {
	storing := secret.Storing()
	for _, secret := range storing {
		// These fail only for a key of the wrong length, and for a cipher other than AES.
		block, _ := aes.NewCipher(secret.Derive("provisioning"))
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		s.aeads = append(s.aeads, aead)
	}
	if storing[0] != secret.Founding() {
		s.name = storing[0].Fingerprint()
	}
	return s
}

func (s sealer) seal(id chunkID, chunk *table.Chunk) []byte {
	return codec.Encode(s.aeads[0].Seal(nil, nil, chunk.Bytes(), []byte(id.key())))
}

func (s sealer) open(entry store.Entry) (*table.Chunk, error) {
	sealed, err := codec.Decode[[]byte](entry.Value)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", entry.Key, err)
	}
	for _, aead := range s.aeads {
		if data, err := aead.Open(nil, nil, sealed, []byte(entry.Key)); err == nil {
			return table.ParseChunk(data)
		}
	}
	return nil, fmt.Errorf("%s is damaged, or sealed with another cluster's secret", entry.Key)
}

// Intact returns a check of the store's entries, which fails for a chunk that does not open.
func Intact(secret keys.Secret) func(store.Entry) bool {
	s := newSealer(secret)
	return func(entry store.Entry) bool {
		if !strings.HasPrefix(entry.Key, chunkPrefix) {
			return true
		}
		_, err := s.open(entry)
		return err == nil
	}
}
