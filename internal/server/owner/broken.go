package owner

import (
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/panics"
	"stayline/internal/call"
	"stayline/internal/cluster"
)

// remedy is a way to end a call that has panicked. Each runs less of the call's code than the one before.
type remedy uint8

const (
	clearEnds remedy = iota
	abandon
	writeOff
)

// breakage is what ends a call whose code has panicked.
type breakage struct {
	// broken says that its value may be half changed. Nothing of that is saved or sent.
	broken bool
	next   remedy
	// What the ledger has of it; adopted is nil once this server has saved it.
	value   []byte
	summary cluster.CallSummary
	adopted *call.Adopted
}

// halt reports whether any of the steps, which belong together, has panicked. None of them then takes effect.
func (o *Owner) halt(steps ...step) bool {
	if !slices.ContainsFunc(steps, func(st step) bool { return st.call.broken }) {
		return false
	}
	for _, st := range steps {
		st.call.broken, st.call.busy = true, false
		o.Loop.Post(func() { o.run(st.call) })
	}
	return true
}

// endBroken takes an idle call back to its last save, and tries the next remedy.
func (o *Owner) endBroken(c *hosted) {
	o.stopJoining(c)
	c.broken, c.busy, c.heir = false, true, 0
	if !c.admitted() {
		o.reject(c)
		return
	}
	if c.unstarted() {
		c.begin(o.env(c)) // The remedy takes the place of its first step.
	}
	tried, event := c.next, call.Broken{Adopted: c.adopted}
	c.next++
	machine, err := call.Decode(c.value)
	if err != nil || tried >= writeOff {
		o.writeOff(c, func() {
			o.show(c, nil)
			o.drop(c)
		})
		return
	}
	if o.guard(c, machine); tried == clearEnds {
		o.apply(o.step(c, o.env(c), event))
	} else {
		o.apply(step{call: c, effects: c.machine.Abandon(o.env(c), event), saves: true, summary: c.summary})
	}
}

// reject ends a call that was never saved.
func (o *Owner) reject(c *hosted) {
	if c.invite == nil { // No end knows of it, and its order or ticket may be tried again.
		o.drop(c)
		return
	}
	st := step{call: c, saves: true}
	invited := o.invited(c.invite.Message.(*sipgo.Request), c.invite)
	if panics.Contain(panics.Call, o.Log, func() { st.effects = call.Rejection(o.env(c), c.id, invited) }) {
		o.drop(c)
		return
	}
	o.apply(st)
}
