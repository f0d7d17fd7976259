package holder

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// An EVPN fabric takes an address that ARP moves five times in its window for a duplicate, and freezes it where it is.
// One that has moved over mostMoves times stays with its heir, so that its return leaves room for another fault.
const mostMoves = 2

// Flaps has the recent moves of each address, as far as this process has seen them. It outlasts an incarnation, since the
// switches' count does.
type Flaps struct{ of map[netip.Addr]*recentMoves }

type recentMoves struct {
	epoch   ident.Epoch
	holder  ident.Incarnation
	faultAt time.Time   // Of the last move that a fault caused.
	at      []time.Time // The last few, oldest first.
}

func (f *Flaps) note(view *cluster.View, now time.Time) {
	if f.of == nil {
		f.of = map[netip.Addr]*recentMoves{}
	}
	for ip, address := range view.Addresses {
		moves := f.of[ip]
		if moves == nil {
			moves = &recentMoves{epoch: address.Epoch}
			f.of[ip] = moves
		}
		if moves.epoch < address.Epoch && (!address.Planned || address.Refusals > 0 || view.Servers[moves.holder].Standing == cluster.Unanswered) {
			moves.faultAt = now
		}
		for moves.holder = address.Holder; moves.epoch < address.Epoch; moves.epoch++ {
			moves.at = append(moves.at[max(0, len(moves.at)-mostMoves):], now)
		}
	}
}

// mustRest reports whether an address that a fault has lately moved would flap by going home. The window began at since.
func (f *Flaps) mustRest(address cluster.Address, since time.Time) bool {
	moves := f.of[address.IP]
	return moves != nil && moves.faultAt.After(since) && len(moves.at) > mostMoves && moves.at[0].After(since)
}
