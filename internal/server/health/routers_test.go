package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/server/part"
)

func TestAudioFromAnotherHostDoesNotShowThatARouterStillKnowsTheAddress(t *testing.T) {
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	report := func(host byte, last, made time.Duration) *media.Report {
		end := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, host}), 4000)
		return &media.Report{
			Anchor: netip.AddrPortFrom(four.Addr(), uint16(host)), Learnt: media.Learnt{Source: end}, At: start.Add(made), Heard: true, Quiet: made - last, Began: made,
		}
	}
	env := &part.Env{View: &cluster.View{Servers: map[ident.Incarnation]cluster.Server{0: {Mode: config.ModeARP}}}}
	witness := NewWitness(&Outages{Env: env, suspendedAt: start}, func(netip.AddrPort) {})
	witness.Since(report(1, 7*time.Second, 7500*time.Millisecond))
	witness.Since(report(2, 8*time.Second, 8*time.Second))
	if since := witness.Since(report(1, 7*time.Second, 11*time.Second)); since.Sub(start) != 11*time.Second {
		t.Errorf("it has listened since %v", since)
	}
}
