package owner

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/liveness"
	"stayline/internal/ledger"
	"stayline/internal/server/health"
	"stayline/internal/sip/txn"
)

// keptOutages is more than one claim can wait through.
const keptOutages = 16

// Resume tells each call of an outage that has just ended, before anything that happened in it.
func (o *Owner) Resume(since time.Time) {
	o.accountFor(since)
	outage := call.Resumed{Since: since, Until: o.Now(), Forerun: o.Outages.Forerun(since)}
	if outage.Until.Sub(since) >= txn.T1 {
		o.outages = append(o.outages[max(0, len(o.outages)-keptOutages+1):], outage)
	}
	unwritten := since.Add(-o.Lease) // The store may have taken no write since the last renewal.
	for _, c := range o.sortedCalls() {
		first := 0
		for first < len(c.queue) && precedesOutage(c.queue[first]) {
			first++
		}
		c.queue = slices.Insert(c.queue, first, call.Event(outage))
		if outage.Until.Sub(unwritten) >= txn.T1 && c.admitted() {
			o.unsaved[c] = true
			o.Outages.Unsaved(unwritten)
			o.saveSoon(c)
		}
		o.Loop.Post(func() { o.run(c) })
	}
}

// Unreached tells the calls that use a server's addresses of a time in which that reached no end.
func (o *Owner) Unreached(holder ident.Incarnation, outage call.Outage, audio call.AudioFate) {
	event := call.Unreached{Since: outage.From, Until: outage.To, Audio: audio}
	for _, address := range o.View.SortedAddresses() {
		if address.Holder == holder {
			event.IPs = append(event.IPs, address.IP)
		}
	}
	o.UnreachedAt(event)
}

// UnreachedAt is Unreached for the event's addresses. A call that is about to be claimed hears of it too.
func (o *Owner) UnreachedAt(event call.Unreached) {
	event.Until = txn.Earliest(event.Until, o.Now())
	o.unreached = append(o.unreached[max(0, len(o.unreached)-keptOutages+1):], event)
	for _, c := range o.sortedCalls() {
		if slices.ContainsFunc(event.IPs, c.usesAddress) {
			o.feed(c, event)
		}
	}
}

// precedesOutage reports whether an event opens its call, or tells of an earlier outage.
func precedesOutage(event call.Event) bool {
	switch event.(type) {
	case call.Invited, call.Placed, call.CallingBack, call.Adopted, call.Resumed:
		return true
	}
	return false
}

// WaitingSince returns the arrival of the first message that tells of a hang-up and has not been saved, or zero. A call whose
// first write is long overdue counts too, since that may hold a record, of which an export must know.
func (o *Owner) WaitingSince() (first time.Time) {
	for _, c := range o.calls {
		if !c.busy && len(c.queue) == 0 {
			c.hangUpAt = time.Time{}
		}
		if first = txn.Earliest(first, c.hangUpAt); c.writing && o.Now().Sub(c.due) > ledger.AdmissionSlack/3 {
			first = txn.Earliest(first, c.due)
		}
	}
	return first
}

// noteSaved follows a call's save, or its leaving. Until every call has saved an outage, an heir must learn of that
// from the server's heartbeat.
func (o *Owner) noteSaved(c *hosted) {
	untold := func(event call.Event) bool { _, resumed := event.(call.Resumed); return resumed }
	if len(c.queue) == 0 {
		c.hangUpAt = time.Time{}
	}
	if o.unsaved[c] && !slices.ContainsFunc(c.queue, untold) {
		if delete(o.unsaved, c); len(o.unsaved) == 0 {
			o.Outages.Saved()
		}
	}
}

// lastWorked corrects the time at which a lost server seems to have stopped. An outage that replaces nobody strikes all
// servers. If the other was lost just after a short one, neither its calls nor its heartbeat may tell of that. A call that
// it saved after it had woken has been told.
func (o *Owner) lastWorked(lastAlive, savedAt time.Time) time.Time {
	for _, outage := range slices.Backward(o.outages) {
		if savedAt.Sub(outage.Until) > health.WakeEvery {
			break
		}
		if outage.Until.Sub(outage.Since) <= liveness.LongOutage && outage.Since.Before(lastAlive) && lastAlive.Sub(outage.Until) < txn.T1 {
			lastAlive = outage.Since
		}
	}
	return lastAlive
}

// relayedWithoutBreak returns until when a lost server carried audio, or zero if it will have shared an outage of this server's
// since it last worked, or may have had one before this server began.
func (o *Owner) relayedWithoutBreak(lastAlive, until time.Time) time.Time {
	if until.IsZero() || o.Outages.Began().After(lastAlive) || slices.ContainsFunc(o.outages, func(outage call.Resumed) bool { return outage.Until.After(lastAlive) }) {
		return time.Time{}
	}
	return until
}
