package config

import (
	"net/netip"
	"regexp"
)

// Shaken is what a server needs for the trunks that sign or verify calls. It is the same on every server.
type Shaken struct {
	KeyFile string `yaml:"key_file,omitempty"`
	// CertificateURL is where other providers find the key's certificate.
	CertificateURL string `yaml:"certificate_url,omitempty"`
	CAFile         string `yaml:"ca_file,omitempty"` // Roots for other providers' certificates.
	// FetchFrom lists the internal networks from which those may be fetched.
	FetchFrom []netip.Prefix `yaml:"fetch_from,omitempty"`
}

// certificateURL matches what can stand between a header's angle brackets.
var certificateURL = regexp.MustCompile(`^https?://[\w.:\[\]-]{1,255}/[\w.~%/+=:@?&-]{1,255}$`)

func (c *checker) shaken(s Shaken) {
	c.require((s.KeyFile == "") == (s.CertificateURL == ""), "shaken", "give both key_file and certificate_url, or neither")
	c.require(s.CertificateURL == "" || certificateURL.MatchString(s.CertificateURL), "shaken.certificate_url",
		"give the certificate's public address, such as https://certs.example/acme.pem")
	c.require(len(s.FetchFrom) == 0 || s.CAFile != "", "shaken.fetch_from", "nothing is fetched without ca_file; give that too")
}
