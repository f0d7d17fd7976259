package holder

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
)

// refusingCloud fails each request of an heir.
type refusingCloud struct {
	obeysHolder bool
	watches     int
}

func (*refusingCloud) Draw(netip.Addr, ident.Epoch) cluster.Progress { return cluster.Failing }
func (*refusingCloud) Abandon(netip.Addr)                            {}
func (*refusingCloud) Yield(netip.Addr) bool                         { return true }
func (*refusingCloud) Idle(netip.Addr) bool                          { return false }
func (*refusingCloud) Reclaim(netip.Addr, bool)                      {}
func (c *refusingCloud) Unclaimed(netip.Addr) bool                   { return !c.obeysHolder }

func (c *refusingCloud) Watch(netip.Addr) func() {
	c.watches++
	return func() { c.watches-- }
}

func TestAnAddressFollowsItsPacketsToAnHeirWhoseRequestSeemedToFail(t *testing.T) {
	for _, obeysHolder := range []bool{false, true} {
		cloud, from, to := &refusingCloud{obeysHolder: obeysHolder}, newMover(), newMover()
		to.Self = firstHeir
		clear(to.addresses.held)
		holder, heir := NewInvitations(from.Mover, cloud), NewInvitations(to.Mover, cloud)
		for v, other := range map[*Invitations]*Invitations{holder: heir, heir: holder} {
			clear(v.departures)
			v.addresses.Move = config.Move{Usual: 2 * time.Second, Longest: 2 * time.Second}
			v.SendPeer = func(_ ident.Incarnation, m peer.Message) { other.Receive(v.Self, *m.Invitation) }
		}
		holder.invite(from.View.Addresses[from.ip], firstHeir)
		from.loop.Advance(failingTime)
		if holder.Check(); len(heir.accepted) > 0 {
			t.Fatal("the invitation still stands")
		}
		if heir.Report(from.ip); (from.departures[from.ip] == nil) != obeysHolder {
			t.Errorf("the holder's own request has succeeded: %t; the address stays: %t", obeysHolder, !obeysHolder)
		}
		to.loop.Advance(time.Minute)
		if heir.Check(); cloud.watches != 0 {
			t.Error("the heir watches for good")
		}
	}
}
