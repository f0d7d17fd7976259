package standby

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const (
	// patience, and two round trips, is how long a standby may keep a hold or a hang-up waiting. It outlasts one retransmission.
	patience = 300 * time.Millisecond
	// restTime is how long one that did is not asked again.
	restTime = 3 * time.Second
	// A standby that works is changed only for a choice that has stood for settleTime, and so not in the middle of a takeover.
	settleTime = 2 * time.Second
)

// choices are the standbys that the plan names for each held address.
type choices struct {
	wanted    map[netip.Addr][]ident.Incarnation
	chosenBy  *cluster.View
	changedAt time.Time
	resting   map[ident.Incarnation]time.Time // Since when.
}

// Check is called every ProbeEvery.
func (h *Holder) Check() {
	if !h.config.Leased() || !h.View.Live(h.Self) {
		return
	}
	h.choose()
	for _, r := range slices.Clone(h.replicas) {
		if since := r.waitingSince(); r.stage != ending && !since.IsZero() && h.Now().Sub(since) > h.Allow(patience, 2) {
			h.resting[r.Server] = h.Now()
			h.end(r)
		}
	}
	for _, ip := range h.addresses() {
		if !h.held[ip].leaving {
			h.staff(ip)
		}
	}
	h.Reconcile()
}

func (h *Holder) choose() {
	if h.resting == nil {
		h.resting = map[ident.Incarnation]time.Time{}
	}
	maps.DeleteFunc(h.resting, func(_ ident.Incarnation, since time.Time) bool { return h.Now().Sub(since) > restTime })
	if h.chosenBy == h.View && len(h.wanted) == len(h.held) {
		return
	}
	wanted := map[netip.Addr][]ident.Incarnation{}
	for _, ip := range h.addresses() {
		wanted[ip] = h.Plan.Standbys(ip)
		h.withdrawOrphans(h.held[ip])
	}
	if !maps.EqualFunc(wanted, h.wanted, slices.Equal) {
		h.changedAt = h.Now()
	}
	h.wanted, h.chosenBy = wanted, h.View
}

// withdrawOrphans follows the relay, which by itself drops the anchors of an owner that is gone.
func (h *Holder) withdrawOrphans(address *held) {
	var orphans []netip.AddrPort
	for at, spec := range address.anchors {
		if _, listed := h.View.Servers[spec.Owner]; !listed && h.View.Fenced(spec.Owner) {
			orphans = append(orphans, at)
		}
	}
	slices.SortFunc(orphans, netip.AddrPort.Compare)
	for _, at := range orphans {
		h.Withdraw(at)
	}
}

// staff begins the copies that an address lacks. It ends the others once those are recorded.
func (h *Holder) staff(ip netip.Addr) {
	wanted, record := h.wanted[ip], h.View.Standbys[h.Self]
	working := slices.DeleteFunc(h.replicasOf(ip), func(r *replica) bool { return r.stage == ending })
	ready := true
	for _, server := range wanted {
		at := slices.IndexFunc(working, func(r *replica) bool { return r.Server == server })
		ready = ready && at >= 0 && slices.Contains(record.List, working[at].Standby)
		if _, rests := h.resting[server]; at < 0 && !rests && (len(working) < len(wanted) || h.Now().Sub(h.changedAt) >= settleTime) {
			h.offer(ip, server)
		}
	}
	for _, r := range working {
		if !slices.Contains(wanted, r.Server) && (ready || !h.View.Servers[r.Server].Sound()) {
			h.end(r)
		}
	}
}

// preferred returns the replicas by address, and the nearer standby first.
func (h *Holder) preferred() []*replica {
	rank := func(r *replica) int {
		return cluster.AsHeir.Rank(h.View.Servers[h.Self].Place, h.View.Servers[r.Server].Place)
	}
	return slices.SortedStableFunc(slices.Values(h.replicas), func(a, b *replica) int { return cmp.Or(a.IP.Compare(b.IP), cmp.Compare(rank(a), rank(b))) })
}

func (h *Holder) addresses() []netip.Addr {
	return slices.SortedFunc(maps.Keys(h.held), netip.Addr.Compare)
}
