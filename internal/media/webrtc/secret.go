// Package webrtc is what a browser needs of an anchor before any audio passes: answers to its ICE checks (RFC 8445, as a
// lite agent), and a DTLS handshake that yields the SRTP keys (RFC 5764). It has no sockets.
package webrtc

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"fmt"
	"math/big"
	"strings"
	"time"
)

// Secret is a random text that a call keeps for one end. Our certificate and ICE credentials follow from it, so the call's
// owner and every holder of its anchor have the same.
type Secret string

const (
	// A username fragment is a stem, which is the same for all of a Secret's, and as much again for its generation.
	stemSize     = 8
	passwordSize = 24
)

func (s Secret) derive(purpose string) []byte {
	mac := hmac.New(sha256.New, []byte(s))
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

func (s Secret) text(purpose string, size int) string {
	return base64.StdEncoding.EncodeToString(s.derive(purpose))[:size]
}

func (s Secret) stem() string { return s.text("stem", stemSize) }

func (s Secret) password(fragment string) string { return s.text("password "+fragment, passwordSize) }

// Credentials returns our ICE username fragment and password. Another generation gives others, which restarts ICE.
func (s Secret) Credentials(generation string) (fragment, password string) {
	fragment = s.stem() + s.text("generation "+generation, stemSize)
	return fragment, s.password(fragment)
}

// scalar is a private key on P-256.
func (s Secret) scalar(purpose string) []byte {
	scalar := s.derive(purpose)
	scalar[0] = scalar[0]&0x3f | 0x40 // Above zero, and below the curve's order.
	return scalar
}

// certificate is the same each time, since it is signed without randomness (RFC 6979). Nothing in it can fail.
func (s Secret) certificate() tls.Certificate {
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), s.scalar("key"))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "WebRTC"},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	// Firefox refuses a certificate whose issuer and serial number are those of another that it holds.
	template.SerialNumber.SetBytes(s.derive("serial")[:16])
	der, _ := x509.CreateCertificate(nil, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// Fingerprint returns that of our certificate.
func (s Secret) Fingerprint() Fingerprint {
	return fingerprintOf(s.certificate().Certificate[0], "sha-256")
}

// Fingerprint names a certificate as SDP does (RFC 8122 §5), such as "sha-256 4A:AD:...".
type Fingerprint string

var hashes = map[string]crypto.Hash{"sha-256": crypto.SHA256, "sha-384": crypto.SHA384, "sha-512": crypto.SHA512}

// ParseFingerprint returns "" unless the text has one of SHA-2's digests.
func ParseFingerprint(text string) Fingerprint {
	name, digest, _ := strings.Cut(text, " ")
	name, digest = strings.ToLower(name), strings.ToUpper(strings.TrimSpace(digest))
	if hash, known := hashes[name]; !known || len(digest) != 3*hash.Size()-1 {
		return ""
	}
	return Fingerprint(name + " " + digest)
}

// Names reports whether it is the certificate's.
func (f Fingerprint) Names(certificate []byte) bool {
	name, _, _ := strings.Cut(string(f), " ")
	return hashes[name] != 0 && fingerprintOf(certificate, name) == f
}

func fingerprintOf(certificate []byte, name string) Fingerprint {
	hash := hashes[name].New()
	hash.Write(certificate)
	return Fingerprint(name + " " + strings.ReplaceAll(fmt.Sprintf("% X", hash.Sum(nil)), " ", ":"))
}
