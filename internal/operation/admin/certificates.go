package admin

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
)

// Authority returns the root of the admin ports' certificates, which is the same wherever it is derived.
// It is apart from the nodes' own authority because browsers do not accept Ed25519.
func Authority(secret keys.Secret) (*x509.Certificate, error) {
	root, _, err := authority(secret)
	return root, err
}

func authority(secret keys.Secret) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	seed := secret.Derive("admin authority")
	seed[0] &= 0x7f // Below the order of the curve.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed)
	if err != nil {
		return nil, nil, err
	}
	root := lasting("Stayline admin")
	root.SerialNumber = new(big.Int).SetBytes(secret.Derive("admin serial")[:16])
	root.IsCA, root.BasicConstraintsValid, root.KeyUsage = true, true, x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(nil, root, root, key.Public(), key) // Without randomness, as in RFC 6979.
	if err != nil {
		return nil, nil, err
	}
	root, err = x509.ParseCertificate(der)
	return root, key, err
}

func lasting(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
}

func serverTLS(secret keys.Secret, node config.Node) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	for _, accepted := range secret.Accepted() {
		certificate, err := serverCertificate(accepted, node)
		if err != nil {
			return nil, err
		}
		config.Certificates = append(config.Certificates, *certificate) // The first that has the name asked for is used, or else the first.
	}
	return config, nil
}

func serverCertificate(secret keys.Secret, node config.Node) (*tls.Certificate, error) {
	root, rootKey, err := authority(secret)
	if err != nil {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	leaf := lasting(string(node.Name))
	leaf.IPAddresses, leaf.DNSNames = []net.IP{node.Endpoint.Addr().AsSlice()}, []string{string(node.Name), api.ServerName(root)}
	leaf.KeyUsage, leaf.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	der, err := x509.CreateCertificate(rand.Reader, leaf, root, key.Public(), rootKey)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{der, root.Raw}, PrivateKey: key}, nil
}
