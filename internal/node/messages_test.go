package node

import (
	"context"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/loop"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

func TestAFullLoopDropsNothingThatCameOnAConnection(t *testing.T) {
	ended, end := context.WithCancel(t.Context())
	end() // So that nothing waits for the loop, which does not run.
	in := &incarnation{ctx: ended, registrarLoop: loop.New()}
	for in.registrarLoop.Offer(func() {}, registerBacklog) {
		continue
	}
	register := siptest.Parse[*sipgo.Request](t, (&siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c"}).Register())
	for _, transport := range []sip.Transport{sip.UDP, sip.TCP, sip.TLS} {
		in.dispatch(register, sip.Flow{Transport: transport}, time.Now())
	}
	room := 0
	for in.registrarLoop.Offer(func() {}, registerBacklog+3) {
		room++
	}
	if room != 1 {
		t.Errorf("%d of the three messages were queued, want those two that came on a connection", 3-room)
	}
}
