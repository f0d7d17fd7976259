package call

import (
	"slices"
	"time"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/sip/txn"
)

// A host that has responded to an emergency call may still be dead, or stuck. Cancelling could lose a call that is
// merely slow, or its place in a queue. So the next host is tried beside it, the first answer wins, and only a host
// that gives no sign of life is given up.
const (
	// emergencyToRing and emergencyToAnswer are how long a host has the call to itself.
	emergencyToRing   = 8 * time.Second
	emergencyToAnswer = 45 * time.Second
	// A host is looked at every vigilRound. It is asked from its roundsToAsk'th quiet round on, and given up at roundsToLive.
	vigilRound                = 10 * time.Second
	roundsToAsk, roundsToLive = 3, 6
)

func startVigil(now time.Time) leg.Vigil {
	return leg.Vigil{Until: now.Add(emergencyToRing), Round: now.Add(vigilRound)}
}

// keepVigil moves on each of the hunt's emergency legs whose time has come.
func (d *dialler) keepVigil(s *step) {
	for _, l := range s.Legs {
		v := &l.Place.Vigil
		if d == nil || !l.Calling() {
			continue
		}
		if !s.hearsService() && v.Rang && l.Session.Remote.Known() { // A host that rang beside it may have failed.
			d.passEarlyMedia(s, l)
		}
		v.Overdue = txn.Expired(&v.Until, s.Now) || v.Overdue
		if !txn.Expired(&v.Round, s.TakenUntil()) {
			continue
		}
		v.Round = s.Now.Add(vigilRound)
		switch quiet := l.Out.CountQuiet(s.On(l)); {
		case quiet >= roundsToLive && !answersProbes(s.View, l):
			d.failed(s, l, routing.Unavailable, true)
		case quiet >= roundsToAsk:
			l.Out.Ask(s.On(l))
		}
	}
}

// passOver has the next host tried beside an emergency leg that has had no response, since the way to it may be back first.
// It reports false for any other leg, and for one whose host is to be tried anew from its trunk's new address.
func (d *dialler) passOver(l *leg.Leg) bool {
	b := d.branchOf(l)
	l.Place.Vigil.Overdue = b.Target.Emergency && b.HasTried(l.Trunk, l.Path.Flow)
	return l.Place.Vigil.Overdue
}

// hearsService reports whether the caller has an emergency service's early media.
func (c *call) hearsService() bool {
	l := c.leg(c.Pair[1])
	return l != nil && l.Place.Emergency
}

// answersProbes covers a host that ignores copies of an INVITE.
func answersProbes(view *cluster.View, l *leg.Leg) bool {
	return slices.ContainsFunc(view.Trunks[l.Trunk].Hosts, func(host cluster.TrunkHost) bool {
		return host.Remote == l.Path.Flow.Remote && host.Health == cluster.HostUp
	})
}

// noteRinging does nothing for a leg without a vigil.
func noteRinging(v *leg.Vigil, now time.Time) {
	if v.Round.IsZero() || v.Rang {
		return
	}
	if v.Rang = true; !v.Overdue {
		v.Until = now.Add(emergencyToAnswer)
	}
}
