// Package wiretime is the time at which something happened on the wire. A step may run long after its message has arrived,
// and what it sends waits for the store. So records take these times, and not the step's clock.
package wiretime

import "time"

// Time is that of an arrival or a departure.
type Time struct {
	at     time.Time
	unsent bool
}

// Arrival is for a message or an order that reached the cluster at the given time.
func Arrival(at time.Time) Time { return Time{at: at} }

// Departure is for the messages of a step that runs at the given time.
func Departure(step time.Time) Time { return Time{at: step, unsent: true} }

// Earliest returns the time itself, unless it is Unsent.
func (t Time) Earliest() time.Time { return t.at }

// Unsent reports whether it is a departure, whose true time only the next step knows.
func (t Time) Unsent() bool { return t.unsent }

// Sent returns the time as it is known once the messages of its step have left, which they did at the given time.
func (t Time) Sent(at time.Time) Time {
	if t.unsent && at.After(t.at) {
		return Time{at: at}
	}
	return Time{at: t.at}
}
