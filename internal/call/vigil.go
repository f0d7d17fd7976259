package call

import (
	"time"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip/txn"
)

// A host that has responded to an emergency call may still be dead, or stuck. Cancelling could lose a call that is
// merely slow, or its place in a queue. So the next host is tried beside it, and the first answer wins.
const (
	// emergencyToRing and emergencyToAnswer are how long a host has the call to itself.
	emergencyToRing   = 8 * time.Second
	emergencyToAnswer = 45 * time.Second
	// emergencyLastWait more without ringing, and the host is given up.
	emergencyLastWait = 52 * time.Second
)

// keepVigil moves on each of the hunt's emergency legs whose time has come.
func (d *dialler) keepVigil(s *step) {
	for _, l := range s.Legs {
		v := &l.Place.Vigil
		if d == nil || !l.Calling() || !txn.Expired(&v.Until, s.Now) {
			continue
		}
		if v.Overdue {
			d.failed(s, l, routing.Unavailable, true)
		} else if v.Overdue = true; !v.Rang {
			v.Until = s.Now.Add(emergencyLastWait)
		}
	}
}

// noteRinging does nothing for a leg without a vigil.
func noteRinging(v *leg.Vigil, now time.Time) {
	if v.Until.IsZero() || v.Rang {
		return
	}
	if v.Rang, v.Until = true, now.Add(emergencyToAnswer); v.Overdue {
		v.Until = time.Time{}
	}
}
