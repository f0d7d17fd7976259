package hunt

import "time"

// unrung keeps the call's saves out of a branch's ring time, until its first INVITE has left.
type unrung struct {
	steppedAt time.Time // Of the call's last step; zero once that INVITE has left.
	inviting  bool      // It leaves with that step.
}

// Inviting notes that an INVITE of the branch leaves with this step.
func (t *Tree) Inviting(i int) {
	for _, b := range t.Path(i) {
		b.unrung.inviting = true
	}
}

// Sent takes, at the start of a step, the time at which the messages of the last one left.
func (t *Tree) Sent(at, now time.Time) {
	for _, b := range t.Branches {
		if b.unrung.steppedAt.IsZero() {
			continue
		}
		if !b.Until.IsZero() && at.After(b.unrung.steppedAt) {
			b.Until = b.Until.Add(at.Sub(b.unrung.steppedAt))
		}
		if b.unrung.steppedAt = now; b.unrung.inviting {
			b.unrung = unrung{}
		}
	}
}
