package relay

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// maxHops is more than the turns that one packet can take: through three relays, back to one, and a wait to gather.
const maxHops = 8

// stepped is a clock that moves only when its test moves it, so that no packet grows old because the machine is busy.
type stepped struct {
	t       *testing.T
	elapsed atomic.Int64
	relays  []*Relay

	mu     sync.Mutex
	alarms map[time.Duration][]func()
}

func newStepped(t *testing.T) *stepped { return &stepped{t: t, alarms: map[time.Duration][]func(){}} }

// newSteppedSite is a site whose relays share one stepped clock.
func newSteppedSite(t *testing.T) *site {
	s := newSite(t)
	s.clock = newStepped(t)
	return s
}

// start is Start on this clock, or on the machine's if it is nil.
func (c *stepped) start(t *testing.T, config Config) *Relay {
	if c == nil {
		return must(Start(t.Context(), config))
	}
	r := must(start(t.Context(), config, c))
	c.relays = append(c.relays, r)
	return r
}

// now begins at 1 s, since the relay takes 0 for never.
func (c *stepped) now() time.Duration { return time.Second + time.Duration(c.elapsed.Load()) }

func (c *stepped) after(d time.Duration, f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.alarms[c.now()+d] = append(c.alarms[c.now()+d], f)
}

// pass waits until every thread at work has made a whole turn, and then moves the clock by d.
func (c *stepped) pass(d time.Duration) {
	c.t.Helper()
	before := map[*thread]uint64{}
	for _, r := range c.relays {
		for _, thread := range r.crew.threads {
			before[thread] = thread.flushes.Load()
		}
	}
	for _, r := range c.relays {
		for _, thread := range r.crew.threads {
			// The flushes of the turn that is under way, and of one that only began with a flush, do not count.
			eventually(c.t, "a turn", func() bool {
				return thread.number >= int(r.crew.active.Load()) || thread.flushes.Load() >= before[thread]+3
			})
		}
	}
	c.elapsed.Add(int64(d))
	for _, f := range c.due() {
		f()
	}
}

func (c *stepped) due() (due []func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at, alarms := range c.alarms {
		if at <= c.now() {
			due = append(due, alarms...)
			delete(c.alarms, at)
		}
	}
	return due
}

// receive returns nil if nothing comes in maxHops ticks.
func (c *stepped) receive(p port) (data []byte, from netip.AddrPort) {
	c.t.Helper()
	for range maxHops {
		if data, from = p.receive(5 * tick); data != nil {
			return data, from
		}
		c.pass(tick)
	}
	return p.receive(hush)
}

// hears checks that an end's next packet is the one that was sent, and comes from its anchor.
func (c *stepped) hears(listener *end, sent []byte) {
	c.t.Helper()
	if got, from := c.receive(listener.port); !bytes.Equal(got, sent) || from != listener.spec.Anchor {
		c.t.Fatalf("%s got %.12x from %s, and not %.12x from %s", listener.at(), got, from, sent, listener.spec.Anchor)
	}
}

// carries sends one packet, which must arrive.
func (c *stepped) carries(speaker, listener *end) {
	c.t.Helper()
	c.hears(listener, speaker.speak())
}

// drops sends one packet, which must not arrive, at once or after it could have been parked.
func (c *stepped) drops(speaker, listener *end) {
	c.t.Helper()
	speaker.speak()
	const step = parkTime / 16 // One of parkTime would expire a parked packet unsent.
	for range 2 * parkTime / step {
		c.pass(step)
	}
	listener.hearsNothing()
}
