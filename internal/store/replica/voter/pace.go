package voter

import (
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/store/replica/wire"
)

// Each packet costs a leader's machine about the same, however little it holds. journal/ledger-window.md has the gains.
const (
	// Past crowded requests a second, each busy connection gets an equal share of writesPerSecond, but one each mostApart at least.
	crowded, writesPerSecond, mostApart = 5000, 10_000, 20 * time.Millisecond
	countEvery                          = 250 * time.Millisecond
	// mostQuiet bounds how much later a client leaves a connection that has failed.
	mostQuiet = 100 * time.Millisecond
	// A Pace is rounded to these, so that it seldom changes.
	apartStep, quietStep, behindStep = 2 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond
)

// crowd measures what all clients ask of a leader. Any goroutine may use it.
type crowd struct {
	behind atomic.Int64 // See proposals.noteLeft.

	mu              sync.Mutex
	since           time.Time
	requests, conns int
	apart           time.Duration
}

// count notes a request from a connection whose last one came at the given time.
func (c *crowd) count(now, last time.Time) (apart time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if lasted := now.Sub(c.since); lasted >= countEvery {
		if c.apart = 0; float64(c.requests) > crowded*lasted.Seconds() {
			c.apart = min(time.Duration(c.conns)*time.Second/writesPerSecond, mostApart).Truncate(apartStep)
		}
		c.since, c.requests, c.conns = now, 0, 0
	}
	if c.requests++; last.Before(c.since) {
		c.conns++
	}
	return c.apart
}

// voice sends a session's answers, and keeps its client told of the Pace. Any goroutine may use it.
type voice struct {
	outbox wire.Outbox
	crowd  *crowd

	mu               sync.Mutex
	paced            bool
	told             wire.Pace
	askedAt, spokeAt time.Time
	apart            time.Duration
	answering        time.Duration // How long requests have taken of late.
}

// hear returns how long the voice may now be silent.
func (v *voice) hear(request wire.Frame, now time.Time) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.paced = request.ID&wire.Paced != 0; v.paced {
		v.apart, v.askedAt = v.crowd.count(now, v.askedAt), now
	}
	return wire.BeatEvery + v.told.Quiet
}

// answer reports whether the next beat is now due sooner.
func (v *voice) answer(result wire.Frame, askedAt time.Time) (sooner bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	before := v.told.Quiet
	v.answering += (min(time.Since(askedAt), mostQuiet) - v.answering) / 8
	v.say(result)
	return v.told.Quiet < before
}

// beat speaks up if the voice has been silent for as long as it may, and returns when to call it again.
func (v *voice) beat() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.spokeAt) >= wire.BeatEvery+v.told.Quiet {
		v.answering = min(v.answering+wire.BeatEvery/2, mostQuiet) // A leader that stalls would else do little but beat.
		v.say(wire.Frame{Kind: wire.Beat})
	}
	return wire.BeatEvery + v.told.Quiet - time.Since(v.spokeAt)
}

func (v *voice) say(frame wire.Frame) {
	pace := wire.Pace{Quiet: min(v.answering*3/2, mostQuiet).Truncate(quietStep), Apart: v.apart, Behind: time.Duration(v.crowd.behind.Load()).Truncate(behindStep)}
	if v.spokeAt = time.Now(); !v.paced || pace == v.told {
		v.outbox.Add(frame)
		return
	}
	v.told = pace
	v.outbox.Add(wire.Frame{Kind: wire.Pacing, Body: codec.Encode(pace)}, frame)
}
