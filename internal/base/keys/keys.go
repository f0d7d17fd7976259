// Package keys derives every key of a cluster from its one secret: the certificate authority for mutual
// TLS between nodes, and the keys of packets, nonces and call ids.
package keys

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/durable"
)

// Secret is shared by all nodes of one cluster. It prints as a placeholder.
type Secret struct {
	key key // In use.
	// other is accepted too, during a change. It is the old one once switched is set, and the new one before.
	other    key
	switched bool
	founding key // Zero until the first change.
	// former has every key that was once in use, one after another. It is empty if only an earlier build has changed the secret.
	former string
}

type key [32]byte

// NewSecret makes the secret of a new cluster.
func NewSecret() Secret {
	var s Secret
	_, _ = rand.Read(s.key[:]) // Documented never to fail.
	return s
}

// Parse reads what Reveal returned.
func Parse(text string) (Secret, error) {
	var s Secret
	for i, line := range strings.Split(strings.TrimSpace(text), "\n") {
		label, digits, labelled := strings.Cut(strings.TrimSpace(line), " ")
		if !labelled {
			label, digits = "", label
		}
		into := map[string]*key{"": &s.key, "next": &s.other, "previous": &s.other, "founding": &s.founding, "former": new(key)}[label]
		raw, err := hex.DecodeString(digits)
		if err != nil || len(raw) != len(s.key) || into == nil || labelled == (i == 0) {
			return s, fmt.Errorf("a cluster secret is %d hexadecimal digits", 2*len(s.key))
		}
		*into, s.switched = key(raw), s.switched || label == "previous"
		if label == "former" {
			s.former += string(raw)
		}
	}
	return s, nil
}

// Load reads a file that Save wrote.
func Load(path string) (Secret, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Secret{}, err
	}
	s, err := Parse(string(text))
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Save writes the secret to a file that only its owner can read.
func (s Secret) Save(path string) error {
	return durable.WriteFile(path, []byte(s.Reveal()+"\n"), 0o600)
}

// Reveal returns the secret as text: the one in use, and then a labelled line for each other.
func (s Secret) Reveal() string {
	text := hex.EncodeToString(s.key[:])
	if s.other != (key{}) {
		text += fmt.Sprintf("\n%s %x", map[bool]string{false: "next", true: "previous"}[s.switched], s.other)
	}
	if s.founding != (key{}) {
		text += fmt.Sprintf("\nfounding %x", s.founding)
	}
	for former := range slices.Chunk([]byte(s.former), len(s.key)) {
		text += fmt.Sprintf("\nformer %x", former)
	}
	return text
}

func (Secret) String() string { return "(cluster secret)" }

// Derive returns the 32-byte key for one purpose.
func (s Secret) Derive(purpose string) []byte {
	mac := hmac.New(sha256.New, s.key[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// Certificates are valid at any date: the secret is what is trusted, and a wrong clock must not split a cluster.
func template(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
}

func (s Secret) authorityKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.Derive("authority"))
}

// Authorities returns the root certificate of each accepted secret, the same on every node.
func (s Secret) Authorities() (roots []*x509.Certificate, err error) {
	for _, secret := range s.Accepted() {
		root, err := secret.authority()
		if err != nil {
			return nil, err
		}
		roots = append(roots, root)
	}
	return roots, nil
}

func (s Secret) authority() (*x509.Certificate, error) {
	root := template("Stayline cluster")
	root.IsCA, root.BasicConstraintsValid, root.KeyUsage = true, true, x509.KeyUsageCertSign
	key := s.authorityKey()
	der, err := x509.CreateCertificate(rand.Reader, root, root, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// TLS returns a configuration for both sides of mutual TLS, with a fresh certificate for the node at ip.
func (s Secret) TLS(name string, ip netip.Addr) (*tls.Config, error) {
	roots, err := s.Authorities()
	if err != nil {
		return nil, err
	}
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	leaf := template(name)
	leaf.IPAddresses, leaf.KeyUsage = []net.IP{ip.AsSlice()}, x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	der, err := x509.CreateCertificate(rand.Reader, leaf, roots[0], public, s.authorityKey())
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	for _, root := range roots {
		pool.AddCert(root)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
	}, nil
}
