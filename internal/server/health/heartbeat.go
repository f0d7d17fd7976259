package health

import (
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/sip/txn"
)

const (
	// A server that holds its lease while a write waits this long asks to be replaced.
	stallAfter = 3 * time.Second
	// Another grants that only if, for all of sharedFor, none of its own writes has waited for sharedAfter, and they have
	// been at most longestGap apart.
	sharedAfter = time.Second
	longestGap  = 2 * time.Second
	sharedFor   = 4 * time.Second
	// A write that takes sluggish has met a retransmission. That is a hint of a bad link for hintFor.
	sluggish = 180 * time.Millisecond
	hintFor  = 5 * time.Second
)

// HeartbeatConfig is what a Heartbeat needs.
type HeartbeatConfig struct {
	*part.Env
	// Waiting, if set, returns the arrival of the first hang-up that its call has not saved, or zero. A slow store may
	// take a heartbeat long before that save.
	Waiting func() time.Time

	Entry   *Entry
	Outages *Outages
	Reach   *Reach
	// Working reports whether the server has any work.
	Working func() bool
	Raise   func(trouble.Kind, string)
	// Store stores when the server was last known to work.
	Store func(alive time.Time, done func())
	// AskReplacement asks the grantors to report this server, for the next second.
	AskReplacement func()
	// OnQuick is called after a write that was quick enough for audio to wait for, and OnSlow, if set, after any other.
	OnQuick, OnSlow func()
}

// Heartbeat writes to the store once a second, and so knows whether the store takes this server's writes.
type Heartbeat struct {
	HeartbeatConfig

	beatSent   time.Time // Zero unless a heartbeat is in flight.
	beatDone   time.Time // When the last one was done.
	quickSince time.Time // Since when they have been quick, and without a gap.
	sluggishAt time.Time // When a sluggish heartbeat was last done.
	askedFor   time.Time // The heartbeat for which the server last asked to be replaced.
	reachedAt  time.Time // The loop has run all that was posted before it.
	again      loop.Timer
}

// NewHeartbeat returns a Heartbeat that writes nothing until Beat.
func NewHeartbeat(cfg HeartbeatConfig) *Heartbeat {
	h := &Heartbeat{HeartbeatConfig: cfg}
	h.followLoop(h.Now())
	return h
}

// followLoop runs from a timer, which waits in the loop's queue like any message.
func (h *Heartbeat) followLoop(reached time.Time) {
	due := h.Now().Add(WakeEvery)
	h.reachedAt = reached
	h.Loop.After(WakeEvery, func() { h.followLoop(due) })
}

// Beat leaves the time in the store, where it bounds the end of calls that nobody saw end. An heir presumes that no BYE had
// come by then. So on a loop that is behind, the write waits two turns: one reads what has come, and one steps its calls.
func (h *Heartbeat) Beat() {
	now := h.Now()
	if now.Sub(h.reachedAt) <= 2*WakeEvery {
		h.beat(now)
		return
	}
	h.Loop.Post(func() { h.Loop.Post(func() { h.beat(now) }) })
}

func (h *Heartbeat) beat(takenUntil time.Time) {
	if !h.Outages.Leased() || !h.beatSent.IsZero() {
		return
	}
	h.beatSent = h.Now()
	var waiting time.Time
	if h.Waiting != nil {
		waiting = h.Waiting()
	}
	alive := txn.Earliest(h.lastAlive(), takenUntil, waiting)
	early := h.waking() || !h.Outages.unsavedSince.IsZero()
	h.Store(alive, func() {
		if early { // It dates a loss too early as soon as the calls have saved the outage.
			h.again.Start(h.Loop, 2*WakeEvery, h.Beat)
		}
		took := h.Now().Sub(h.beatSent)
		if took > h.Allow(sluggish, part.WriteTrips) {
			h.sluggishAt = h.Now()
		}
		if h.overdue() {
			h.quickSince = h.Now()
		}
		h.beatDone = h.Now()
		if h.beatSent, h.Entry.Stored = (time.Time{}), true; took < h.QuickWrite() {
			h.OnQuick()
		} else if h.OnSlow != nil {
			h.OnSlow()
		}
		if took > sharedAfter { // It is stale, and the store may soon hang again.
			h.again.Start(h.Loop, 0, h.Beat)
		}
	})
	h.Reconcile()
}

// lastAlive returns the time for a heartbeat. It tells an heir of an outage that the calls have not saved yet.
func (h *Heartbeat) lastAlive() time.Time {
	if h.Outages.NoticeStall(); !h.Outages.unsavedSince.IsZero() {
		return h.Outages.unsavedSince
	}
	if h.waking() {
		return h.Outages.awaySince
	}
	return h.Reach.lastInTouch()
}

// waking reports whether what the ends sent in an outage may not have reached their calls' owners yet.
func (h *Heartbeat) waking() bool {
	return h.Now().Sub(h.Outages.backAt) < WakeEvery
}

// SharesStall reports whether the store, and not the server that asks, may be at fault. A fence would wait for the
// store too, and strike a healthy server once the trouble was over.
func (h *Heartbeat) SharesStall() bool {
	return h.overdue() || h.Now().Sub(h.quickSince) < sharedFor
}

// overdue holds too for a server that has just started or woken, and so cannot know how the store has been.
func (h *Heartbeat) overdue() bool {
	return !h.beatSent.IsZero() && h.Now().Sub(h.beatSent) > sharedAfter || h.Now().Sub(h.beatDone) > longestGap
}

// SlowStore reports whether the store has lately been slow to take this server's writes.
func (h *Heartbeat) SlowStore() bool {
	return !h.beatSent.IsZero() && h.Now().Sub(h.beatSent) > h.Allow(sluggish, part.WriteTrips) || h.Now().Sub(h.sluggishAt) < hintFor
}

// AskIfStalled never resigns by itself: the grantors report nobody when a stall of the store makes all ask.
// A server that neither has work nor would be given any gains nothing by asking, and would keep others from being heard.
func (h *Heartbeat) AskIfStalled() {
	if !h.beatSent.IsZero() && h.Outages.Leased() && min(h.Now().Sub(h.beatSent), h.Now().Sub(h.Outages.leaseSince)) > stallAfter && !h.Outages.thawing() {
		h.Raise(StoreLink, "the store has taken no write from it for 3 s; check its way to the members' TCP ports")
		if !h.Working() && h.View.Servers[h.Self].Standing != cluster.Steady {
			return
		}
		if h.askedFor != h.beatSent {
			h.askedFor = h.beatSent
			h.Log.Warn("the store takes no writes from this server; asking to be replaced")
		}
		h.AskReplacement()
	}
}
