package owner

import (
	"slices"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/leg"
	"stayline/internal/sip/trunk"
)

// Bookings lists, by trunk, the re-INVITEs that wait for their carrier's turn, the next first.
func (o *Owner) Bookings() map[string][]trunk.Booking {
	all := map[string][]trunk.Booking{}
	for _, c := range o.sortedCalls() {
		g, started := c.machine.(*guarded)
		if !started || !o.runs(c) || c.broken {
			continue
		}
		booker, books := g.machine.(call.Booker)
		if !books {
			continue
		}
		for _, b := range get(g, booker.Bookings) {
			all[b.Trunk] = append(all[b.Trunk], trunk.Booking{At: b.At, Silent: b.Urgency == leg.Silent, Patient: b.Urgency == leg.Patient, Move: func(to time.Time) bool {
				moved := o.runs(c) && get(g, func() bool { return booker.Rebook(b, to) })
				if moved {
					b.At = to
					o.feed(c, call.Tick{})
				}
				return moved
			}})
		}
	}
	for _, bookings := range all {
		slices.SortStableFunc(bookings, func(a, b trunk.Booking) int { return a.At.Compare(b.At) })
	}
	return all
}
