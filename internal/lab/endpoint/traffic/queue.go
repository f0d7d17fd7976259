package traffic

import (
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// queues are those of one share.
type queues struct {
	all    []scenario.Queue
	picker scenario.Picker
	// share is their part of the share's calls.
	share float64
	// callers has the last call from each number. An agent knows no more of who waits.
	callers map[string]*call
}

func (t *Traffic) findQueues() {
	var weights []float64
	for _, q := range t.Population.Queues {
		if t.desk[q.Agents[0]] != nil {
			t.queues.all, weights = append(t.queues.all, q), append(weights, q.Weight)
			t.queues.share += t.Scenario.CallMix.Queue * q.Weight / t.weight
		}
	}
	t.queues.picker, t.queues.callers = scenario.NewPicker(weights), map[string]*call{}
}

// waiting is a caller who hears a queue's music. Its call's length runs from an agent's answer.
type waiting struct{ listener }

func (c *call) joinQueue() {
	t := c.traffic
	switch c.solo = (&waiting{listener{end: c.pair[0]}}); {
	case t.settling:
		t.after(0, c.hangUp)
	case c.plan != trace.Answer: // The caller gives up as soon as it would have on a phone that rings.
		t.after(c.ringFor, c.hangUp)
	}
}

// ringAgent takes an offer, whether or not the agent has another call. The judge counts those.
func (t *Traffic) ringAgent(d *desk, leg *ua.Leg) {
	from, _ := leg.Numbers()
	c := t.queues.callers[from]
	if c == nil {
		leg.Reject(sip.StatusBusyHere)
		return
	}
	agent := c.newEnd(d)
	agent.attach(leg, d.Agent)
	if leg.Accept(agent.use(), false); leg.Over() || c.plan != trace.Answer || c.pair[0].Over() {
		return
	}
	audio.Introduce(c.pair[0].Stream, agent.Stream)
	t.after(c.ringFor, func() {
		if agent.Ringing() && c.Ended == 0 {
			agent.Answer()
		}
	})
}

func (w *waiting) changed(*end) {
	c := w.call
	for _, agent := range c.ends {
		if !agent.Caller && agent.Confirmed() && c.talking() {
			w.stop()
			c.solo, c.pair[1], c.actedAt = nil, agent, time.Now()
			c.expectAudio(0)
			if !c.until.IsZero() { // A call of the warm-up keeps the time that it had left.
				c.length = max(time.Until(c.until), c.until.Sub(c.traffic.runFrom))
			}
			c.traffic.after(c.length, c.hangUp)
			c.scheduleAction()
			return
		}
	}
	if c.Audio {
		w.start(0, func(cue.Cue) {})
	}
}

func (*waiting) excuses(*end) bool { return false }
func (w *waiting) hangUp()         { w.HangUp(trace.HungUp) }
