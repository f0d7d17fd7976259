package interop

import (
	"os"
	"testing"
	"time"

	"stayline/internal/base/config"
)

// reconnectsAfterLoss loses the phone's server, and returns how long the phone takes to register over a new connection.
func (p *phone) reconnectsAfterLoss(limit time.Duration) time.Duration {
	before := p.source()
	lose(p.site, p.server)
	lost := time.Now()
	within(p.t, limit, p.Extension+" has reconnected", func() bool {
		source := p.source()
		return source != before && source != ""
	})
	return time.Since(lost).Round(10 * time.Millisecond)
}

// TestReconnectTimes measures the figures in docs/phones.md.
func TestReconnectTimes(t *testing.T) {
	if os.Getenv("STAYLINE_SLOW") == "" {
		t.Skip("it takes ten minutes; set STAYLINE_SLOW=1")
	}
	for name, c := range map[string]struct {
		model *model
		setup
	}{
		"linphone":         {linphone, setup{}},
		"baresip":          {baresip, setup{}},
		"baresip_60s":      {baresip, setup{Interval: 60}},
		"baresip_outbound": {baresip, setup{Outbound: true}},
	} {
		t.Run(name, func(t *testing.T) {
			if isolated(t, "baresip", "linphonec", "nft", "ip") {
				c.nat, c.Transport = true, "tls"
				t.Log(newSite(t, config.ModeARP).newPhone(c.model, c.setup).reconnectsAfterLoss(10 * time.Minute))
			}
		})
	}
}
