package traffic

import (
	"fmt"
	"math"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	shortestHold, longestHold = 2 * time.Second, 20 * time.Second
	holdSettles               = time.Second // After this the holder must hear nothing more from the other party.
	resumeRetry               = time.Second
	digitArrives              = 600 * time.Millisecond
)

func (c *call) scheduleAction() {
	t := c.traffic
	rates := t.Scenario.Actions
	picker := scenario.NewPicker([]float64{rates.Hold, rates.BlindTransfer, rates.AttendedTransfer, rates.DTMF, rates.Refresh, rates.Park, rates.Listen})
	perMinute := picker[len(picker)-1]
	if perMinute == 0 {
		return
	}
	wait := scenario.Seconds(min(60*t.World.Random.ExpFloat64()/perMinute, t.Scenario.Length().Seconds())).Duration()
	t.after(max(0, time.Until(t.runFrom))+wait, func() {
		if c.talking() {
			actions := []func(){c.hold, c.transferBlind, c.transferAttended, c.pressKey, c.refresh, c.park, c.supervise}
			c.try(actions[picker.Pick(t.World.Random)])
			c.scheduleAction()
		}
	})
}

func (c *call) free() bool {
	return c.talking() && !c.acting && c.solo == nil && !c.helps() && c.pair[0].Confirmed() && c.pair[1].Confirmed()
}

func (c *call) try(action func()) {
	if c.free() && !c.traffic.settling {
		action()
	}
}

func (c *call) anyEnd() *end { return c.pair[c.traffic.World.Random.IntN(2)] }

// phoneEnd returns one of the pair that is a phone, or nil.
func (c *call) phoneEnd() *end {
	e := c.anyEnd()
	if e.desk == nil {
		e = c.other(e)
	}
	if e.desk == nil {
		return nil
	}
	return e
}

// begin marks the start of an action, and returns the function that logs its result.
func (e *end) begin(kind string) (done func(status int)) {
	c, world := e.talk, e.call.traffic.World
	started := world.Now()
	c.acting = true
	return func(status int) {
		world.Log(trace.Event{Action: &trace.Action{End: e.ID, Call: e.call.ID, Kind: kind, Started: started, Status: status}})
	}
}

// signal is begin for an action that the cluster may pass on as a re-INVITE.
func (e *end) signal(kind string) (done func(status int)) {
	c, log := e.talk, e.begin(kind)
	c.actedAt = time.Now()
	return func(status int) {
		c.actedAt = time.Now()
		log(status)
	}
}

func (c *call) refresh() {
	e := c.anyEnd()
	log := e.signal("refresh")
	e.Refresh(func(status int) {
		log(status)
		c.acting = false
	})
}

func (c *call) pressKey() {
	e := c.anyEnd()
	listener, log := c.other(e).Stream, e.begin("dtmf")
	before := listener.Counts().DTMF
	e.Stream.PressKey('5')
	c.traffic.after(digitArrives, func() {
		c.acting = false
		if listener.Counts().DTMF > before {
			log(sip.StatusOK)
		} else if c.talking() {
			log(0)
		}
	})
}

func (c *call) hold() {
	t, e := c.traffic, c.phoneEnd()
	if e == nil {
		return
	}
	e.hold(func() {
		length := t.World.Between(shortestHold, longestHold)
		t.after(holdSettles, func() { e.stayHeld(holdSettles, length) })
	}, e.resume)
}

// stayHeld listens from the given time in a hold until its end, a little at a time, so that an error says when it was.
func (e *end) stayHeld(from, length time.Duration) {
	heard, to := e.Stream.Counts().Accepted, min(from+holdSettles, length)
	e.talk.traffic.after(to-from, func() {
		if more := e.Stream.Counts().Accepted - heard; more > 0 {
			e.LogError("hold", fmt.Sprintf("%d packets of the held party came between %.1f and %.1f s of a hold", more, from.Seconds(), to.Seconds()))
		}
		if to < length {
			e.stayHeld(to, length)
		} else {
			e.resume()
		}
	})
}

// hold calls one of two functions, unless the leg ends. A failure is followed by a resume, since a request that
// failed on a broken connection may have been carried out.
func (e *end) hold(held, failed func()) {
	log := e.signal("hold")
	e.talk.stopAudio()
	e.Hold(true, func(status int) {
		log(status)
		if status == sip.StatusOK {
			held()
		} else {
			failed()
		}
	})
}

func (e *end) resume() {
	c := e.talk
	if !c.talking() || e.leaving {
		return
	}
	log := e.signal("resume")
	e.Hold(false, func(status int) {
		log(status)
		if status != sip.StatusOK {
			c.traffic.after(resumeRetry, e.resume)
		} else if c.talking() {
			c.acting = false
			c.expectAudio(0)
		}
	})
}

func (t *Traffic) burst(burst scenario.Burst) {
	over := burst.Over.Duration()
	switch burst.Kind {
	case scenario.PowerCycle:
		for _, d := range t.desks {
			if t.idle(d) && !d.Leaving() && t.chance(burst.Share) {
				d.PowerOff()
				t.after(burst.Off.Duration()+t.World.Between(0, over), d.Boot)
			}
		}
	case scenario.CallsToBusiestNumber:
		if number := t.Population.Numbers[0]; t.desk[number.Phone] != nil {
			for range int(math.Round(burst.Share * float64(t.Scenario.ConcurrentCalls))) {
				wish := t.drawIntent(trace.Inbound)
				t.within(over, func() {
					if r, ok := t.toNumber(number); t.settling || !ok || t.dial(wish, r) == nil {
						t.totals.Skipped++
					}
				})
			}
		}
	default:
		for _, c := range t.sortedCalls(func(c *call) bool { return c.talking() && !c.helps() }) {
			if t.chance(burst.Share) {
				t.within(over, func() { c.joinBurst(burst.Kind) })
			}
		}
	}
}

func (c *call) joinBurst(kind scenario.BurstKind) {
	switch {
	case kind == scenario.Hangups:
		c.hangUp()
	case kind == scenario.Holds:
		c.try(c.hold)
	case c.traffic.chance(0.5):
		c.try(c.transferBlind)
	default:
		c.try(c.transferAttended)
	}
}
