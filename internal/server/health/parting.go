package health

import (
	"net/netip"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip/txn"
)

// Part tells every server's calls for how long an address that is being handed on has reached no end here. Check would not,
// since it waits for the ends to be heard again. Unserved is since when the address alone has not worked, or zero.
func (a *Absence) Part(ip netip.Addr, unserved time.Time) {
	since := txn.Earliest(unserved, a.reach.cutSince(ip))
	if since.IsZero() || a.View.Addresses[ip].Giver != 0 { // Its packets then still go to that.
		return
	}
	event := call.Unreached{IPs: []netip.Addr{ip}, Since: since, Until: a.Now()}
	tellOthers(a.Env, peer.Message{Undrawn: &event})
	a.Loop.Post(func() { a.tell(event) })
}

// cutSince returns since when a server that is cut off has reached no end from an address, or zero.
func (r *Reach) cutSince(ip netip.Addr) time.Time {
	switch inherited := r.Addresses.InheritedAt(ip); {
	case !r.Entry.Ends.Silent() || r.Entry.Ends == cluster.NeverAnswered:
		return time.Time{}
	case r.tested || inherited.IsZero():
		return txn.Latest(r.touchedAt, inherited)
	default:
		return inherited
	}
}

// UnheardSince returns when an address was inherited on which no end has been heard, or zero.
func (s *Serving) UnheardSince(ip netip.Addr) time.Time {
	if t := s.tenures[ip]; t != nil && !t.heard && t.epoch > 1 {
		return t.since
	}
	return time.Time{}
}
