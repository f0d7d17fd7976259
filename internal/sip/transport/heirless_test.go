package transport

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/cluster"
)

func TestAnAddressWithoutAnHeirResetsItsConnections(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.Retire(nearEnd)
		p.wantReset()
	})
}

func TestAnAddressThatCannotBeDrawnKeepsNoCallFromItsClaim(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		p.awaitMark("the message", writing3Segments)
		left := r.crash()
		r.drawn, r.cfg.Unserved = func(netip.Addr) bool { return false }, func(netip.Addr) bool { return true }
		r.succeed(left)
		close(r.backup.mayFetch)
		if !await(t, r.askUndelivered())["call"] {
			t.Fatal("it counts as delivered at once")
		}
		for began := time.Now(); await(t, r.askUndelivered())["call"]; time.Sleep(lull) {
			if time.Since(began) > 10*claimLimit {
				t.Fatal("the claim still waits")
			}
		}
	})
}

func TestAnAddressThatReturnsDeliversNoMessageOfAFormerOwner(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		p.awaitMark("the message", writing3Segments)
		left := r.crash()
		r.path.lose(p.port, nil)
		r.cfg.Returned = func(cluster.Address) bool { return true }
		r.takeOver(left, func() {})
		if await(t, r.site(nearEnd).arrivals.settled); r.streamOf(p.flow) != nil {
			t.Error("the connection goes on")
		}
	})
}
