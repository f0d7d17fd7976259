package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"stayline/internal/config"
)

// reloadEvery is how often, at most, a handshake reads the certificate's files again.
const reloadEvery = time.Second

type certificates struct {
	files  config.SIP
	log    *slog.Logger
	server *tls.Config    // Nil without a certificate.
	roots  *x509.CertPool // Nil for the system's.

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
	problem string
}

func loadCertificates(files config.SIP, log *slog.Logger) (*certificates, error) {
	c := &certificates{files: files, log: log}
	if files.TLSCA != "" {
		pem, err := os.ReadFile(files.TLSCA)
		if err != nil {
			return nil, fmt.Errorf("sip.tls_ca: %w", err)
		}
		if c.roots = x509.NewCertPool(); !c.roots.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("sip.tls_ca: %s holds no certificate in PEM form", files.TLSCA)
		}
	}
	if files.TLSCert == "" {
		return c, nil
	}
	if err := c.load(); err != nil {
		return nil, err
	}
	c.server = &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.latest(), nil },
	}
	return c, nil
}

func (c *certificates) load() error {
	c.read = time.Now()
	pair, err := tls.LoadX509KeyPair(c.files.TLSCert, c.files.TLSKey)
	if err != nil {
		return fmt.Errorf("sip.tls_cert %s and sip.tls_key %s: %w", c.files.TLSCert, c.files.TLSKey, err)
	}
	c.current, c.problem = &pair, ""
	return nil
}

// latest keeps the last good pair while the files are missing, half written or do not match.
func (c *certificates) latest() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) >= reloadEvery {
		if err := c.load(); err != nil && err.Error() != c.problem {
			c.problem = err.Error()
			c.log.Error("keeping the previous SIP certificate", "error", err)
		}
	}
	return c.current
}

// client verifies a carrier by its provisioned name, not by the one that SRV gave (RFC 5922 §7.3).
func (c *certificates) client(name string) *tls.Config {
	if host, _, err := net.SplitHostPort(name); err == nil {
		name = host
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, ServerName: name, RootCAs: c.roots}
	if c.server != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.latest(), nil }
	}
	return config
}
