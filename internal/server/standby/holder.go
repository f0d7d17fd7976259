// Package standby carries a lost server's audio from the end of its lease until the store has its fence, so that no
// election, write or read lies in the silence.
//
//	Holder   copies the anchors of this server's addresses to their standbys, and records those in the store
//	Keeper   keeps other servers' copies, and opens them while the grantors lend it the address
//
// A standby takes nothing over. It relays what the holder had been ordered to, under the same epochs, and serves no SIP.
// One rule keeps its copy from doing harm: the holder confirms no order that cuts audio while a standby that could get
// a loan may still have the anchor as it was.
package standby

import (
	"maps"
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part"
	"stayline/internal/store"
)

// specsPerPart keeps a message that fills a copy from delaying others.
const specsPerPart = 64

// HolderConfig is what a Holder needs.
type HolderConfig struct {
	*part.Env
	Relay media.Relay
	// Enabled says that the server's addresses move quickly enough for a standby to be of use.
	Enabled bool
	// Leased reports whether the server can send, and Quiet whether another can act no more.
	Leased func() bool
	Quiet  func(ident.Incarnation) bool
}

// Holder passes orders to the server's relay, and a copy to each standby.
type Holder struct {
	*part.Env
	config HolderConfig

	held     map[netip.Addr]*held
	replicas []*replica // Oldest first. Some are of addresses that have left.
	lastCopy cluster.CopyID
	// known is the revision of the newest record that a majority of grantors have.
	known   store.Revision
	waiting []waiter
	choices // choosing.go
}

// held is one tenure of an address.
type held struct {
	epoch   ident.Epoch
	anchors map[netip.AddrPort]media.Spec // Those that are worth copying.
	leaving bool
}

// waiter waits for the standbys of one anchor or, without a port, for the end of all copies of an address.
type waiter struct {
	at   netip.AddrPort
	then func()
}

// NewHolder returns a Holder that has no standby until Check.
func NewHolder(cfg HolderConfig) *Holder {
	return &Holder{Env: cfg.Env, config: cfg, held: map[netip.Addr]*held{}}
}

// Held says that the server has begun to hold an address.
func (h *Holder) Held(address cluster.Address) {
	if h.config.Enabled && !address.Fixed {
		h.held[address.IP] = &held{epoch: address.Epoch, anchors: map[netip.AddrPort]media.Spec{}}
	}
}

// Leave runs then once no standby can open the address's anchors. Only then may the address be given away.
func (h *Holder) Leave(ip netip.Addr, then func()) {
	if address := h.held[ip]; address != nil {
		address.leaving = true
	}
	h.endAll(ip)
	h.waiting = append(h.waiting, waiter{netip.AddrPortFrom(ip, 0), then})
	h.settle()
}

// Released says that the server holds an address no longer.
func (h *Holder) Released(ip netip.Addr) {
	delete(h.held, ip)
	h.endAll(ip)
}

func (h *Holder) endAll(ip netip.Addr) {
	for _, r := range h.replicasOf(ip) {
		h.end(r)
	}
}

// Install is the relay's.
func (h *Holder) Install(spec media.Spec) error {
	err := h.config.Relay.Install(spec)
	address := h.held[spec.Anchor.Addr()]
	if err != nil || address == nil {
		return err
	}
	was, copied := address.anchors[spec.Anchor]
	switch {
	case spec.Unsaved || !spec.Peer.IsValid() && !spec.Music.On && spec.Codecs == (media.Codecs{}):
		h.Withdraw(spec.Anchor)
	case was != spec:
		address.anchors[spec.Anchor] = spec
		h.change(spec.Anchor, peer.Copy{Open: []media.Spec{spec}, Confirm: copied && cuts(was, spec)})
	}
	return nil
}

// cuts reports whether a change to an anchor may stop what it did: that is any but of its owner and of what it has learnt.
func cuts(was, now media.Spec) bool {
	was.Epoch, was.Owner, was.Planned, was.Unclaimed = now.Epoch, now.Owner, now.Planned, now.Unclaimed
	was.Learnt, was.Sending = now.Learnt, now.Sending
	return was != now
}

// Remove is the relay's.
func (h *Holder) Remove(at netip.AddrPort, call ident.CallID, epoch ident.Epoch) {
	h.config.Relay.Remove(at, call, epoch)
	if address := h.held[at.Addr()]; address != nil && address.anchors[at].Call == call && address.anchors[at].Epoch <= epoch {
		h.Withdraw(at)
	}
}

// Withdraw takes an anchor from the standbys until its next order. An owner asks for that as it begins to save a step that
// cuts the anchor's audio, so that the standbys' round trip passes during the save.
func (h *Holder) Withdraw(at netip.AddrPort) {
	if address := h.held[at.Addr()]; address != nil && address.anchors[at].Anchor.IsValid() {
		delete(address.anchors, at)
		h.change(at, peer.Copy{Shut: at, Confirm: true})
	}
}

func (h *Holder) change(at netip.AddrPort, change peer.Copy) {
	for _, r := range h.replicas {
		if r.IP != at.Addr() || r.stage == offered {
			continue
		}
		if r.stage != ending {
			h.send(r, change)
		}
		if change.Confirm {
			r.cuts[at] = cut{r.parts, h.Now()}
		}
	}
}

// AfterCopies runs then once no standby would pass audio that the anchor's orders have cut. It replaces whatever still
// waits for the same anchor, since an owner counts only the answer to its last order.
func (h *Holder) AfterCopies(at netip.AddrPort, then func()) {
	if len(h.waiting) > 0 {
		h.waiting = slices.DeleteFunc(h.waiting, func(w waiter) bool { return w.at == at })
	}
	if h.Unconfirmed(at) {
		h.waiting = append(h.waiting, waiter{at, then})
	} else {
		then()
	}
}

// Unconfirmed reports whether a standby may have the anchor as it was before a cut.
func (h *Holder) Unconfirmed(at netip.AddrPort) bool {
	return slices.ContainsFunc(h.replicas, func(r *replica) bool {
		_, unconfirmed := r.cuts[at]
		return unconfirmed
	})
}

// Copied takes a standby's answer.
func (h *Holder) Copied(from ident.Incarnation, answer peer.Copied) {
	at := slices.IndexFunc(h.replicas, func(r *replica) bool { return r.Copy == answer.ID && r.Server == from })
	if at < 0 {
		return
	}
	switch r := h.replicas[at]; {
	case answer.Ended:
		h.replicas = slices.Delete(h.replicas, at, at+1)
	case r.stage == ending:
	case r.stage == offered:
		h.fill(r)
	default:
		maps.DeleteFunc(r.cuts, func(_ netip.AddrPort, c cut) bool { return c.part <= answer.Part })
		if r.stage == filling && answer.Part >= r.filledBy {
			r.stage = complete
		}
	}
	h.settle()
}

// Known takes the grantors' verdict that they have the record of that revision.
func (h *Holder) Known(rev store.Revision) {
	h.known = max(h.known, rev)
	h.Reconcile()
}

// Gap says that messages to a server may have been lost.
func (h *Holder) Gap(to ident.Incarnation) {
	for _, r := range slices.Clone(h.replicas) {
		if r.Server == to {
			h.end(r)
		}
	}
	h.settle()
}

// Reconcile follows the view and the grantors' verdicts.
func (h *Holder) Reconcile() {
	record := h.View.Standbys[h.Self]
	for _, r := range slices.Clone(h.replicas) {
		if !h.View.Live(r.Server) {
			h.end(r)
		}
	}
	h.replicas = slices.DeleteFunc(h.replicas, func(r *replica) bool {
		_, there := h.View.Servers[r.Server]
		struck := record.Rev > r.listedOn && h.known >= record.Rev && !slices.Contains(record.List, r.Standby)
		return r.stage == ending && (struck || !there || h.config.Quiet(r.Server))
	})
	h.record()
	h.settle()
}

// settle runs what need wait no longer.
func (h *Holder) settle() {
	for {
		at := slices.IndexFunc(h.waiting, func(w waiter) bool {
			return w.at.Port() != 0 && !h.Unconfirmed(w.at) || len(h.replicasOf(w.at.Addr())) == 0
		})
		if at < 0 {
			return
		}
		then := h.waiting[at].then
		h.waiting = slices.Delete(h.waiting, at, at+1)
		then()
	}
}
