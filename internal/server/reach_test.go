package server

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster"
	"stayline/internal/loop/looptest"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

func TestACutOffIsNoticedSoonAfterTheFirstCalls(t *testing.T) {
	for _, ends := range []int{cutOffHosts, maxWitnesses} {
		loop, ip := looptest.New(), netip.MustParseAddr("192.0.2.1")
		connected, probes := true, 0
		s := &Server{view: &cluster.View{}}
		s.cfg = Config{Loop: loop, Rand: rand.New(rand.NewPCG(1, 2)), SendSIP: func(probe sip.Packet) {
			if probes++; connected {
				answer := sip.Reply(siptest.Parse[*sipgo.Request](t, probe.Data), probe.Flow, sipgo.StatusOK, "OK")
				loop.After(30*time.Millisecond, func() { s.probeAnswered(siptest.Parse[*sipgo.Response](t, answer.Data)) })
			}
		}}
		s.held, s.invites, s.leaseSince = map[netip.Addr]heldAddress{ip: {}}, map[connectedCall]time.Time{}, loop.Now()
		s.every(probeEvery, s.probe)
		for i := range ends { // As after a takeover, they have sent no INVITE of their own.
			remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}), 5060)
			s.noteSent(sip.Packet{Flow: sip.Flow{Transport: sip.Transport(i % 2), Local: netip.AddrPortFrom(ip, 5060), Remote: remote}, Data: []byte("INVITE ")})
		}
		if loop.Advance(time.Second); s.cutOff() || probes > 2*min(ends, 10) {
			t.Fatalf("%d ends that answer got %d probes in a second; cut off: %t", ends, probes, s.cutOff())
		}
		connected = false
		if loop.Advance(probeRest + cutOffProbes*probeEvery); !s.cutOff() {
			t.Errorf("with %d ends it has not noticed", ends)
		}
	}
}
