package voter

import (
	"time"

	"golang.org/x/time/rate"
)

// A group of batches costs every member a sync and a round of messages, however little it holds. So a leader starts
// at most this many a second, beyond a burst: a quiet cluster waits for nothing, and a busy one 3 ms on average.
// journal/ledger-log.md has the gain.
const (
	groupsPerSecond = 250
	groupBurst      = 50
)

// groups paces a leader's groups of ordinary batches. The core's lock guards it.
type groups struct {
	limiter *rate.Limiter
	timer   *time.Timer
	due     time.Time // When the timer fires, or last did.
}

func newGroups(wake func()) *groups {
	g := &groups{limiter: rate.NewLimiter(groupsPerSecond, groupBurst), timer: time.AfterFunc(time.Hour, wake)}
	g.timer.Stop()
	return g
}

// start reports whether a group may start now. If not, wake is called when one may.
func (g *groups) start() bool { return g.mayStart() && g.limiter.Allow() }

// mayStart is start for what only goes along with a group.
func (g *groups) mayStart() bool {
	now := time.Now()
	if now.Before(g.due) {
		return false
	}
	tokens := g.limiter.TokensAt(now)
	if tokens >= 1 {
		return true
	}
	wait := time.Duration((1-tokens)/groupsPerSecond*float64(time.Second)) + time.Microsecond
	g.due = now.Add(wait)
	g.timer.Reset(wait)
	return false
}

// putOff has wake called a group later.
func (g *groups) putOff() {
	if now := time.Now(); !now.Before(g.due) {
		g.due = now.Add(time.Second / groupsPerSecond)
		g.timer.Reset(time.Second/groupsPerSecond + time.Microsecond)
	}
}

// busy reports whether batches have had to wait of late.
func (g *groups) busy() bool { return time.Since(g.due) < 2*time.Second/groupsPerSecond }
