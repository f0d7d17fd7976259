package transport

import (
	"fmt"
	"testing"

	"stayline/internal/base/nettest"
)

func TestAConnectionThatReturnsWithoutMarksIsResetThroughAStatefulFirewall(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	nettest.NFT(t, nettest.StatefulFirewall)
	p := r.newPhone("phone", nil)
	// The phone shares the namespace, but is not behind the firewall.
	nettest.NFT(t, fmt.Sprintf("insert rule ip host in tcp sport %d accept", p.flow.Local.Port()), nettest.StopTracking)
	for range 3 {
		request := p.Register()
		p.send(request)
		p.wantAnswered(request)
	}
	at := r.Sequence(p.flow)
	r.crash()
	nettest.NFT(t, nettest.ResumeTracking)
	r.takeOver(nil, func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	r.Reset(p.flow, at)
	p.wantResetFor(noBackup)
}
