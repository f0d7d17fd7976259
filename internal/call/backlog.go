package call

import (
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/script"
	"stayline/internal/media"
)

func (c *call) Acknowledge(env *Env, e Received) []Message {
	l := c.legOf(e.Message)
	if l == nil {
		return nil
	}
	s := c.newStep(env)
	s.On(new(*l)).Inbox().Acknowledge(leg.Received(e))
	return s.Messages
}

func (c *call) Reauthenticate(env *Env, e Received) []Message {
	return c.aheadOfStep(env, e, leg.Inbox.Reauthenticate)
}

func (c *call) Reassure(env *Env, e Received) []Message {
	c.undo(env, e)
	answers := c.aheadOfStep(env, e, leg.Inbox.Reassure)
	if len(answers) > 0 && e.Message.CSeq().MethodName == sipgo.INFO && c.Script.has(c.legOf(e.Message)) {
		c.Script.Press(string(media.Gap), script.ByInfo, env.Now) // The keys before it must not pass for a whole number.
	}
	return answers
}

func (c *call) Spent(e Received) bool {
	l := c.legOf(e.Message)
	return l != nil && !c.revocable() && leg.Side{Leg: l}.Inbox().Spent(leg.Received(e))
}

func (c *call) Sustain(env *Env, waiting []Received) []Message {
	if c.revocable() || !c.answered() || c.findLeg(func(l *leg.Leg) bool { return l.Timer.Seconds > 0 }) == nil && !c.undoable.lapsing(waiting, env.Now) {
		return nil
	}
	each := func(act func(leg.Sustainer)) []Message {
		s := c.newStep(env)
		for _, l := range c.Legs {
			sustainer := leg.Sustainer{Side: s.On(l)}
			for _, e := range waiting {
				if c.legOf(e.Message) == l {
					sustainer.Waiting = append(sustainer.Waiting, leg.Received(e))
				}
			}
			act(sustainer)
		}
		return s.Messages
	}
	var refusal []Message
	if c.undoable.lapsing(waiting, env.Now) { // Its step has restarted a timer of which the end knows nothing, and no refresh can be undone.
		refusal = c.Reassure(env, waiting[0])
	}
	messages := slices.Concat(refusal, each(leg.Sustainer.Follow), each(leg.Sustainer.Refresh))
	if len(messages) > 0 {
		c.undoable = nil
	}
	return messages
}

// revocable reports whether a message may yet take the last step back, which would forget what has been sent since.
func (c *call) revocable() bool { return c.unmade != nil || !c.referredAt.IsZero() }

// aheadOfStep lets a leg act on a message while the call waits for a save.
func (c *call) aheadOfStep(env *Env, e Received, act func(leg.Inbox, leg.Received)) []Message {
	l := c.legOf(e.Message)
	if l == nil || l.State != leg.Up || c.revocable() {
		return nil
	}
	s := c.newStep(env)
	act(s.On(l).Inbox(), leg.Received(e))
	if len(s.Messages) > 0 {
		c.undoable = nil // It would forget what has now been sent.
	}
	return s.Messages
}

func (c *call) Settled() bool {
	changing := func(l *leg.Leg) bool { return l.State != leg.Up || l.Unconfirmed() || len(l.Replies.Owed) > 0 }
	final := c.undoable == nil && !c.revocable() // Only the last step can be taken back.
	return c.answered() && !c.Ended && c.Transfer == nil && final && c.Script == nil && c.findLeg(changing) == nil
}

// OnlyTalks reports whether all that a step does beside its save is what Follow passes on.
func (e *Effects) OnlyTalks() bool {
	rest := *e
	rest.Send, rest.Ask, rest.Locate = nil, nil, nil
	return rest.onlySaves()
}

// Follow puts the effects of the step before ahead of these, for one save to stand for both.
func (e *Effects) Follow(earlier Effects) {
	e.Deferrable = e.Deferrable && earlier.Deferrable
	e.FirstAudio, e.SaveAside = false, false // The anchors have the earlier step's changes too.
	e.Send, e.Ask, e.Locate = append(earlier.Send, e.Send...), append(earlier.Ask, e.Ask...), append(earlier.Locate, e.Locate...)
}
