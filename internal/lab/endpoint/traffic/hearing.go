package traffic

import (
	"time"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/trace"
)

// twoWayWithin is how long a session may take to become two-way again: a re-INVITE after glare, and a slow answer.
const twoWayWithin = 10 * time.Second

// hearing says whether a call's silence counts.
type hearing struct {
	wanted bool
	grace  time.Duration
	active bool   // Listening, or about to.
	cancel func() // Of the timer that starts listening, or that finds the session still one-way.
}

// expectAudio counts silence as soon as both ends agree to talk, and their audio has had time to start.
func (c *call) expectAudio(grace time.Duration) {
	c.stopAudio()
	c.hearing = hearing{wanted: c.Audio, grace: grace}
	c.listen()
}

func (c *call) stopAudio() {
	if c.hearing.cancel != nil {
		c.hearing.cancel()
	}
	if c.hearing.active {
		for _, e := range c.pair {
			e.Stream.StopListening()
		}
	}
	c.hearing = hearing{}
}

// listen follows each change of a session. An end that is wrongly told not to send makes no silence, so that is
// logged as an error of its own.
func (c *call) listen() {
	h, t := &c.hearing, c.traffic
	if !h.wanted {
		return
	}
	a, b := c.pair[0], c.pair[1]
	switch twoWay := a.TwoWay() && b.TwoWay(); {
	case twoWay && !h.active:
		if h.cancel != nil {
			h.cancel()
		}
		h.active = true
		// An end behind NAT hears nothing until its own first packet has reached the cluster.
		h.cancel = t.after(h.grace+max(a.rtt, b.rtt)+max(a.Stream.SetupTime(), b.Stream.SetupTime())+2*audio.PacketTime, func() {
			a.listenTo(b)
			b.listenTo(a)
		})
	case !twoWay && h.active:
		if !c.prompted() {
			c.blameHold()
		}
		c.expectAudio(0)
	case !twoWay && h.cancel == nil:
		h.cancel = t.after(twoWayWithin, c.blameHold)
	}
}

func (c *call) blameHold() {
	for _, e := range c.pair {
		if !e.TwoWay() {
			e.LogError("hold", "the session is not two-way, though nobody holds the call")
		}
	}
}

func (e *end) listenTo(speaker *end) {
	e.Stream.Listen(speaker.Stream, e.patience, func() {
		e.call.traffic.World.Loop.Post(func() { e.HangUp(trace.Patience) })
	})
}
