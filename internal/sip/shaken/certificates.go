package shaken

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	cacheSize = 4096
	// A certificate is fetched again after refreshAfter, and serves meanwhile. While its host is down it serves until keepFor.
	refreshAfter, keepFor = time.Hour, 24 * time.Hour
	retryAfter            = 30 * time.Second
	// Past these limits a call goes on at once without its certificate.
	maxFetches, maxFetchesOfHost, maxWaiting = 64, 8, 256
)

// tnAuthList marks a certificate as one for signing calls (RFC 8226 §9).
var tnAuthList = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 26}

// signer is what is known of a URL: the key of a trusted certificate, or why there is none.
type signer struct {
	key            *ecdsa.PublicKey
	lack           Outcome
	refresh, until time.Time
}

// flight is a fetch under way. Its signer is set before done is closed.
type flight struct {
	signer
	host    string
	waiting int
	done    chan struct{}
}

type fetchFunc func(ctx context.Context, url string) ([]byte, error)

// certificates caches signers. Failures are kept apart, so that made-up URLs displace no certificate.
type certificates struct {
	roots *x509.CertPool
	fetch fetchFunc

	mu              sync.Mutex
	trusted, failed *simplelru.LRU[string, signer]
	flights         map[string]*flight
}

func newCertificates(roots *x509.CertPool, fetch fetchFunc) *certificates {
	c := &certificates{roots: roots, fetch: fetch, flights: map[string]*flight{}}
	c.trusted, _ = simplelru.NewLRU[string, signer](cacheSize, nil) // It fails only for a size below 1.
	c.failed, _ = simplelru.NewLRU[string, signer](cacheSize, nil)
	return c
}

func (c *certificates) get(ctx context.Context, address string, now time.Time) signer {
	known, awaited := c.look(ctx, address, now)
	if awaited == nil {
		return known
	}
	<-awaited.done
	return awaited.signer
}

// look returns an answer, or else the flight that will bring one.
func (c *certificates) look(ctx context.Context, address string, now time.Time) (signer, *flight) {
	c.mu.Lock()
	defer c.mu.Unlock()
	failure, _ := c.failed.Get(address)
	if known, _ := c.trusted.Get(address); now.Before(known.until) {
		if now.After(known.refresh) && now.After(failure.until) {
			c.start(ctx, address, now)
		}
		return known, nil
	}
	if now.Before(failure.until) {
		return failure, nil
	}
	f := c.start(ctx, address, now)
	if f == nil || f.waiting == maxWaiting {
		return signer{lack: NoCertificate}, nil
	}
	f.waiting++
	return signer{}, f
}

// start returns the URL's flight, or nil if it can have none.
func (c *certificates) start(ctx context.Context, address string, now time.Time) *flight {
	parsed, err := url.Parse(address)
	if f := c.flights[address]; f != nil || err != nil || len(c.flights) == maxFetches {
		return f
	}
	f, others := &flight{host: parsed.Hostname(), done: make(chan struct{})}, 0
	for _, other := range c.flights {
		if other.host == f.host {
			others++
		}
	}
	if others == maxFetchesOfHost {
		return nil
	}
	c.flights[address] = f
	go func() {
		f.lack = NoCertificate
		if text, err := c.fetch(ctx, address); err == nil {
			f.signer = c.judge(text, now)
		}
		c.finish(address, f, now)
	}()
	return f
}

func (c *certificates) finish(address string, f *flight, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.key != nil {
		c.trusted.Add(address, f.signer)
	} else {
		c.failed.Add(address, signer{lack: f.lack, until: now.Add(retryAfter)})
	}
	if f.lack == Untrusted {
		c.trusted.Remove(address)
	}
	delete(c.flights, address)
	close(f.done)
}

// judge reads a certificate, which those that lead to its root may follow.
func (c *certificates) judge(text []byte, now time.Time) signer {
	block, rest := pem.Decode(text)
	if block == nil {
		block = &pem.Block{Bytes: text} // RFC 8224 §7.2 has it in DER.
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return signer{lack: NoCertificate}
	}
	between := x509.NewCertPool()
	between.AppendCertsFromPEM(rest)
	leaf.UnhandledCriticalExtensions = slices.DeleteFunc(leaf.UnhandledCriticalExtensions, tnAuthList.Equal)
	chains, err := leaf.Verify(x509.VerifyOptions{Roots: c.roots, Intermediates: between, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	key, _ := leaf.PublicKey.(*ecdsa.PublicKey)
	if err != nil || key == nil || !slices.ContainsFunc(leaf.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(tnAuthList) }) {
		return signer{lack: Untrusted}
	}
	until := now.Add(keepFor)
	for _, link := range chains[0] {
		if link.NotAfter.Before(until) {
			until = link.NotAfter
		}
	}
	return signer{key: key, refresh: now.Add(refreshAfter), until: until}
}
