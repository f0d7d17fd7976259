// Package shakentest makes certificates for signing calls.
package shakentest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

// Life is how long a provider's certificate is valid.
const Life = 30 * time.Hour

// Provider has a key, and a certificate from an authority of its own.
type Provider struct {
	config.Shaken
	// Chain is what its CertificateURL is to serve.
	Chain []byte
}

type issued struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
	pem []byte
}

// New writes a provider's files.
func New(t testing.TB, url string) Provider {
	authority := func(name string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	}
	root := issue(t, authority("root"), nil)
	between := issue(t, authority("intermediate"), root)
	leaf := issue(t, &x509.Certificate{Subject: pkix.Name{CommonName: "SHAKEN 1234"}, ExtraExtensions: []pkix.Extension{
		{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 26}, Value: []byte("\x30\x08\xa0\x06\x16\x041234")},
	}}, between)
	key, err := x509.MarshalECPrivateKey(leaf.key)
	nettest.Must(t, err)
	dir := t.TempDir()
	files := config.Shaken{KeyFile: filepath.Join(dir, "key.pem"), CAFile: filepath.Join(dir, "roots.pem"), CertificateURL: url}
	nettest.Must(t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: key}), 0o600))
	nettest.Must(t, os.WriteFile(files.CAFile, root.pem, 0o600))
	return Provider{files, slices.Concat(leaf.pem, between.pem)}
}

func issue(t testing.TB, template *x509.Certificate, by *issued) *issued {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	nettest.Must(t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(Life)
	own := &issued{Certificate: template, key: key}
	if by == nil {
		by = own
	}
	der, err := x509.CreateCertificate(rand.Reader, template, by.Certificate, key.Public(), by.key)
	nettest.Must(t, err)
	own.pem = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	return own
}
