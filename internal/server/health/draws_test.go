package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part/parttest"
)

// A hook may go on for seconds after its address has arrived.
func TestADrawsSilenceEndsWithTheFirstAudio(t *testing.T) {
	clock, ip := looptest.New(), netip.MustParseAddr("192.0.2.99")
	view := parttest.View(1)
	view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Holder: 1, Epoch: 2}}
	env, held := parttest.Env(clock, view, 1, parttest.Dead), clock.Now()
	env.SendPeer = func(_ ident.Incarnation, _ peer.Message) {}
	var silences []time.Duration
	d := NewDraws(DrawsConfig{
		Env: env, InheritedAt: func(netip.Addr) time.Time { return held },
		Drawn: func(netip.Addr) bool { return clock.Now().Sub(held) > 4*time.Second },
		Tell:  func(e call.Unreached) { silences = append(silences, e.Until.Sub(e.Since)) },
	})
	for ; clock.Now().Sub(held) < 5*time.Second; clock.Advance(ProbeEvery) {
		d.Check()
		d.NoteReport(&media.Report{Anchor: netip.AddrPortFrom(ip, 10000), At: clock.Now(), Heard: clock.Now().Sub(held) >= time.Second})
	}
	if len(silences) != 1 || (silences[0]-time.Second).Abs() > ProbeEvery {
		t.Errorf("the calls are told of %v", silences)
	}
}
