package admin

import (
	"crypto/tls"

	"github.com/prometheus/client_golang/prometheus"

	"stayline/internal/base/config"
)

// certificateExpiry reads the files at each scrape, so a renewal shows before any phone has connected.
func certificateExpiry(files config.SIP) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "stayline_sip_certificate_expiry_seconds", Help: "When the SIP certificate expires, in seconds since 1970; 0 if its files cannot be used.",
	}, func() float64 {
		pair, err := tls.LoadX509KeyPair(files.TLSCert, files.TLSKey)
		if err != nil {
			return 0
		}
		return float64(pair.Leaf.NotAfter.Unix())
	})
}
