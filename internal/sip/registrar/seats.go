package registrar

import (
	"slices"
	"time"

	"stayline/internal/sip"
)

// seat has the bindings of the device behind one UDP flow, so that the next device there is not sent its calls.
type seat struct {
	flow    sip.Flow
	device  Occupant
	since   time.Time // When it was last known to have the flow.
	entries []*entry
	ousted  bool // Another device has the flow, so these bindings are to be removed.
	inquiry *inquiry
	mapping mapping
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
	if e.seat.entries = append(e.seat.entries, e); seen.After(e.seat.since) {
		e.seat.since = seen
	}
	if !e.seat.ousted && e.seat != present {
		if r.seats[e.Flow] = e.seat; present != nil {
			r.oust(present)
		}
	}
	if !e.seat.ousted && r.cfg.Seated != nil {
		r.cfg.Seated(e.Binding)
	}
}

// oust does not wait for the sweep, since calls go to the new device until the store has been told.
func (r *Registrar) oust(s *seat) {
	s.ousted = true
	r.cfg.Loop.Post(func() {
		for _, e := range slices.Clone(s.entries) {
			if len(e.phone.jobs) == 0 {
				r.removeIfDue(e)
			}
		}
	})
}

// vacate ousts a seat that has no successor yet.
func (r *Registrar) vacate(s *seat) {
	delete(r.seats, s.flow)
	if r.oust(s); r.cfg.Vacated != nil {
		r.cfg.Vacated(s.flow)
	}
}

// recognise completes a request's sign, so that an heir can tell from the bindings alone which are one device's. A new
// line is taken for the same device's, unless it is the first to register since the NAT's mapping lapsed.
func (r *Registrar) recognise(flow sip.Flow, sign Sign) Sign {
	present := r.seats[flow]
	switch {
	case present == nil || !present.device.Made(sign):
		return sign
	case present.device.Has(sign):
		present.mapping.silentAt = time.Time{}
	case present.mapping.justLapsed(r.cfg.Loop.Now()) && !present.device.public && len(present.entries) <= maxLines:
		r.vacate(present)
		return sign
	}
	return present.device.Complete(sign)
}

func (e *entry) ousted() bool { return e.seat != nil && e.seat.ousted }

func (r *Registrar) rise(e *entry) {
	if s := e.seat; s != nil {
		if s.entries = slices.DeleteFunc(s.entries, func(other *entry) bool { return other == e }); len(s.entries) == 0 && !s.ousted {
			delete(r.seats, s.flow)
		}
		e.seat = nil
	}
}
