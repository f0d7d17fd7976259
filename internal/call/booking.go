package call

import (
	"time"

	"stayline/internal/call/leg"
)

// Booking is a carrier's turn for which a leg's re-INVITE waits.
type Booking struct {
	Leg     LegID
	Trunk   string
	At      time.Time
	Urgency leg.Urgency
}

// Booker is a Machine whose re-INVITEs can take other turns.
type Booker interface {
	Bookings() []Booking
	// Rebook replaces a booking that the call still has, and must be followed by a Tick.
	Rebook(booking Booking, turn time.Time) bool
}

var _ Booker = (*call)(nil)

func (c *call) Bookings() (bookings []Booking) {
	for _, l := range c.Legs {
		if at := l.Booked(); !at.IsZero() {
			bookings = append(bookings, Booking{l.ID, l.Trunk, at, l.Urgency()})
		}
	}
	return bookings
}

func (c *call) Rebook(booking Booking, turn time.Time) bool {
	for _, l := range c.Legs {
		if l.ID == booking.Leg && l.Booked().Equal(booking.At) {
			l.Rebook(turn)
			return true
		}
	}
	return false
}
