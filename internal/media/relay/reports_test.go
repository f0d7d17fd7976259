package relay

import (
	"sync/atomic"
	"testing"

	"stayline/internal/media"
)

// A drain with fixed addresses gives a new anchor several orders at once, each of which calls for a report.
func TestAskForAGrantWaitsForNoSweepHoweverManyReportsCameBefore(t *testing.T) {
	var (
		watched atomic.Pointer[anchor]
		key     atomic.Uint32
		asked   atomic.Bool
	)
	s := newSite(t)
	x := s.server(func(c *Config) {
		c.OnReport = func(r media.Report) { // It runs in keepHouse.
			if a := watched.Load(); a != nil && a.at == r.Anchor {
				bySweep := a.prompted == 0
				a.prompted = promptReports
				key.Store(r.Sent.Key)
				asked.CompareAndSwap(false, !bySweep && r.Sent.Wants != [media.Lanes]media.Want{})
			}
		}
	})
	remoteKey, _ := newKey()
	localKey, _ := newKey()
	phone, carrier := s.call(x, x, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: remoteKey, LocalKey: localKey}
	})
	watched.Store(x.anchors.Get(phone.spec.Anchor))
	eventually(t, "a first report", func() bool { x.Ask(phone.spec.Anchor); return key.Load() != 0 })
	phone.spec.Sending = media.Sending{Key: key.Load(), Others: 4}
	phone.install()
	eventually(t, "an ask between two sweeps", func() bool {
		x.Ask(phone.spec.Anchor)
		carrier.speak()
		return asked.Load()
	})
}
