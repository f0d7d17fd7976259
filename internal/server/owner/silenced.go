package owner

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

// A carrier that was silent at one server, and is heard at another within heardWithin, shows that the first gets none of its
// audio. That is spared the trunk's new calls for avoidFor, after which one tries it again.
const heardWithin, avoidFor = 600 * time.Millisecond, time.Minute

// deafServer is one that does not hear a trunk's carrier.
type deafServer struct {
	server ident.Incarnation
	trunk  string
}

// silenced is a call's last report of a silenced carrier.
type silenced struct {
	deafServer
	at time.Time
}

func (o *Owner) noteSilenced(c *hosted, a *anchor, report *media.Report) {
	here := deafServer{o.View.Addresses[report.Anchor.Addr()].Holder, a.spec.Trunk}
	switch last := c.silenced; {
	case report.Silenced > 0:
		c.silenced = silenced{here, o.Now()}
	case report.Flowing() && a.spec.Awaited && here.trunk == last.trunk && here.server != last.server && o.Now().Sub(last.at) < heardWithin:
		o.Log.Info("a carrier that was silent at a server is heard at another; if that repeats, check the server's firewall", "trunk", last.trunk, "server", o.View.Servers[last.server].Name)
		maps.DeleteFunc(o.deaf, func(_ deafServer, until time.Time) bool { return until.Before(o.Now()) })
		o.deaf[last.deafServer], c.silenced = o.Now().Add(avoidFor), silenced{}
	}
}

// anchorFor returns the address for a new anchor of a trunk's carrier.
func (o *Owner) anchorFor(wanted call.Allocation, usual netip.Addr) netip.Addr {
	trunk := wanted.Trunk
	deaf := func(ip netip.Addr) bool { return o.deaf[deafServer{o.View.Addresses[ip].Holder, trunk}].After(o.Now()) }
	if deaf(usual) && wanted.Near != usual { // A leg that names an address has tried the others itself.
		if other := o.View.AnchorAwayFrom(trunk, usual); other.IsValid() && !deaf(other) {
			return other
		}
	}
	return o.View.AnchorFor(trunk, usual)
}

// tellMissed gives a step to the calls on servers whose missed trunks have changed, or at which a missed trunk has moved.
func (o *Owner) tellMissed(before *cluster.View) {
	var changed []netip.Addr
	for ip, address := range o.View.Addresses {
		missed := o.View.Servers[address.Holder].Misses
		moved := func(trunk string) bool {
			pin, was := o.View.Trunks[trunk], before.Trunks[trunk]
			return !before.MissedAt(ip, trunk) || pin.IP != was.IP || pin.Registering() != was.Registering() || o.View.MissedAt(pin.IP, trunk) != before.MissedAt(pin.IP, trunk)
		}
		if slices.ContainsFunc(missed, moved) {
			changed = append(changed, ip)
		}
	}
	if len(changed) == 0 {
		return
	}
	for _, c := range o.sortedCalls() {
		if slices.ContainsFunc(changed, c.usesAddress) {
			o.Loop.Post(func() {
				if o.runs(c) {
					o.feed(c, call.Tick{})
				}
			})
		}
	}
}
