package liveness

import (
	"slices"
	"time"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

// audio is the evidence of the end's anchor. Its times only rise.
type audio struct {
	latest    hearing
	unheardAt time.Time // The date of the last report of a holder that had had nothing.
	deafUntil time.Time // From when that holder would have had any packet.
	openedAt  time.Time // When the end was last given an anchor.
	lastAt    time.Time // Of the last packet that this owner was told of.
	brokeAt   time.Time // Of the last packet before the latest stop, even if the audio is back.
	pausedAt  time.Time // The same for the stop before that.
	// vouchedStop had a witness in an earlier owner's time.
	vouchedStop time.Time
	// lapses may have lost a report, or have left an anchor that knows nothing of earlier packets.
	lapses lapses

	expected bool      // The end's description says that it sends.
	heldAt   time.Time // When it last said otherwise.
}

// hearing is a report of a holder that has had packets from the end.
type hearing struct {
	at          time.Time
	first, last time.Time // Of those packets.
	since       time.Time // From when the holder would have had any.
	flowing     bool
}

func hearingOf(r media.Report) hearing {
	return hearing{at: r.At, first: r.At.Add(-max(r.Quiet, r.Began)), last: r.At.Add(-r.Quiet), since: r.At.Add(-r.Listened), flowing: r.Flowing()}
}

// witnessed reports whether the holder was listening at the given time and ever since.
func (h *hearing) witnessed(at time.Time) bool { return !h.since.After(at) }

func (a *audio) hear(h hearing) {
	if raise(&a.lastAt, h.last); !h.flowing {
		if !a.brokeAt.IsZero() && h.last.Sub(a.brokeAt).Abs() > closeEnough {
			raise(&a.pausedAt, txn.Earliest(h.last, a.brokeAt))
		}
		raise(&a.brokeAt, h.last)
	}
	if !h.at.Before(a.latest.at) {
		a.latest = h
	}
}

// addLapse forgets those that a later report has made good.
func (a *audio) addLapse(l lapse) { a.lapses.add(l, a.latest.last.Add(-2*closeEnough)) }

// reportedAt returns the date of the last report.
func (a *audio) reportedAt() time.Time { return txn.Latest(a.latest.at, a.unheardAt) }

// lostByHolder reports whether the anchor has a new holder, which has not heard the end.
func (a *audio) lostByHolder() bool { return a.unheardAt.After(a.latest.at) }

// outdates reports whether a stop that followed the latest hearing may have gone unreported for the lapse.
func (a *audio) outdates(l lapse) bool {
	overlap := closeEnough
	if l.kind == moved && a.lostByHolder() { // In a planned move the last holder goes on hearing for a while.
		overlap += media.YieldTime
	}
	byOldHolder := (l.kind == moved || a.lostByHolder() && !a.outlived(l)) && a.latest.first.Before(l.From) && a.latest.at.Sub(l.To) < overlap
	return byOldHolder || l.To.Sub(a.latest.last) >= closeEnough
}

// outlived reports whether the holder of the latest hearing came back from the lapse, and lost the anchor only in a later one.
func (a *audio) outlived(l lapse) bool {
	cameBack := a.latest.since.After(l.From) || !a.latest.at.Before(l.To) // A suspended holder listens on.
	return cameBack && slices.ContainsFunc(a.lapses, func(later lapse) bool { return later.kind == moved && later.From.After(l.To) })
}

// flowing reports whether the anchor has reported audio, and would have reported a stop.
func (a *audio) flowing() bool { return a.latest.flowing && !slices.ContainsFunc(a.lapses, a.outdates) }

// flowedUntil returns the time up to which that held, and the end of the lapse that ended it. Both are zero if none has.
func (a *audio) flowedUntil() (until, back time.Time) {
	l, found := a.lapses.first(a.outdates)
	if !found || !a.latest.flowing {
		return time.Time{}, time.Time{}
	}
	until = txn.Latest(l.From.Add(-unreportedStop), a.latest.last)
	if !a.latest.last.IsZero() {
		lower(&until, a.latest.last.Add(media.ReportEvery))
	}
	return until, l.To
}

// unreportedStop is half of the time for which a stop may go unreported. The middle halves the error.
const unreportedStop = media.StopNoticed / 2

// stoppedAt returns the time of the last packet while the anchor says that no more come, and else zero. After a hold the
// audio may be back long before the next report.
func (a *audio) stoppedAt() time.Time {
	if a.latest.flowing || !a.heldAt.IsZero() && !a.latest.at.After(a.heldAt) {
		return time.Time{}
	}
	return a.latest.last
}

// unheard reports whether no anchor is known to have had a packet.
func (a *audio) unheard() bool { return !a.latest.flowing && a.latest.last.IsZero() }

// quiet reports whether audio that the end has sent, and should be sending, has stopped.
func (a *audio) quiet() bool {
	unheard := a.lostByHolder() && a.unheardAt.After(a.heldAt) && (a.latest.flowing || !a.lastAt.IsZero())
	return a.expected && (unheard || !a.stoppedAt().IsZero())
}

// cutNoticed is how long a holder may take to find that it is cut off from the ends.
const cutNoticed = 2 * time.Second

// paused reports whether the holder had seen the audio stop before.
func (a *audio) paused() bool { return a.pausedAt.After(txn.Latest(a.heldAt, a.latest.since)) }

// witnessedStop reports whether the anchor would have had any packet that followed the last. Its holder may have
// taken its own cut for a stop, so only a report from after a lapse can say so of a stop that is so near that.
func (a *audio) witnessedStop(near time.Duration) bool {
	h := &a.latest
	return h.witnessed(h.last) && !slices.ContainsFunc(a.lapses, func(l lapse) bool { return l.From.Sub(h.last) < near && l.To.After(h.at) })
}

// stoppedInMove returns by when the audio had stopped, if that was around a planned move, and else zero. Its two holders are
// one witness: the last listens until the heir does, and says so in a report from after the move began.
func (a *audio) stoppedInMove() time.Time {
	h := &a.latest
	planned := slices.ContainsFunc(a.lapses, func(l lapse) bool { return l.kind == moved && h.first.Before(l.From) && h.at.After(l.From) })
	switch {
	case !planned || !a.lostByHolder() || !h.witnessed(h.last) || a.deafUntil.Sub(h.at) > datingError || a.unheardAt.Sub(a.deafUntil) < media.StoppedAfter:
		return time.Time{}
	case h.flowing:
		return txn.Latest(h.last, a.deafUntil)
	}
	return h.last
}
