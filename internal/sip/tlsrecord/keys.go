package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

const nonceSize = 12

type suite struct {
	aead    func(key []byte) (cipher.AEAD, error) // Nil for CBC.
	hash    func() hash.Hash
	keySize int
	// saltSize is how much of the nonce comes from the handshake. Each record carries the rest (RFC 5288 §3).
	saltSize int
}

var suites = map[uint16]suite{
	tls.TLS_AES_128_GCM_SHA256:                        {newGCM, sha256.New, 16, nonceSize},
	tls.TLS_AES_256_GCM_SHA384:                        {newGCM, sha512.New384, 32, nonceSize},
	tls.TLS_CHACHA20_POLY1305_SHA256:                  {chacha20poly1305.New, sha256.New, 32, nonceSize},
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256:       {newGCM, sha256.New, 16, 4},
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256:         {newGCM, sha256.New, 16, 4},
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384:       {newGCM, sha512.New384, 32, 4},
	tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384:         {newGCM, sha512.New384, 32, 4},
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256: {chacha20poly1305.New, sha256.New, 32, nonceSize},
	tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256:   {chacha20poly1305.New, sha256.New, 32, nonceSize},
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA:          {nil, sha256.New, 16, 0},
	tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA:            {nil, sha256.New, 16, 0},
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA:          {nil, sha256.New, 32, 0},
	tls.TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA:            {nil, sha256.New, 32, 0},
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// Keys protect one direction.
type Keys struct {
	Secret   []byte `cbor:"1,keyasint,omitempty"` // TLS 1.3 only. Key and IV follow from it.
	Key      []byte `cbor:"2,keyasint,omitempty"`
	IV       []byte `cbor:"3,keyasint,omitempty"`
	Sequence uint64 `cbor:"4,keyasint,omitempty"` // Of the next record.
	MAC      []byte `cbor:"5,keyasint,omitempty"` // CBC only.
}

// direction is Keys in use.
type direction struct {
	Keys
	suite suite
	// One of these is set.
	aead cipher.AEAD
	cbc  *chained
}

func (d *direction) install(keys Keys) (err error) {
	if d.Keys = keys; d.suite.aead == nil {
		d.cbc, err = newChained(keys)
		return err
	}
	if keys.Secret != nil {
		var failed error
		d.Key, err = d.expandLabel("key", d.suite.keySize)
		d.IV, failed = d.expandLabel("iv", nonceSize)
		err = errors.Join(err, failed)
	}
	if err == nil {
		d.aead, err = d.suite.aead(d.Key)
	}
	return err
}

// update moves to the next generation of keys (RFC 8446 §7.2).
func (d *direction) update() error {
	secret, err := d.expandLabel("traffic upd", len(d.Secret))
	if err != nil {
		return err
	}
	return d.install(Keys{Secret: secret})
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446 §7.1).
func (d *direction) expandLabel(label string, size int) ([]byte, error) {
	label = "tls13 " + label
	info := append(binary.BigEndian.AppendUint16(nil, uint16(size)), byte(len(label)))
	return hkdf.Expand(d.suite.hash, d.Secret, string(info)+label+"\x00", size)
}

// next returns the next record's number, which is never given out again.
func (d *direction) next() []byte {
	d.Sequence++
	return binary.BigEndian.AppendUint64(nil, d.Sequence-1)
}

// nonce mixes eight bytes into the end of the IV. A salt is an IV that ends in zeros.
func (d *direction) nonce(varying []byte) []byte {
	nonce := make([]byte, nonceSize)
	copy(nonce, d.IV)
	tail := nonce[nonceSize-len(varying):]
	subtle.XORBytes(tail, tail, varying)
	return nonce
}

// explicit returns how many bytes of the nonce a record carries.
func (d *direction) explicit() int { return nonceSize - d.suite.saltSize }
