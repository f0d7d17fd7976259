package standby

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/store"
)

type stage uint8

const (
	offered  stage = iota // The standby has yet to show that it answers, and nothing waits for it.
	filling               // It has been sent every anchor.
	complete              // It has confirmed those, and may be recorded.
	ending                // It gets no more changes. Cuts wait until it has dropped its copy or can get no loan.
)

// replica is a holder's account of one standby's copy of one address.
type replica struct {
	cluster.Standby
	stage           stage
	since           time.Time // Of the stage.
	parts, filledBy uint64
	cuts            map[netip.AddrPort]cut // Those that it has not confirmed.
	// listed says that a write has named it. The last was conditional on the record's revision listedOn.
	listed   bool
	listedOn store.Revision
}

type cut struct {
	part uint64
	at   time.Time
}

func (h *Holder) replicasOf(ip netip.Addr) []*replica {
	return slices.DeleteFunc(slices.Clone(h.replicas), func(r *replica) bool { return r.IP != ip })
}

func (h *Holder) offer(ip netip.Addr, to ident.Incarnation) {
	h.lastCopy++
	r := &replica{Standby: cluster.Standby{IP: ip, Epoch: h.held[ip].epoch, Server: to, Copy: h.lastCopy}, since: h.Now(), cuts: map[netip.AddrPort]cut{}}
	h.replicas = append(h.replicas, r)
	h.send(r, peer.Copy{Confirm: true})
}

func (h *Holder) fill(r *replica) {
	specs := slices.SortedFunc(maps.Values(h.held[r.IP].anchors), func(a, b media.Spec) int { return a.Anchor.Compare(b.Anchor) })
	for some := range slices.Chunk(specs, specsPerPart) {
		h.send(r, peer.Copy{Open: some})
	}
	h.send(r, peer.Copy{Confirm: true})
	r.stage, r.since, r.filledBy = filling, h.Now(), r.parts
}

// end forgets a replica at once if no grantor can have heard of it.
func (h *Holder) end(r *replica) {
	if r.stage == ending {
		return
	}
	r.stage, r.since = ending, h.Now()
	if h.send(r, peer.Copy{End: true}); !r.listed {
		h.replicas = slices.DeleteFunc(h.replicas, func(other *replica) bool { return other == r })
	}
}

func (h *Holder) send(r *replica, part peer.Copy) {
	r.parts++
	part.IP, part.ID, part.Part = r.IP, r.Copy, r.parts
	h.SendPeer(r.Server, peer.Message{Copy: &part})
}

// waitingSince returns since when the standby has owed an answer, or zero.
func (r *replica) waitingSince() (since time.Time) {
	if r.stage != complete {
		return r.since
	}
	for _, c := range r.cuts {
		if since.IsZero() || c.at.Before(since) {
			since = c.at
		}
	}
	return since
}

// record writes the complete replicas into the store, which is where the grantors learn of them.
func (h *Holder) record() {
	record := h.View.Standbys[h.Self]
	var list []cluster.Standby
	unsettled := false // A write that names a replica which has ended may yet commit.
	for _, r := range h.preferred() {
		if r.stage == complete {
			list = append(list, r.Standby)
		}
		unsettled = unsettled || r.stage == ending && r.listedOn >= record.Rev
	}
	if slices.Equal(list, record.List) && !unsettled || h.Root.Writes(cluster.StandbysKey(h.Self)) {
		return
	}
	for _, r := range h.replicas {
		if r.stage == complete {
			r.listed, r.listedOn = true, record.Rev
		}
	}
	h.Root.Write(h.View.RecordStandbys(h.Self, list))
}
