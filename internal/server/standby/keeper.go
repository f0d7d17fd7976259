package standby

import (
	"maps"
	"net/netip"
	"slices"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part"
)

// Service relays the audio of an address that another server holds.
type Service interface {
	// CanStandIn reports whether audio can be relayed for an address that the machine does not answer for.
	CanStandIn() bool
	// StandIn draws the address and lets the relay take orders for it. Nothing is relayed from until on, unless a
	// later call has moved that, or the address has come to be held.
	StandIn(ip netip.Addr, epoch ident.Epoch, until clock.Boot) error
	// StandDown undoes StandIn, for an address that has not come to be held.
	StandDown(ip netip.Addr)
}

// Keeper has the copies that other servers send to this one.
type Keeper struct {
	*part.Env
	service Service
	relay   media.Relay

	copies   map[copyKey]*kept
	standing map[netip.Addr]standIn
	// unordered has the anchors of inherited addresses that are still as they were copied, each with its call.
	unordered map[netip.AddrPort]ident.CallID
}

type copyKey struct {
	holder ident.Incarnation
	ip     netip.Addr
}

// kept is a holder's newest copy of an address. One that has been dropped has no anchors, and stays against late parts.
type kept struct {
	id      cluster.CopyID
	parts   uint64
	anchors map[netip.AddrPort]media.Spec
}

type standIn struct {
	holder ident.Incarnation
	cluster.Standby
}

// NewKeeper returns a Keeper without copies. The relay is the server's own, and not its Holder.
func NewKeeper(env *part.Env, service Service, relay media.Relay) *Keeper {
	return &Keeper{
		Env: env, service: service, relay: relay,
		copies: map[copyKey]*kept{}, standing: map[netip.Addr]standIn{}, unordered: map[netip.AddrPort]ident.CallID{},
	}
}

// Take applies a part of a copy, also to the anchors that have been opened from it.
func (k *Keeper) Take(from ident.Incarnation, part peer.Copy) {
	key := copyKey{from, part.IP}
	if !k.service.CanStandIn() {
		return
	}
	if last := k.copies[key]; last == nil || last.id < part.ID {
		k.drop(key)
		k.copies[key] = &kept{id: part.ID, anchors: map[netip.AddrPort]media.Spec{}}
	}
	c := k.copies[key]
	if c.id == part.ID && (part.End || part.Part != c.parts+1) {
		k.drop(key)
	}
	if c.id != part.ID || c.anchors == nil {
		k.SendPeer(from, peer.Message{Copied: &peer.Copied{IP: part.IP, ID: part.ID, Ended: true}})
		return
	}
	open := k.standing[part.IP].holder == from
	if was, copied := c.anchors[part.Shut]; copied {
		if delete(c.anchors, part.Shut); open {
			k.relay.Remove(was.Anchor, was.Call, was.Epoch)
		}
	}
	for _, spec := range part.Open {
		if c.anchors[spec.Anchor] = spec; open {
			k.install(spec)
		}
	}
	if c.parts++; part.Confirm {
		k.SendPeer(from, peer.Message{Copied: &peer.Copied{IP: part.IP, ID: part.ID, Part: c.parts}})
	}
}

func (k *Keeper) drop(key copyKey) {
	if c := k.copies[key]; c != nil {
		c.anchors = nil
		k.standDown(key)
	}
}

// Lent takes the verdict of that name.
func (k *Keeper) Lent(loan lease.Verdict) {
	key := copyKey{loan.Incarnation, loan.Standby.IP}
	c, address := k.copies[key], k.View.Addresses[key.ip]
	if loan.Standby.Server != k.Self || c == nil || c.id != loan.Standby.Copy || c.anchors == nil {
		return
	}
	standing, begun := k.standing[key.ip]
	if begun && standing.holder != key.holder || !begun && (address.Holder != key.holder || address.Epoch != loan.Standby.Epoch) {
		return
	}
	if err := k.service.StandIn(key.ip, loan.Standby.Epoch, loan.At); err != nil {
		k.Log.Warn("cannot stand in for an address", "address", key.ip, "error", err)
		return
	}
	if !begun {
		k.standing[key.ip] = standIn{key.holder, loan.Standby}
		for _, at := range slices.SortedFunc(maps.Keys(c.anchors), netip.AddrPort.Compare) {
			k.install(c.anchors[at])
		}
		k.Log.Info("standing in", "address", key.ip, "server", k.View.Servers[key.holder].Name, "anchors", len(c.anchors))
	}
}

// install leaves an anchor that it cannot change shut, for the takeover to reopen.
func (k *Keeper) install(spec media.Spec) {
	if k.relay.Install(spec) != nil {
		k.relay.Remove(spec.Anchor, spec.Call, ident.MaxEpoch)
	}
}

// LoanOver takes the verdict of that name.
func (k *Keeper) LoanOver(loan lease.Verdict) {
	if ip := loan.Standby.IP; k.standing[ip].Standby == loan.Standby {
		k.standDown(copyKey{loan.Incarnation, ip})
	}
}

func (k *Keeper) standDown(key copyKey) {
	if k.standing[key.ip].holder == key.holder {
		delete(k.standing, key.ip)
		k.service.StandDown(key.ip)
		k.Log.Info("no longer standing in", "address", key.ip)
	}
}

// Holding comes just before the server begins to hold an address. Anchors that it has opened as the standby of the last
// holder stay.
func (k *Keeper) Holding(address cluster.Address) {
	maps.DeleteFunc(k.unordered, func(at netip.AddrPort, _ ident.CallID) bool { return at.Addr() == address.IP })
	if standing, begun := k.standing[address.IP]; begun && standing.Epoch+1 == address.Epoch && !address.Planned {
		delete(k.standing, address.IP)
		for at, spec := range k.copies[copyKey{standing.holder, address.IP}].anchors {
			k.unordered[at] = spec.Call
		}
	}
	for key := range k.copies {
		if key.ip == address.IP {
			k.drop(key)
		}
	}
}

// MakeWay comes before each order for an anchor. A transfer or a pickup may have moved that to another call since it was
// copied, and its removal from the first was lost with the holder.
func (k *Keeper) MakeWay(order media.Spec) {
	if call, copied := k.unordered[order.Anchor]; copied {
		if delete(k.unordered, order.Anchor); call != order.Call {
			k.relay.Remove(order.Anchor, call, ident.MaxEpoch)
		}
	}
}

// NoteView forgets the copies of servers that have been removed.
func (k *Keeper) NoteView() {
	for _, ip := range slices.SortedFunc(maps.Keys(k.standing), netip.Addr.Compare) {
		if holder := k.standing[ip].holder; k.removed(holder) && k.View.Addresses[ip].Holder != k.Self {
			k.standDown(copyKey{holder, ip})
		}
	}
	maps.DeleteFunc(k.copies, func(key copyKey, _ *kept) bool {
		return k.removed(key.holder) && k.standing[key.ip].holder != key.holder
	})
}

func (k *Keeper) removed(inc ident.Incarnation) bool {
	_, listed := k.View.Servers[inc]
	return !listed && k.View.Fenced(inc)
}
