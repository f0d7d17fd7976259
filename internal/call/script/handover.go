package script

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/media"
)

const (
	// seamTime is how long the two holders' reports are waited for.
	seamTime = 3 * media.RepeatEvery / 2
	// brokenAfter is the silence in which the rest of an entry may be lost. The new holder does not know that one is under way.
	brokenAfter = 300 * time.Millisecond
)

// handover keeps an entry whole through a planned move of the caller's anchor, if the two holders have heard every packet
// between them. It is not stored: an heir of the call takes the move for a loss.
type handover struct {
	// last is the final packet of the listener whose keys the call has.
	last            *media.Seam
	since, joinedAt time.Time
	// opening counts the next listener's opening gaps, of which the last was first reported at openedAt.
	opening  uint32
	openedAt time.Time
	// unmet is the last packet of a listener whose successor had heard none when the call went on.
	unmet *media.Seam
}

// take is Keys.Take. It reports whether the call now has all the keys. The anchor repeats a report that is not taken.
func (h *handover) take(k *media.Keys, report *media.Keyed, planned bool, now time.Time) (keys string, all bool) {
	if report == nil {
		return "", h.since.IsZero() || now.Sub(h.since) >= seamTime
	}
	if k.Listener != 0 && report.Listener != k.Listener && report.Follows == k.Listener {
		switch h.since = cmp.Or(h.since, now); {
		case report.Began.Follows(h.last):
			k.Listener, k.Count, h.joinedAt = report.Listener, report.Opening, now
		case planned && report.Opening > 0 && now.Sub(h.since) < seamTime:
			return "", false
		}
		if h.unmet = nil; report.Began == nil {
			h.unmet = h.last
		}
		h.last, h.since = nil, time.Time{}
	}
	if !h.joinedAt.IsZero() {
		report = markingCopy(*report, k.Last)
	}
	if keys = k.Take(report); report.Listener == k.Listener && report.Ended != nil {
		h.last = report.Ended
	}
	if report.Listener == k.Listener && report.Began != nil {
		// An end that suppresses silence begins with a marked packet, in which the new holder sees no loss.
		if keys != "" && keys[0] != media.Gap && report.Opening == h.opening && report.Began.Hides(h.unmet) {
			keys = string(media.Gap) + keys
		}
		h.unmet = nil
	}
	return keys, report.Ended == nil // A holder that has left cannot say that there are no more.
}

// date returns the time of a report's news. That is earlier if it only repeats the gaps for which it was not taken then.
func (h *handover) date(k *media.Keys, report *media.Keyed, now time.Time) time.Time {
	if report == nil || report.Listener == k.Listener || report.Follows != k.Listener {
		return now
	}
	if h.since.IsZero() || report.Opening > h.opening {
		h.opening, h.openedAt = report.Opening, now
	}
	if report.First+uint32(len(report.Presses)) == report.Opening {
		return h.openedAt
	}
	return now
}

// markingCopy puts a Gap for a press that Take would drop as a copy of the last. Some ends give all presses one timestamp.
func markingCopy(report media.Keyed, last media.Press) *media.Keyed {
	if i := slices.IndexFunc(report.Presses, func(p media.Press) bool { return p.Marked && p.Continues(last) }); i >= 0 {
		report.Presses = slices.Clone(report.Presses)
		report.Presses[i] = media.Press{Key: media.Gap}
	}
	return &report
}

// breaksOff reports whether the caller's audio has stopped soon after a move.
func (h *handover) breaksOff(r *media.Report, now time.Time) bool {
	return now.Sub(h.joinedAt) < 2*keyTime && r.Quiet > brokenAfter
}
