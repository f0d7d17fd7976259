package node

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/cluster/address"
	"stayline/internal/cluster/gate"
	"stayline/internal/media/relay"
	"stayline/internal/server/health"
)

// Expect implements holder.Service.
func (in *incarnation) Expect(ip netip.Addr) {
	in.relay.Expect(ip)
	in.mover.Expect(ip, in.view.Addresses[ip].Epoch+1)
}

// Hold implements holder.Service.
func (in *incarnation) Hold(held cluster.Address) {
	reachable := in.view.Reachable(held.IP)
	in.registrarLoop.Post(func() { in.registrar.Hold(held, reachable) }) // Ahead of the REGISTERs that come with connections.
	in.lampLoop.Post(func() { in.lamps.Hold(held) })
	in.borrower.end(held.IP)
	_ = in.gate.Keep(held.IP) // openAddress tries again, and reports a failure.
	if held.From != 0 {       // The announcement need not wait for the kernel to have the address.
		in.relay.Expect(held.IP)
		in.mover.Expect(held.IP, held.Epoch)
	}
	if reachable {
		if err := in.openAddress(held); err != nil {
			in.log.Error("an address cannot be served yet", "address", held.IP, "error", err)
		}
	}
}

// openAddress is safe to repeat.
func (in *incarnation) openAddress(held cluster.Address) error {
	// A connection cannot be adopted without a route to its phone. The attempt would end it, where the next holder can go on.
	err := cmp.Or(in.gate.Keep(held.IP), in.mover.Hold(held.IP, held.Epoch), in.relay.Hold(held.IP), in.device.Fault())
	if err == nil {
		err = in.transport.Hold(held)
	}
	if in.unopened[held.IP] = held; err == nil {
		delete(in.unopened, held.IP)
	}
	return err
}

// Mend implements health.Service.
func (in *incarnation) Mend(ip netip.Addr) error {
	if held, failed := in.unopened[ip]; failed {
		if err := in.openAddress(held); err != nil {
			return err
		}
	}
	if in.node.cfg.Addresses.Mode == config.ModeLoopback { // A last holder that is frozen keeps the TCP port from every heir.
		return nil
	}
	return cmp.Or(in.mover.Fault(ip), in.transport.Deaf(ip))
}

// Unfit implements health.Service.
func (in *incarnation) Unfit() error { return in.mover.Unfit() }

// Routed implements health.Service.
func (in *incarnation) Routed(ip netip.Addr) bool {
	return in.node.routers == nil || in.node.routers.Carry(ip)
}

// openMover ends the incarnation when its interface is deleted, since its sockets and filters are bound to that.
func (in *incarnation) openMover() (err error) {
	n := in.node
	settings := address.Config{Addresses: n.cfg.Addresses, Gate: in.gate, Routers: n.routers, Leash: n.page.Leash, Tether: n.page.Tether, OnRestored: onAddressRestored, Log: n.log}
	settings.Giving = func(ip netip.Addr) bool { // Its first call follows a Hold, and so the join.
		stored := n.view.Load().Addresses[ip]
		return stored.Holder == in.self.Incarnation || stored.Giver == in.self.Incarnation
	}
	settings.OnArrived = func(ip netip.Addr) { in.loop.Hurry(func() { in.server.Arrived(ip) }) }
	if settings.Interface != "" {
		settings.Link, err = address.WatchLink(in.ctx, settings.Interface, func() {
			n.log.Warn("the interface of the service addresses has been deleted; giving up the lease", "interface", settings.Interface)
			trouble.Node.Raise(health.Unserved, "the interface "+settings.Interface+" was deleted, so the server began afresh")
			in.linkGone.Store(true)
			in.end()
		})
	}
	if in.device = settings.Link; err == nil {
		in.mover, err = address.New(settings)
	}
	return err
}

// awaitNetwork returns once an address could be served here, or false when ctx ends. An interface that the node has
// never had is a mistake in its file, and is not waited for.
func (n *node) awaitNetwork(ctx context.Context, again bool) bool {
	for name := n.cfg.Addresses.Interface; ctx.Err() == nil; clock.Pause(ctx, pollEvery) {
		if again && name != "" {
			if _, err := net.InterfaceByName(name); err != nil {
				trouble.Node.Raise(health.Unserved, "the interface "+name+" is missing")
				continue
			}
		}
		if n.routers == nil || n.routers.Up() {
			return true
		}
	}
	return false
}

// Confirm implements holder.Service.
func (in *incarnation) Confirm(held cluster.Address) {
	in.trunks.Hold(held)
}

// Drawn implements health.Service.
func (in *incarnation) Drawn(ip netip.Addr) bool { return in.mover.Drawn(ip) }

// Missing implements server.Addresses.
func (in *incarnation) Missing(ip netip.Addr) (from, to time.Time) { return in.mover.Missing(ip) }

// Overhear implements holder.Service.
func (in *incarnation) Overhear(ip netip.Addr) { in.transport.Overhear(ip) }

// Release implements holder.Service.
func (in *incarnation) Release(ip netip.Addr, heir ident.Incarnation) {
	delete(in.unopened, ip)
	in.trunks.Release(ip)
	if next, known := in.view.Servers[heir]; known && next.Draws(in.view.Addresses[ip]) {
		in.transport.Release(ip)
	} else {
		in.transport.Retire(ip)
	}
	in.relay.Release(ip, heir)
	in.mover.Release(ip)
	in.registrarLoop.Post(func() { in.registrar.Release(ip) })
	in.lampLoop.Post(func() { in.lamps.Release(ip) })
}

// drawingAhead is a holder.Network that passes the audio of an address which has come early on to its holder.
type drawingAhead struct {
	address.Ahead
	relay *relay.Relay
	gate  *gate.Keeper
}

func (in *incarnation) network() drawingAhead {
	ahead, _ := in.mover.(address.Ahead) // The other modes have no slow moves.
	return drawingAhead{ahead, in.relay, in.gate}
}

func (d drawingAhead) Draw(ip netip.Addr, epoch ident.Epoch) cluster.Progress {
	if d.gate.Keep(ip) != nil { // An old loan would stop the announcements.
		return cluster.Failing
	}
	d.relay.ExpectAhead(ip)
	return d.Ahead.Draw(ip, epoch)
}
