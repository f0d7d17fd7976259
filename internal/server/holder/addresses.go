// Package holder is a server's side of the service addresses: it holds them, carries out owners' orders on them, and
// hands them to other servers.
package holder

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
	"stayline/internal/store"
)

// Service starts and stops everything else that serves a service address: the IP itself, the SIP sockets,
// the relay, the registrations and the trunks.
type Service interface {
	// Expect draws a lost server's floating address here ahead of Hold. Nothing is served, and nothing needs undoing.
	Expect(ip netip.Addr)
	// Hold starts all but the trunks, which wait for Confirm: they need the store to show this server as the holder.
	// Whatever writes to the ledger takes the address from Hold. A write under the later revision of Confirm would shut the others out.
	Hold(address cluster.Address)
	Confirm(address cluster.Address)
	// Overhear has the Release that follows go on taking the datagrams that reach this server, while the network follows the heir.
	Overhear(ip netip.Addr)
	// Release has no heir for an address that is retired.
	Release(ip netip.Addr, heir ident.Incarnation)
}

// Takeover is what the holder needs to know of lost servers, and tells of their addresses.
type Takeover interface {
	IsQuiet(inc ident.Incarnation) bool
	ReportedAt(inc ident.Incarnation) time.Time
	Inherited(ip netip.Addr)
}

// An address that changes hands within seamless delays no message by more than one lost copy does.
const seamless = 400 * time.Millisecond

// AddressesConfig is what Addresses needs.
type AddressesConfig struct {
	*part.Env
	// Own are the addresses that this node brings: their IP, Fixed and Public.
	Own         []cluster.Address
	Move        config.Move
	Service     Service
	Takeover    Takeover
	Undelivered Undelivered
	// AbsentUntil returns the end of the last time in which this server may have missed the ends' messages.
	AbsentUntil func() time.Time
	// OnHandover, if set, is told when an address begins to leave, and whether that is because it was not served.
	OnHandover func(ip netip.Addr, refused bool)
	// Answering, if set, says how many of a held address's phones are known to answer probes.
	Answering func(ip netip.Addr) int
}

// Addresses are the service addresses that the server holds.
type Addresses struct {
	AddressesConfig

	held map[netip.Addr]heldAddress
	// given is the last epoch given up at each address. It is never held again, whatever becomes of the write.
	given map[netip.Addr]ident.Epoch
	// heirs has the server to which each address was last given.
	heirs map[netip.Addr]ident.Incarnation
	// handovers has what the next holder is to be told of each address that is being given up, or last was.
	handovers map[netip.Addr]cluster.Handover
	// refused has the addresses that are being given up, or last were, because they were not served, with their new Refusals.
	refused map[netip.Addr]int
	// drawnAway has the addresses that are being given up, or last were, to an heir that has drawn them already.
	drawnAway map[netip.Addr]bool
	// home4 and home6 serve Home under homeView, which is nil once the held addresses have changed.
	home4, home6 netip.Addr
	homeView     *cluster.View
}

type heldAddress struct {
	epoch     ident.Epoch
	confirmed bool
	// travels says that the network still delivers it to the server that handed it over, which takes no more messages.
	travels bool
	// inherited is when it came from another holder; zero for the first.
	inherited time.Time
	// missedUntil is the end of the last time in which earlier holders may have missed the ends' messages.
	missedUntil time.Time
	// unreadSince is when its last holder stopped reading it, if the move was seamless.
	unreadSince time.Time
	// wantedSince is when a planned move began to wait for a lull.
	wantedSince time.Time
	// neededUntil is when the last end that is known to wait has been moved off it in a drain.
	// busyUntil is a moment after it last had an INVITE that its leaving would cut.
	busyUntil   time.Time
	neededUntil time.Time
}

// NewAddresses returns Addresses that hold nothing yet.
func NewAddresses(cfg AddressesConfig) *Addresses {
	return &Addresses{
		AddressesConfig: cfg, held: map[netip.Addr]heldAddress{}, given: map[netip.Addr]ident.Epoch{}, refused: map[netip.Addr]int{},
		handovers: map[netip.Addr]cluster.Handover{}, drawnAway: map[netip.Addr]bool{}, heirs: map[netip.Addr]ident.Incarnation{},
	}
}

// Claim writes this server in as the holder of what is new, orphaned or no longer as configured.
func (a *Addresses) Claim() {
	for _, own := range a.Own {
		stored, known := a.View.Addresses[own.IP]
		switch {
		case !known:
			own.Home = a.Name
			a.pass(own, a.Self, false)
		case a.Holds(own.IP) && (stored.Home != a.Name || stored.Fixed != own.Fixed || stored.Public != own.Public):
			stored.Home, stored.Fixed, stored.Public = a.Name, own.Fixed, own.Public
			a.give(stored, a.Self)
		}
	}
	for _, address := range a.View.SortedAddresses() {
		switch {
		case a.Takeover.IsQuiet(address.Holder) && a.Plan.Holder(address.IP) == a.Self:
			a.inherit(address)
		case address.Holder != a.Self:
		case a.retired(address):
			a.release(address.IP, 0)
			a.Root.Write(store.Txn{
				If:   []store.Cond{{Key: address.Key(), Rev: address.Rev}},
				Then: append([]store.Op{{Key: address.Key(), Delete: true}, registrar.Retire(address.IP), marks.Retire(address.IP)}, marks.Depart(address)...),
			})
		case address.Epoch <= a.given[address.IP]:
			// Either the write that gave it away is on its way, or its heir died first.
			a.pass(address, a.heirAgain(address.IP), true)
		case address.From != 0:
			a.rewrite(address)
		}
	}
}

// heirAgain keeps to an address's heir while that takes work, since the relay goes by that heir's word that the address has not moved.
func (a *Addresses) heirAgain(ip netip.Addr) ident.Incarnation {
	if heir := a.heirs[ip]; a.View.Live(heir) && a.View.Servers[heir].Relieves() {
		return heir
	}
	return a.Plan.Holder(ip)
}

// Arrived tells the giver of a held address that the network now delivers it here.
func (a *Addresses) Arrived(address cluster.Address) {
	address.Giver = 0
	a.rewrite(address)
}

func (a *Addresses) rewrite(address cluster.Address) {
	a.Root.Write(store.Txn{If: []store.Cond{{Key: address.Key(), Rev: address.Rev}}, Then: []store.Op{a.put(address)}, Urgent: true})
}

// put carries over since when the address has been reachable, if it is so before and after the write.
func (a *Addresses) put(address cluster.Address) store.Op {
	stays := a.View.Reachable(address.IP) && a.View.Servers[address.Holder].Draws(address)
	if address.ReachedRev = 0; !address.Fixed && stays {
		address.ReachedRev = a.View.Addresses[address.IP].ReachableSince()
	}
	return store.Op{Key: address.Key(), Value: codec.Encode(address)}
}

// inherit writes this server in for a holder that is quiet, and whose fence named no heir that is left.
func (a *Addresses) inherit(address cluster.Address) {
	switch {
	case a.Root.Writes(address.Key()):
	case address.Fixed: // No audio waits for it, so it goes behind the claims.
		a.Loop.Post(func() { a.pass(address, a.Self, false) })
	default:
		a.pass(address, a.Self, false)
		// The ends' next packets come while the write is under way. They would not keep until a slow one is done.
		if a.Now().Sub(a.Takeover.ReportedAt(address.Holder)) < a.QuickWrite() {
			a.Service.Expect(address.IP)
		}
	}
}

// retired reports whether this node brought the address and no longer lists it.
func (a *Addresses) retired(address cluster.Address) bool {
	return address.Home == a.Name && !slices.ContainsFunc(a.Own, func(own cluster.Address) bool { return own.IP == address.IP })
}

// pass raises the address's epoch, unless it or the heir has changed in the store.
func (a *Addresses) pass(address cluster.Address, to ident.Incarnation, planned bool) {
	heir := a.View.Servers[to]
	conditions := []store.Cond{{Key: address.Key(), Rev: address.Rev}, {Key: heir.Key(), Rev: heir.Rev}}
	switch {
	case !planned || address.From != 0:
		address.SettledRev = 0
	case !address.Planned:
		address.SettledRev = address.Rev
	}
	if address.Refusals, address.Handover = a.refused[address.IP], a.handovers[address.IP]; !planned {
		address.Refusals, address.Handover = 0, cluster.Handover{At: a.View.Servers[address.Holder].HeardAt}
	}
	switch {
	case address.Fixed || heir.Mode == config.ModeFixed || !heir.Draws(address) || heir.Mode != config.ModeHook && !a.Move.Slow() || planned && a.drawnAway[address.IP]:
		address.Giver = 0
	case planned && to != a.Self:
		address.Giver = cmp.Or(address.Giver, a.Self) // If there is one, the network never left it.
	}
	address.Holder, address.Planned = to, planned
	address.Epoch = max(address.Epoch, a.given[address.IP]) + 1
	ops := []store.Op{a.put(address)}
	if planned {
		ops = append(ops, marks.Depart(address)...)
	}
	a.Root.Write(store.Txn{If: conditions, Then: ops, Urgent: true})
}

// give stops using the address before the write is sent, since the write may commit at any later time.
func (a *Addresses) give(address cluster.Address, to ident.Incarnation) {
	a.beginHandover(address.IP)
	// After an outage a message may be a late copy, which only the address's holder knows how to date.
	if !address.Fixed && a.refused[address.IP] == 0 && a.Holds(address.IP) && a.Now().Sub(a.handovers[address.IP].MissedUntil) > txn.Timeout {
		a.Service.Overhear(address.IP)
	}
	a.release(address.IP, to)
	a.pass(address, to, true)
}

// beginHandover notes that some of the ends' messages to an address are no longer taken, unless that is known.
func (a *Addresses) beginHandover(ip netip.Addr) {
	if _, begun := a.handovers[ip]; begun {
		return
	}
	handover := cluster.Handover{At: a.Now(), MissedUntil: txn.Latest(a.MissedUntil(ip), a.Concerning(ip, a.AbsentUntil()))}
	if a.Answering != nil {
		handover.Answering = a.Answering(ip)
	}
	if a.handovers[ip] = level.Trim(a.View.Level, handover); a.OnHandover != nil {
		a.OnHandover(ip, a.refused[ip] > 0)
	}
}

func (a *Addresses) release(ip netip.Addr, heir ident.Incarnation) {
	if held, holds := a.held[ip]; holds {
		a.given[ip], a.heirs[ip] = held.epoch, heir
		delete(a.held, ip)
		a.homeView = nil
		a.Service.Release(ip, heir)
		a.Log.Info("address released", "address", ip, "epoch", held.epoch)
	}
}

// Hold starts to serve the addresses that the view gives to this server.
func (a *Addresses) Hold() {
	for _, address := range a.View.SortedAddresses() {
		if address.Holder != a.Self || address.Epoch <= a.given[address.IP] || a.retired(address) {
			continue
		}
		if !a.Holds(address.IP) {
			a.hold(address)
		}
		if held := a.held[address.IP]; !held.confirmed && address.From == 0 && address.Giver == 0 {
			held.confirmed = true
			a.held[address.IP] = held
			a.Service.Confirm(address)
		}
	}
}

func (a *Addresses) hold(address cluster.Address) {
	held := heldAddress{epoch: address.Epoch}
	if address.Epoch > 1 {
		held.inherited, held.missedUntil = a.Now(), a.Now()
	}
	if address.Planned && !address.Fixed && address.Refusals == 0 && address.Giver == 0 && a.Now().Sub(address.Handover.At) < seamless {
		held.missedUntil, held.unreadSince = address.Handover.MissedUntil, address.Handover.At
	}
	if held.travels = address.Planned && !address.Fixed && a.Move.Usual > 0 && !a.Move.Slow(); held.travels {
		a.Loop.After(a.Move.Usual, func() { a.travelled(address) })
	}
	delete(a.handovers, address.IP)
	a.held[address.IP], a.homeView = held, nil
	delete(a.refused, address.IP)
	delete(a.drawnAway, address.IP)
	a.Service.Hold(address)
	a.Takeover.Inherited(address.IP)
	a.Log.Info("address held", "address", address.IP, "epoch", address.Epoch)
}

func (a *Addresses) travelled(address cluster.Address) {
	if held := a.held[address.IP]; held.epoch == address.Epoch {
		held.travels = false
		a.held[address.IP] = held
		a.Reconcile()
	}
}

// Served reports whether each address that this node brings has a live holder.
func (a *Addresses) Served() bool {
	return !slices.ContainsFunc(a.Own, func(own cluster.Address) bool {
		holder := a.View.Addresses[own.IP].Holder
		return !a.View.Live(holder) || holder == a.Self && !a.Holds(own.IP)
	})
}

// Holds reports whether this server serves the address.
func (a *Addresses) Holds(ip netip.Addr) bool {
	_, holds := a.held[ip]
	return holds
}

// HoldsAny reports whether this server serves any address.
func (a *Addresses) HoldsAny() bool { return len(a.held) > 0 }

// InheritedAt returns when a held address came from another holder, or zero.
func (a *Addresses) InheritedAt(ip netip.Addr) time.Time { return a.held[ip].inherited }

// MissedUntil returns the end of the last time in which a held address's earlier holders may have missed the ends'
// messages, or zero.
func (a *Addresses) MissedUntil(ip netip.Addr) time.Time { return a.held[ip].missedUntil }

// SlowMove returns the time in which nobody served a held address, if it was handed over and that was not seamless.
func (a *Addresses) SlowMove(ip netip.Addr) (from, to time.Time) {
	if held, address := a.held[ip], a.View.Addresses[ip]; address.Planned && held.unreadSince.IsZero() && !address.Handover.At.IsZero() {
		return address.Handover.At, held.inherited
	}
	return time.Time{}, time.Time{}
}

// Concerning returns the end of a time in which this server may have missed the ends' messages, or zero if the address
// came here so late that its move was seamless all the same.
func (a *Addresses) Concerning(ip netip.Addr, absentUntil time.Time) time.Time {
	if since := a.held[ip].unreadSince; !since.IsZero() && absentUntil.Sub(since) < seamless {
		return time.Time{}
	}
	return absentUntil
}

// MayBeThird reports whether a datagram's first or second copy would have come in a seamless move, had it been the third.
// The network need then have lost only one.
func (a *Addresses) MayBeThird(ip netip.Addr, at time.Time) bool {
	const slack = 50 * time.Millisecond // For an end's timer and the announcement.
	held := a.held[ip]
	return !held.unreadSince.IsZero() && slices.ContainsFunc([]time.Duration{2 * txn.T1, 3 * txn.T1}, func(before time.Duration) bool {
		copyAt := at.Add(-before)
		return copyAt.Sub(held.unreadSince) > -slack && copyAt.Sub(held.inherited) < slack
	})
}

func (a *Addresses) sorted() []netip.Addr {
	return slices.SortedFunc(maps.Keys(a.held), netip.Addr.Compare)
}
