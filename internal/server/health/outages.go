// Package health is what a server knows of its own fitness: whether it can send, whether the store takes its writes,
// and whether it still reaches phones and carriers.
package health

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/server/part"
	"stayline/internal/sip/txn"
)

const (
	// WakeEvery is how often NoticeStall must be called on an idle loop.
	WakeEvery = 100 * time.Millisecond
	// A loop that has not run for stallTime was frozen or starved, whatever became of the lease.
	stallTime = time.Second
	// An idle loop runs again within idleGap.
	idleGap = WakeEvery + WakeEvery/10
	// Outages that are no further apart than runOn count as one.
	runOn = 2 * time.Second
)

// Outages follows the times in which the server can send nothing. Its calls then take no steps and the ends'
// messages wait. Afterwards each call hears of the outage before anything that happened in it.
type Outages struct {
	*part.Env
	onResume func(since time.Time)

	beganAt     time.Time
	leaseSince  time.Time // Zero unless the lease holds.
	leasedUntil time.Time // When it last lapsed.
	mostlySince time.Time // The end of the last lapse that took stallTime or more.
	suspendedAt time.Time // Zero unless the lease has lapsed or the gate is shut.
	renewedAt   time.Time // The last renewal before the lease lapsed in the present outage; else zero.
	awakeAt     time.Time // When the loop last ran.
	pausedAt    time.Time // The end of its last pause, however short, that could make a BYE late.
	thawedAt    time.Time // The end of its last stall.
	// awaySince and backAt bound the last outage, with those that ran into it.
	awaySince, backAt time.Time
	// missedFrom and missedTo bound the last time in which the loop missed a turn.
	missedFrom, missedTo time.Time
	// unsavedSince is the start of the first outage that some call has yet to save; zero if there is none.
	unsavedSince time.Time
}

// NewOutages calls onResume at the end of each outage, with its beginning.
func NewOutages(env *part.Env, onResume func(since time.Time)) *Outages {
	return &Outages{Env: env, beganAt: env.Now(), onResume: onResume}
}

// SetLeased says whether the lease holds from now on.
func (o *Outages) SetLeased(holds bool) {
	if o.Leased() {
		o.leasedUntil = o.Now()
	}
	if o.leaseSince = (time.Time{}); holds {
		if o.leaseSince = o.Now(); o.Now().Sub(o.leasedUntil) >= stallTime {
			o.mostlySince = o.Now()
		}
	}
}

// steadySince returns since when the lease has held. It overlooks brief lapses once they are lapseCounts old: every server
// has them when the store stalls, and a long probation would never end.
func (o *Outages) steadySince() time.Time {
	const lapseCounts = 10 * time.Second
	if o.Now().Sub(o.leaseSince) < lapseCounts {
		return o.leaseSince
	}
	return o.mostlySince
}

// Leased reports whether the lease holds.
func (o *Outages) Leased() bool { return !o.leaseSince.IsZero() }

// Suspended reports whether an outage is under way.
func (o *Outages) Suspended() bool { return !o.suspendedAt.IsZero() }

// SuspendedAt returns when the present outage began, or zero.
func (o *Outages) SuspendedAt() time.Time { return o.suspendedAt }

// Suspend says that the server has been unable to send since the given time. If it stood still then, the outage began
// when it stopped, and not when its lease ran out.
func (o *Outages) Suspend(at time.Time) {
	if o.noteMissedTurn(); at.After(o.missedFrom) && !at.After(o.missedTo) {
		at = o.missedFrom
	}
	if !o.Suspended() || at.Before(o.suspendedAt) {
		o.suspendedAt = at
	}
}

// Unrenewed says when a lease that has lapsed was last renewed.
func (o *Outages) Unrenewed(since time.Time) { o.renewedAt = txn.Earliest(o.renewedAt, since) }

// Forerun is for onResume. It returns for how long the store had been out of reach when the outage began, beyond the error
// of any fault's date. A lease that slow renewals have stretched hides a fault for so long.
func (o *Outages) Forerun(began time.Time) time.Duration {
	return max(0, began.Sub(cmp.Or(o.renewedAt, began))-txn.T1)
}

// Resume ends the present outage.
func (o *Outages) Resume() {
	since := o.suspendedAt
	o.suspendedAt, o.awakeAt = time.Time{}, o.Now()
	o.resumed(since)
}

// Unsaved says that a call has yet to save what it knows of the outage that began at the given time.
func (o *Outages) Unsaved(since time.Time) { o.unsavedSince = txn.Earliest(o.unsavedSince, since) }

// Saved says that no call has.
func (o *Outages) Saved() { o.unsavedSince = time.Time{} }

func (o *Outages) noteMissedTurn() {
	if !o.awakeAt.IsZero() && o.Now().Sub(o.awakeAt) > 2*WakeEvery {
		o.missedFrom, o.missedTo = o.awakeAt, o.Now()
	}
}

// NoticeStall comes before every step, since after a freeze messages are read before the lease's verdict.
func (o *Outages) NoticeStall() {
	o.noteMissedTurn()
	since := o.awakeAt
	// A loop that stops again as soon as it has woken has yet to read what came in the first pause.
	relapsed := since.Sub(o.pausedAt) < WakeEvery && o.Now().Sub(since) > idleGap
	if o.awakeAt = o.Now(); !since.IsZero() && (o.awakeAt.Sub(since) > txn.T1 || relapsed) {
		o.pausedAt = o.awakeAt
	}
	if !since.IsZero() && o.awakeAt.Sub(since) > stallTime && !o.Suspended() {
		o.thawedAt = o.awakeAt
		o.resumed(since)
	}
}

// thawing reports whether what the loop is reading may have lain unread through a stall.
func (o *Outages) thawing() bool {
	o.NoticeStall()
	return o.Now().Sub(o.thawedAt) < WakeEvery
}

// catchingUp reports whether an outage has only just ended, so that the server and the ends still have its work before them.
func (o *Outages) catchingUp() bool { return o.Now().Sub(o.backAt) < runOn }

// JustBack reports whether ends had not been heard for a whole retransmission interval yet, now or when the present
// outage began. Besides this server's own outages it counts others, that ended at the given times.
func (o *Outages) JustBack(others ...time.Time) bool {
	o.NoticeStall()
	since := cmp.Or(o.suspendedAt, o.Now()).Add(-txn.T2 - txn.T1)
	return o.Now().Sub(o.pausedAt) <= idleGap || o.backAt.After(since) || slices.ContainsFunc(others, since.Before)
}

// Calm returns for how long before a time neither the server's own outages nor another, that ended at the given time, had kept ends from it.
// It is zero only for a message that may have lain unread in one of its own, and so may not have arrived at that time.
func (o *Outages) Calm(at, other time.Time) time.Duration {
	own := txn.Latest(o.pausedAt, o.backAt)
	if o.Suspended() || at.Sub(own) < WakeEvery || at.Sub(o.pausedAt) <= idleGap {
		return 0
	}
	return max(1, at.Sub(txn.Latest(other, own)))
}

// Unsettled reports whether the server has only just started, is in an outage, or is JustBack.
func (o *Outages) Unsettled() bool { return o.Suspended() || o.JustBack(o.beganAt) }

func (o *Outages) resumed(since time.Time) {
	if o.Now().Sub(since) > stallTime {
		if since.Sub(o.backAt) > runOn {
			o.awaySince = since
		}
		o.backAt = o.Now()
	}
	o.onResume(since)
	o.renewedAt = time.Time{}
}

// Began returns when the server began. It knows of no outage from before.
func (o *Outages) Began() time.Time { return o.beganAt }
