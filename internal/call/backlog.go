package call

import (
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

// aheadOfStep lets a leg act on a message while the call waits for a save.
func (c *call) aheadOfStep(env *Env, e Received, act func(leg.Inbox, leg.Received)) []Message {
	l := c.legOf(e.Message)
	if l == nil || l.State != leg.Up || c.unmade != nil || !c.referredAt.IsZero() { // Those steps may yet be undone.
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
	return c.answered() && !c.Ended && c.Transfer == nil && c.unmade == nil && c.referredAt.IsZero() && c.Script == nil && c.findLeg(changing) == nil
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
