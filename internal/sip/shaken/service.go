package shaken

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/config"
)

var (
	signings = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_shaken_signings_total", Help: "Outgoing calls that were to be signed, by outcome: signed or failed.",
	}, []string{"outcome"})
	verifications = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_shaken_verifications_total", Help: "Signatures of incoming calls that were checked, by the outcome in their records.",
	}, []string{"outcome"})
)

// Service signs and verifies for one server. It may be used from any goroutine.
type Service struct {
	key          *ecdsa.PrivateKey // Nil if it cannot sign.
	url          string
	certificates *certificates // Nil if it cannot verify.
}

// Open reads the files that the settings name.
func Open(settings config.Shaken) (s *Service, err error) {
	s = &Service{url: settings.CertificateURL}
	if settings.KeyFile != "" {
		if s.key, err = readKey(settings.KeyFile); err != nil {
			return nil, fmt.Errorf("shaken.key_file: %w", err)
		}
	}
	if settings.CAFile != "" {
		text, err := readPEM(settings.CAFile)
		if err != nil {
			return nil, fmt.Errorf("shaken.ca_file: %w", err)
		}
		roots := x509.NewCertPool()
		if !roots.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("shaken.ca_file: %s holds no certificate in PEM form", settings.CAFile)
		}
		s.certificates = newCertificates(roots, newFetcher(settings.FetchFrom).fetch)
	}
	return s, nil
}

func readPEM(file string) ([]byte, error) {
	text, err := os.ReadFile(file)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

// readKey passes over other blocks, such as the parameters that openssl writes first.
func readKey(file string) (*ecdsa.PrivateKey, error) {
	text, err := readPEM(file)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if key, err := jwt.ParseECPrivateKeyFromPEM(pem.EncodeToMemory(block)); err == nil && key.Curve == elliptic.P256() {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no unencrypted P-256 (prime256v1) private key in PEM form", file)
}
