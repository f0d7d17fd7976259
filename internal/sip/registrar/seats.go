package registrar

import (
	"time"

	"stayline/internal/sip"
)

// seat is the device behind one UDP flow through a NAT. When a phone is switched off, the NAT may give its port to
// another, which would then be sent the first one's calls. The two differ in the private address in their Via,
// while the lines of one phone, and the phones behind one proxy, share theirs.
type seat struct {
	flow    sip.Flow
	sentBy  string
	since   time.Time // When it was last known to have the flow.
	entries int
	ousted  bool // Another device has the flow, so the sweep removes these bindings.
}

// sit gives an entry the seat of its binding, and ousts the earlier of two devices on one flow.
func (r *Registrar) sit(e *entry, seen time.Time) {
	r.rise(e)
	if e.SentBy == "" {
		return
	}
	present := r.seats[e.Flow]
	if e.seat = present; present == nil || present.sentBy != e.SentBy {
		e.seat = &seat{flow: e.Flow, sentBy: e.SentBy, ousted: present != nil && seen.Before(present.since)}
	}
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

func (e *entry) ousted() bool { return e.seat != nil && e.seat.ousted }

func (r *Registrar) rise(e *entry) {
	if s := e.seat; s != nil {
		if s.entries--; s.entries == 0 && !s.ousted {
			delete(r.seats, s.flow)
		}
		e.seat = nil
	}
}
