package registrar

import (
	"time"

	"stayline/internal/sip"
)

// seat has the bindings of the device behind one UDP flow, so that the next device there is not sent its calls.
type seat struct {
	flow    sip.Flow
	device  Occupant
	since   time.Time // When it was last known to have the flow.
	entries int
	ousted  bool // Another device has the flow, so the sweep removes these bindings.
}

// sit gives an entry the seat of its binding, and ousts the earlier of two devices on one flow.
func (r *Registrar) sit(e *entry, seen time.Time) {
	r.rise(e)
	if e.Flow.Transport.Reliable() {
		return
	}
	present := r.seats[e.Flow]
	if e.seat = present; present == nil || !present.device.Made(e.Sign()) {
		e.seat = &seat{flow: e.Flow, ousted: present != nil && seen.Before(present.since)}
	}
	e.seat.device.Learn(e.Sign())
	if e.seat.entries++; seen.After(e.seat.since) {
		e.seat.since = seen
	}
	if !e.seat.ousted && e.seat != present {
		if r.seats[e.Flow] = e.seat; present != nil {
			present.ousted = true
		}
	}
	if !e.seat.ousted && r.cfg.Seated != nil {
		r.cfg.Seated(e.Binding)
	}
}

// recognise completes a request's sign, so that an heir can tell from the bindings alone which are one device's.
func (r *Registrar) recognise(flow sip.Flow, sign Sign) Sign {
	if present := r.seats[flow]; present != nil && present.device.Made(sign) {
		return present.device.Complete(sign)
	}
	return sign
}

func (e *entry) ousted() bool { return e.seat != nil && e.seat.ousted }

func (r *Registrar) rise(e *entry) {
	if s := e.seat; s != nil {
		if s.entries--; s.entries == 0 && !s.ousted {
			delete(r.seats, s.flow)
		}
		e.seat = nil
	}
}
