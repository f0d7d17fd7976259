package traffic

import (
	"crypto/tls"
	"net/netip"

	"stayline/audit/agent"
)

// tls12 are the suites of the phones that have no TLS 1.3. A connection with the last cannot move in a drain.
var tls12 = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA,
}

// equip makes a tenant's nth phone one of the models that the cluster's mode protects, and says in its name which.
// The moduli have no common factor with each other, so every mixture comes up.
func (r *Recorder) equip(config *agent.Config, n int) {
	config.Replaces, config.CallsBack = n%7 < 4, n%7 > 2 && n%7 < 6
	if r.Services && n%11%4 == 3 {
		config.Local = netip.IPv6Unspecified()
		config.Name += "/ipv6"
	}
	if r.Services && n%5 == 1 {
		config.TCP, config.TLS, config.Browser, config.Halting = true, r.TLS, true, n%4 == 0
		config.Name += "/wss"
		return
	}
	if suites := agent.Suites(); n%3 == 1 {
		config.Suite = suites[n/3%len(suites)]
		config.Name += "/srtp"
	}
	switch {
	case r.Fixed:
		if config.TwoFlows = r.NAT && n%5 == 2; config.TwoFlows {
			config.NAT = true
			config.Name += "/flows"
		}
	case r.TLS != nil && n%5 == 2:
		config.TCP, config.TLS, config.Halting = true, r.TLS.Clone(), n%2 == 0
		if i := n / 5 % 7; i >= 3 {
			config.TLS.MaxVersion, config.TLS.CipherSuites = tls.VersionTLS12, tls12[i-3:i-2]
		}
		config.Name += "/tls"
	case r.TCP && n%5 == 3:
		config.TCP, config.Halting = true, n%4 == 0
		config.Name += "/tcp"
	}
}
