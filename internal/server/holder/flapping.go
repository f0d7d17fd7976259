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

// flaps has the recent moves of each address, as far as this server has seen them.
type flaps map[netip.Addr]*recentMoves

type recentMoves struct {
	epoch ident.Epoch
	at    []time.Time // The last few, oldest first.
}

func (f flaps) note(view *cluster.View, now time.Time) {
	for ip, address := range view.Addresses {
		moves := f[ip]
		if moves == nil {
			moves = &recentMoves{epoch: address.Epoch}
			f[ip] = moves
		}
		for ; moves.epoch < address.Epoch; moves.epoch++ {
			moves.at = append(moves.at[max(0, len(moves.at)-mostMoves):], now)
		}
	}
}

// mustRest reports whether an address that a fault has brought here would flap by going home. The window began at since.
func (f flaps) mustRest(address cluster.Address, since time.Time) bool {
	moves := f[address.IP]
	return !address.Planned && moves != nil && len(moves.at) > mostMoves && moves.at[0].After(since)
}
