// Package address makes the network deliver a service address to the server that holds it.
// Who holds an address is decided in the store; this package only carries that out.
package address

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os/exec"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// Mover is one incarnation's way to take addresses. Hold and Release never wait: they are carried out in
// the background, in order for each address, and tried again until they succeed.
type Mover interface {
	// Expect tells the network once, where that costs one packet, to deliver an address here that nobody serves.
	// The machine does not answer for it, and a holder's announcements undo it.
	// The epoch is the one that the address is about to have.
	Expect(ip netip.Addr, epoch ident.Epoch)
	// Hold fails only for an address that this mode can never serve.
	Hold(ip netip.Addr, epoch ident.Epoch) error
	// Drawn reports whether the network delivers a held address here: a packet has come, or it was told and has had its time.
	Drawn(ip netip.Addr) bool
	// Missing returns the last time in which an address was off its interface, or had no BGP session, while it was held. That has no end while it lasts.
	Missing(ip netip.Addr) (from, to time.Time)
	// Fault says why a held address is not served. It is nil while the first attempt at each step is under way.
	Fault(ip netip.Addr) error
	// Unfit says why no further address could be drawn here.
	Unfit() error
	// Release stops speaking for the address at once. Packets for it are still received until a moment after its heir has drawn it.
	Release(ip netip.Addr)
	// Close releases every address, and returns when they are off the machine.
	Close()
}

// Ahead lets an heir draw an address before its holder hands it over. The Movers of floating addresses implement it.
type Ahead interface {
	// Draw asks the network for an address that will be held under the epoch, unless that has been done. The machine
	// does not answer for it. It goes on asking until Abandon, or through the Hold.
	Draw(ip netip.Addr, epoch ident.Epoch) cluster.Progress
	// StandIn is Draw for a standby, which also answers the neighbours that ask for the address.
	StandIn(ip netip.Addr, epoch ident.Epoch)
	Abandon(ip netip.Addr)
	// Watch calls OnArrived while packets come for an abandoned address, since a request that failed may yet take effect.
	Watch(ip netip.Addr) (stop func())
	// Yield stops asking for a held address, which is still served. It refuses while a request may be under way.
	Yield(ip netip.Addr) bool
	// Idle reports whether packets have stopped coming for a yielded address.
	Idle(ip netip.Addr) bool
	// Reclaim undoes Yield. If the heir's requests were refused, or while packets still come, the address needs no
	// request to stay here, and so one that fails is no Fault.
	Reclaim(ip netip.Addr, refused bool)
	// Unclaimed reports whether every request since the last Reclaim has failed.
	Unclaimed(ip netip.Addr) bool
}

// Gate is the part of an incarnation's gate that addresses need.
type Gate interface {
	Open() bool
	Mark(fd uintptr) error
	Guard(ip netip.Addr) error
	Mute(ip netip.Addr) error
	Unguard(ip netip.Addr) error
}

// Config configures a Mover.
type Config struct {
	config.Addresses
	Gate    Gate
	Link    *Link   // Of the Interface, if there is one.
	Routers Routers // For the bgp mode.
	// Leash, if set, changes a run of the hook so that it acts only under the lease, even if this process is stopped.
	Leash func(*exec.Cmd)
	// Tether, if set, changes one so that it ends with this process.
	Tether func(*exec.Cmd)
	// OnRestored, if set, is called, from any goroutine, when a held address was missing from the interface and has been put back.
	OnRestored func(ip netip.Addr)
	// Giving, if set, reports whether a released address has yet to be drawn by its heir. It lingers for as long.
	Giving func(ip netip.Addr) bool
	// OnArrived, if set, is called, from any goroutine, when the first packet has come after a move that takes time.
	OnArrived func(ip netip.Addr)
	// HookTimeout ends one run of the hook. If zero, it is twice the longest move, and at least 10 s.
	HookTimeout time.Duration
	Log         *slog.Logger
}

// New returns the Mover for the configured mode. It first removes the addresses that a dead process left behind.
func New(c Config) (Mover, error) {
	switch c.Mode {
	case config.ModeFixed:
		return newFixed(c.Link), nil
	case config.ModeLoopback:
		return bound{loopback: true}, nil
	case config.ModeARP:
		return newARP(c)
	case config.ModeBGP:
		return newRouted(c)
	case config.ModeHook:
		return newHook(c)
	}
	return nil, fmt.Errorf("unknown address mode %q", c.Mode)
}

// bound serves the modes in which binding a socket is all that it takes.
type bound struct {
	loopback bool
	link     *Link
}

func (b bound) Hold(ip netip.Addr, _ ident.Epoch) error {
	if b.loopback && !ip.IsLoopback() {
		return fmt.Errorf("%s is not a loopback address", ip)
	}
	return nil
}

func (bound) Missing(netip.Addr) (from, to time.Time) { return from, to }

func (b bound) Unfit() error                 { return b.link.Fault() }
func (bound) Fault(netip.Addr) error         { return nil }
func (bound) Drawn(netip.Addr) bool          { return true }
func (bound) Expect(netip.Addr, ident.Epoch) {}
func (bound) Release(netip.Addr)             {}
func (bound) Close()                         {}
