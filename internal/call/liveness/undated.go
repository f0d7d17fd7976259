package liveness

import (
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

// The network may lose the first copies of a BYE on UDP with no fault of ours, and the one that arrives does not say so.
// A talking end's audio would have stopped. A silent end's BYE is left unanswered until its next copy tells its age.

// gapSlack is how far an end's timer and the network may shift that copy.
const gapSlack = 200 * time.Millisecond

// silentBye returns when such a BYE was sent. It is zero for any other: a fault may have delayed that, or the end's last
// sign leaves no room for two lost copies.
func (e *Evidence) silentBye() Moment {
	a := e.bye.first()
	if a == nil || a.Stream || a.MayBeThird || !e.Confirmed() || e.audio.flowing() {
		return Moment{}
	}
	talked, _ := e.flowedUntil()
	there := txn.Latest(e.Seen, talked, e.Start(), a.At.Add(-txn.Timeout))
	if e.GoneBy.Sub(there) < thirdCopy-closeEnough || !e.bye.prompt && !e.dates(a) {
		return Moment{}
	}
	return e.bye.datedByGap(there)
}

// datedByGap returns when a BYE was sent by an end that was there at the given time. Whichever copy comes next, its
// distance from the first to arrive fits only one age of that, except that the fourth looks like every later one. But a copy
// may be late, and a timer slow. So a fit chooses what is billed, and does not prove that the end had gone over T1 before its BYE came.
func (b *bye) datedByGap(there time.Time) Moment {
	came := b.first().At
	for i, c := range b.copies {
		gap := c.At.Sub(came)
		if gap < gapSlack || !c.readAtOnce() {
			continue
		}
		for _, age := range [...]time.Duration{0, txn.T1, thirdCopy, fourthCopy} {
			switch sent := came.Add(-age); {
			case (nearestCopy(age+gap)-age-gap).Abs() >= gapSlack || there.Sub(sent) > gapSlack || b.refutes(age):
			case age == fourthCopy && sent.Sub(there) > txn.T2-gapSlack:
				return Moment{there, sent, came}
			case age > txn.T1:
				return Moment{sent, sent, came}
			default:
				return Exactly(sent)
			}
		}
		if i > 1 && gap < fourthCopy-thirdCopy || b.refutes(thirdCopy) && b.refutes(fourthCopy) { // Its timer has not backed off.
			return Exactly(came)
		}
	}
	return Moment{there, came, came}
}

// refutes reports whether the first copy to arrive cannot have been of the given age. Another then came when the end had sent
// none for longer than a network keeps a datagram.
func (b *bye) refutes(age time.Duration) bool {
	return slices.ContainsFunc(b.copies, func(c Arrival) bool {
		middle := age + c.At.Sub(b.first().At) - (strayTime-gapSlack)/2
		return c.readAtOnce() && (middle-nearestCopy(middle)).Abs() > (strayTime+gapSlack)/2
	})
}

// undated reports whether a further copy may yet date a silentBye.
func (e *Evidence) undated() bool {
	sent := e.silentBye()
	return sent.Earliest.Before(sent.At) && sent.At.Equal(e.bye.first().At)
}

// datingCopyDue returns until when that may come.
func (w *Watch) datingCopyDue() time.Time {
	return txn.Latest(w.ByeAt, w.bye.takenAt, w.Back(), w.probes.postponedAt).Add(txn.T2 + gapSlack)
}
