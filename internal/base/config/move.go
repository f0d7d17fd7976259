package config

import (
	"cmp"
	"time"
)

// longestMove is the most that addresses.move_time may be.
const longestMove = 2 * time.Minute

// Move is how long the network takes to deliver an address to a server that has asked for it.
type Move struct {
	Usual, Longest time.Duration
	// FlapWindow is the time in which it may freeze an address at its fifth move. It is 0 where it never does.
	FlapWindow time.Duration
}

// evpnFlapWindow is the default of RFC 7432 §15.1.
const evpnFlapWindow = 3 * time.Minute

// Move takes a hook for a cloud's, unless MoveTime says better. Clouds accept a request at once, and carry it out 2 to 20 s later.
func (a Addresses) Move() Move {
	if a.MoveTime == 0 && a.Mode == ModeHook {
		return Move{Usual: 2 * time.Second, Longest: 25 * time.Second}
	}
	move := Move{Usual: a.MoveTime, Longest: a.MoveTime}
	if a.Mode == ModeARP {
		move.FlapWindow = cmp.Or(a.FlapWindow, evpnFlapWindow)
	}
	return move
}

// Slow reports whether a move can outlast the time for which a server that hands an address over passes its audio on anyway.
func (m Move) Slow() bool { return m.Longest >= 200*time.Millisecond }

// Patience is how long a silent server is waited for before it is replaced. A stall that ends by then costs its own
// length instead of a move's, and a real loss costs that much more.
func (m Move) Patience() time.Duration { return min(m.Usual*3/10, 3*time.Second) }
