package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net/netip"
	"time"

	"stayline/internal/base/durable"
)

// Certify gives the servers a certificate for TLS and WebSocket, unless the folder has one that lasts another month.
func (c *Cluster) Certify() error {
	cert, key := c.Nodes[0].LocalCertificate()
	if pair, err := tls.LoadX509KeyPair(cert, key); err == nil && pair.Leaf.NotAfter.After(time.Now().AddDate(0, 1, 0)) {
		return nil
	}
	var addresses []netip.Addr
	for _, node := range c.Nodes {
		addresses = append(addresses, node.Addresses.Own...)
	}
	return WriteCertificate(cert, key, "stayline.localhost", addresses...)
}

// WriteCertificate makes a self-signed certificate for a name and some addresses.
func WriteCertificate(certFile, keyFile, name string, addresses ...netip.Addr) error {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(2, 0, 0),
	}
	for _, ip := range addresses {
		template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	public, publicErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, privateErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(publicErr, privateErr); err != nil {
		return err
	}
	if err := durable.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600); err != nil {
		return err
	}
	return durable.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: public}), 0o644)
}
