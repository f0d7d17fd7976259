package liveness

import (
	"time"

	"stayline/internal/sip/txn"
)

// An end repeats an unanswered BYE on a known timer (RFC 3261 §17.1.2.2), so the gaps between the first few copies tell
// their age. But the network may repeat any one of them late, and a frozen machine dates what it finds from its waking.
// So one gap is only a guess, which the next copy confirms or refutes.
const (
	// thirdCopy, fourthCopy and fifthCopy are how long after a request those are sent. Every later gap is T2.
	thirdCopy, fourthCopy, fifthCopy = 3 * txn.T1, 7 * txn.T1, 15 * txn.T1
	// keptCopies allows for two that mean nothing.
	keptCopies = 5
	// copySlack is how far an end's timer and the network may shift a copy, if one gap alone is to date a BYE.
	copySlack = 50 * time.Millisecond
	// runSlack is how far they may shift three copies against each other, which chance hardly gives.
	runSlack = 350 * time.Millisecond
)

// run is a guess at when a BYE was first sent, with how well the copies bear it out.
type run struct {
	sent time.Time
	// likely says that two copies follow its timer exactly, or three roughly.
	likely bool
	// sure says that no single stray datagram can have caused that.
	sure bool
	// refuted says that the last copy to come does not follow its timer.
	refuted bool
}

// nearestCopy returns the age at which an end sends the copy that is nearest to the given one.
func nearestCopy(age time.Duration) time.Duration {
	nearest := fifthCopy + max(0, age-fifthCopy).Round(txn.T2)
	for _, early := range [...]time.Duration{0, txn.T1, thirdCopy, fourthCopy} {
		if (age - early).Abs() < (age - nearest).Abs() {
			nearest = early
		}
	}
	return nearest
}

// runFrom takes the given copy to have been of the given age.
func (b *bye) runFrom(i int, age time.Duration) run {
	first, base := b.first(), &b.copies[i]
	r := run{sent: base.At.Add(-age)}
	// A copy that was dated at a thaw is taken at once, and the next may follow by any gap.
	thawed := !first.readAtOnce() && base.At.Sub(first.At) < closeEnough
	timed := !thawed || age == 0 && b.takenAt.Sub(first.At) >= txn.T1
	var early, late time.Duration
	followers, exact, last := 0, false, age
	for _, c := range b.copies[i+1:] {
		due := nearestCopy(c.At.Sub(r.sent))
		shift := c.At.Sub(r.sent) - due
		telling := followers > 0 || due-age < txn.T2/2 || age == thirdCopy && due == fourthCopy
		if r.refuted = due <= last || !telling || max(late, shift)-min(early, shift) >= runSlack; r.refuted {
			continue
		}
		exact = exact || followers == 0 && timed && (!thawed || due == txn.T1) && shift.Abs() < copySlack
		followers, last, early, late = followers+1, due, min(early, shift), max(late, shift)
	}
	r.likely = exact || followers >= 2
	r.sure = timed && followers >= 2 || followers >= 3 || exact && age == thirdCopy // No network keeps a datagram for 2 s.
	return r
}

// likelyRuns returns the guesses that the copies support.
func (b *bye) likelyRuns() (runs []run) {
	for i := range b.copies {
		for _, age := range [...]time.Duration{0, txn.T1, thirdCopy} {
			r := b.runFrom(i, age)
			if r.sent.Sub(b.first().At).Abs() < runSlack {
				r.sent = b.first().At
			}
			// If the end had gone before, it was the network that made the copies.
			if r.likely && !r.sent.After(b.first().At) && !txn.Due(b.disownedAt, r.sent.Add(-closeEnough)) {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

// datedByCopies returns when the BYE was first sent, if its copies say so. Of two guesses the earlier counts.
func (b *bye) datedByCopies() (sent time.Time) {
	for _, r := range b.likelyRuns() {
		if r.sure {
			return r.sent
		}
		if !r.refuted {
			lower(&sent, r.sent)
		}
	}
	return sent
}

// lastTelling returns until when a copy may come that dates the BYE at or after the given time, or zero if none can.
func (b *bye) lastTelling(least time.Time) (last time.Time) {
	first, latest := b.first(), b.copies[len(b.copies)-1].At
	for _, r := range b.likelyRuns() {
		if r.sure {
			return time.Time{}
		}
		if !r.sent.Before(least) && len(b.copies) < keptCopies && latest.Sub(r.sent) < fourthCopy {
			last = latest.Add(twoCopies)
		}
	}
	if len(b.copies) < 3 && !b.runFrom(0, 0).refuted && !first.At.Before(least) {
		raise(&last, first.At.Add(thirdCopy+runSlack))
	}
	if len(b.copies) == 1 && first.readAtOnce() && !first.At.Add(-thirdCopy).Before(least) {
		raise(&last, first.At.Add(fourthCopy-thirdCopy+closeEnough))
	}
	return last
}
