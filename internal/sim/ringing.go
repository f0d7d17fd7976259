package sim

import (
	"slices"
	"time"

	"stayline/internal/records"
)

// callerWaits is the longest outage through which a ringing call must ring on. SIP's transactions last 32 s.
const callerWaits = 25 * time.Second

// checkRinging holds that no ringing call was dropped, and no end rung twice for one call, wherever addresses move. A caller
// that loses its connection may give its INVITE up.
func (j *judge) checkRinging() {
	w := j.world
	if w.plan.Fixed || w.plan.Routed || w.plan.Unfinished || slices.ContainsFunc(j.outages, func(o span) bool { return o.to-o.from > callerWaits }) {
		return
	}
	for _, e := range w.street.ends {
		for _, record := range j.records {
			if record.SIPCallID == e.SIPCallID && record.Cause == "server_lost" && record.AnsweredAt == nil && e.party.stream == nil && !j.tooLate(record) {
				w.fail("the ringing call of %v was dropped", e)
			}
			if !e.Caller && slices.ContainsFunc(w.street.ends, func(other *end) bool { return other != e && other.SIPCallID == e.SIPCallID }) {
				w.fail("%v was rung twice by one INVITE", e)
			}
		}
	}
}

// tooLate reports whether nobody rang for a caller until it may have been refused for that.
func (j *judge) tooLate(record records.Record) bool {
	rang := func(e *end) bool {
		return !e.Caller && slices.ContainsFunc(record.Legs, func(l records.Leg) bool { return l.SIPCallID == e.SIPCallID })
	}
	return !slices.ContainsFunc(j.world.street.ends, rang) && record.EndedAt.Sub(record.StartedAt) > 3*time.Second
}
