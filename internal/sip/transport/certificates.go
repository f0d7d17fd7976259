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

	"stayline/internal/base/config"
	"stayline/internal/base/priority"
	"stayline/internal/sip/tlsrecord"
)

// reloadEvery is how often, at most, a handshake reads the certificate's files again.
const reloadEvery = time.Second

type certificates struct {
	files  config.SIP
	log    *slog.Logger
	server *tls.Config    // Nil without a certificate.
	roots  *x509.CertPool // Nil for the system's.
	// cores has a place for each handshake that may compute at once. Phones that may be in a call have their own.
	cores, coresForCalls chan struct{}

	mu      sync.Mutex
	current *tls.Certificate
	read    time.Time
	problem string
}

func loadCertificates(files config.SIP, log *slog.Logger) (*certificates, error) {
	c := &certificates{
		files: files, log: log,
		cores: make(chan struct{}, max(1, priority.Cores/2)), coresForCalls: make(chan struct{}, max(1, priority.Cores/4)),
	}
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

// accept does a server's handshake. Thousands come together when phones boot, and Go would run them all
// ahead of calls and audio that became ready later. So they take turns on a few cores.
func (c *certificates) accept(conn net.Conn, expected bool) (*tlsrecord.Conn, error) {
	turn := &turnTaker{Conn: conn, cores: c.cores}
	if expected {
		turn.cores = c.coresForCalls
	}
	secure, err := tlsrecord.Server(turn, c.server)
	if turn.cores != nil {
		turn.finish()
	}
	return secure, err
}

// turnTaker has a place from reading the client's hello until writing the answer, which is the costly step. So
// a slow peer holds up nobody, and a handshake that has begun does not queue again behind all the others.
type turnTaker struct {
	net.Conn
	cores  chan struct{} // Nil after the first write.
	placed bool
}

func (t *turnTaker) Read(p []byte) (int, error) {
	if t.cores == nil {
		return t.Conn.Read(p)
	}
	t.leave()
	n, err := t.Conn.Read(p)
	if t.placed = err == nil; t.placed {
		t.cores <- struct{}{}
	}
	return n, err
}

func (t *turnTaker) Write(p []byte) (int, error) {
	if t.cores != nil {
		t.finish()
	}
	return t.Conn.Write(p)
}

func (t *turnTaker) leave() {
	if t.placed {
		<-t.cores
		t.placed = false
	}
}

func (t *turnTaker) finish() {
	t.leave()
	t.cores = nil
}
