package traffic

import (
	"time"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	// A caller begins to type within the greeting.
	shortestThought, longestThought = 300 * time.Millisecond, scenario.GreetingTime - time.Second
	// longestEntry is more than a menu takes to time out, apologise and greet again.
	longestEntry = 30 * time.Second
	homeShare    = 0.25 // Of the entries that lead to the first menu, those that use its key.
)

// visit is a caller who goes from menu to menu for a part of its call, and then dials a phone.
// It asks for the same extension until it gets there.
type visit struct {
	listener
	leaveAt time.Time

	entry        trace.Entry
	wanted, keys string
	typing       bool
	cancel       func() // Of the timer that types, or that gives the entry up.
}

func newVisit(c *call) *visit {
	world := c.traffic.World
	return &visit{
		listener: listener{end: c.pair[0]}, leaveAt: time.Now().Add(world.Between(0, max(0, c.length))), cancel: func() {},
		entry: trace.Entry{Call: c.ID, Started: world.Now(), Typed: scenario.Menus[0]},
	}
}

func (v *visit) changed(e *end) {
	c := v.call
	if e == v.end {
		if !v.started {
			v.await()
		}
		v.start(0, v.heard)
	} else if e == c.pair[1] && e.Up() && c.talking() {
		v.stop()
		c.solo = nil
		c.release()
		c.expectAudio(joinGrace)
		c.scheduleAction()
	}
}

func (*visit) excuses(*end) bool { return false }

func (v *visit) hangUp() { v.HangUp(trace.HungUp) }

func (v *visit) heard(greeting cue.Cue) {
	reached := "an unknown sound"
	if i := int(greeting) - int(cue.FirstMenu); i >= 0 && i < len(scenario.Menus) {
		reached = scenario.Menus[i]
	}
	if v.reach(reached); reached == v.wanted {
		v.wanted = ""
	}
	if !v.typing {
		t := v.call.traffic
		v.cancel = t.after(t.World.Between(shortestThought, longestThought), v.enter)
	}
}

// reach logs the outcome of an entry.
func (v *visit) reach(extension string) {
	world, entry := v.call.traffic.World, v.entry
	v.cancel()
	entry.Reached = extension
	world.Log(trace.Event{Entry: &entry})
	if v.entry.Started = world.Now(); extension != "" {
		v.entry.Menu = extension
	}
	if extension == entry.Typed {
		v.entry.Typed = ""
	}
}

// rang notes that the phone which the caller has dialled is ringing.
func (v *visit) rang(d *desk) {
	menu := v.entry.Menu
	v.reach(d.who.Extension)
	v.entry.Menu = menu
}

func (v *visit) enter() {
	if v.Over() || v.stopped {
		return
	}
	if v.wanted == "" {
		v.choose()
	}
	v.entry.Typed, v.typing = v.wanted, true
	v.press(v.keys, func() {
		if v.typing = false; v.entry.Typed == "" && len(v.call.reserved) == 0 { // The answer came before the last key was up.
			v.cancel = v.call.traffic.after(longestThought, v.enter)
		}
	})
	v.await()
}

func (v *visit) await() {
	v.cancel()
	v.cancel = v.call.traffic.after(longestEntry, func() {
		if !v.Over() && !v.stopped {
			v.reach("")
		}
	})
}

func (v *visit) choose() {
	c, t := v.call, v.call.traffic
	if time.Now().After(v.leaveAt) {
		if d := t.idlePhone(c.tenant, nil); d != nil {
			c.reserve(d)
			v.wanted, v.keys = d.who.Extension, d.who.Extension+"#"
			return
		}
	}
	for v.wanted == "" || v.wanted == v.entry.Menu {
		v.wanted = scenario.Menus[t.World.Random.IntN(scenario.DialledMenus)]
	}
	if v.keys = v.wanted + "#"; v.wanted == scenario.Menus[0] && t.chance(homeShare) {
		v.keys = scenario.HomeKey
	}
}
