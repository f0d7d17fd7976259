package address

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/cluster/bgp"
)

// expectFor is how long the route to an address that was expected stays, if the address does not come.
const expectFor = time.Second

var errNoSession = errors.New("it has no BGP session with any router")

// Routers are a node's BGP sessions.
type Routers interface {
	Up() bool
	// Carry reports whether a session of the address's family is up.
	Carry(ip netip.Addr) bool
	Announce(ip netip.Addr, rank bgp.Rank) error
	Withdraw(ip netip.Addr, rank bgp.Rank) error
}

// A holder outranks whoever expected the address, and both outrank every earlier holder. So an announcement that a
// frozen server makes late, or never withdraws, changes nothing.
func heldRank(epoch ident.Epoch) bgp.Rank     { return 2 * bgp.Rank(epoch) }
func expectedRank(epoch ident.Epoch) bgp.Rank { return heldRank(epoch) - 1 }

// routes draws addresses by announcing them.
type routes struct {
	*floating
	routers Routers
}

func newRouted(c Config) (Mover, error) {
	if c.Routers == nil {
		return nil, errors.New("the bgp mode needs sessions with routers")
	}
	f, err := newFloating(c)
	if err != nil {
		return nil, err
	}
	r := routes{f, c.Routers}
	f.attract, f.expected = r.hold, r.expect
	f.unfit = func() error {
		if !c.Routers.Up() {
			return errNoSession
		}
		return c.Link.Fault()
	}
	f.unrouted = func(ip netip.Addr) error {
		if !c.Routers.Carry(ip) {
			return fmt.Errorf("%w over %s", errNoSession, inet.FamilyName(ip))
		}
		return nil
	}
	// The route goes only after the address has lingered, so a planned move never leaves the routers without one.
	f.released = func(t *tenure) { r.withdraw(t.ip, heldRank(t.epoch)) }
	return f, nil
}

func (r routes) hold(d *draw) {
	select {
	case <-d.held:
	default:
		defer r.withdraw(d.ip, expectedRank(d.epoch))
		r.announce(d, expectedRank(d.epoch))
	}
	select {
	case <-d.held:
		r.announce(d, heldRank(d.epoch))
		r.watchSessions(d)
	case <-d.ctx.Done():
	}
}

// watchSessions notes when no router has the address, until the draw ends.
func (r routes) watchSessions(d *draw) {
	for ; d.ctx.Err() == nil; clock.Pause(d.ctx, watchEvery) {
		if now := clock.Now(); r.routers.Carry(d.ip) {
			d.routed.found(now, now)
		} else {
			d.routed.foundGone()
		}
	}
	d.routed.end(clock.Now())
}

func (r routes) announce(d *draw, rank bgp.Rank) {
	r.retry(d.ctx, "announce", d.ip, &d.asking, func() error {
		if !r.awaitGate(d.ctx) {
			return d.ctx.Err()
		}
		return r.routers.Announce(d.ip, rank)
	})
	for d.ctx.Err() == nil && !r.routers.Carry(d.ip) {
		clock.Pause(d.ctx, gatePoll)
	}
	if d.ctx.Err() == nil {
		d.told(time.Now())
	}
}

func (r routes) expect(ip netip.Addr, epoch ident.Epoch) {
	go func() {
		if r.routers.Announce(ip, expectedRank(epoch)) == nil { // Hold announces it again.
			time.Sleep(expectFor)
			r.withdraw(ip, expectedRank(epoch))
		}
	}()
}

func (r routes) withdraw(ip netip.Addr, rank bgp.Rank) {
	if err := r.routers.Withdraw(ip, rank); err != nil {
		r.failed("withdraw", ip, err)
	}
}
