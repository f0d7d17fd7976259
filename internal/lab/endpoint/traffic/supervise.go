package traffic

import (
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const shortestMode, longestMode = 3 * time.Second, 10 * time.Second

// The marks of a supervised call's agent and customer, and of a supervisor who has joined.
const agentMark, customerMark, joinedMark = audio.Lead, audio.Second, audio.Third

// supervised is the rest of a call to which a colleague has begun to listen. Its ends send marks from then on.
type supervised struct {
	agent, customer listener
	by              *supervisor
}

// supervisor is that colleague's call. It listens first, and then whispers and joins in turn.
type supervisor struct {
	listener
	target  *supervised
	awaited cue.Cue
	log     func(status int)
}

func (c *call) supervise() {
	t, agent := c.traffic, c.phoneEnd()
	d := t.idlePhone(c.tenant, nil)
	if agent == nil || d == nil || !c.Audio {
		return
	}
	listening := t.dial(intent{kind: trace.Supervision, plan: trace.Answer, length: t.World.Between(longestMode, 4*longestMode)},
		route{tenant: c.tenant, from: d, number: "*33" + agent.desk.who.Extension, answered: true})
	if listening == nil {
		return
	}
	target := &supervised{agent: listener{end: agent}, customer: listener{end: c.other(agent)}}
	target.by = &supervisor{listener: listener{end: listening.pair[0]}, target: target}
	c.stopAudio()
	c.solo, listening.solo = target, target.by
	c.Mix, listening.Mix = c.ID, c.ID
	agent.Stream.Say(agentMark)
	target.customer.Stream.Say(customerMark)
	listening.pair[0].Stream.Say(audio.Unheard)
	target.changed(agent)
	t.after(markTime, func() { target.expect(0, 0) })
}

func (s *supervised) changed(*end) {
	s.agent.start(0, func(cue.Cue) {})
	s.customer.start(0, func(cue.Cue) {})
}

// expect says which of the supervisor's marks the agent must hear, and which it may. The customer is to hear the same, but no whisper.
func (s *supervised) expect(wanted, allowed audio.Marks) {
	s.agent.Stream.Expect(customerMark|wanted, allowed)
	s.customer.Stream.Expect(agentMark|wanted&^audio.Whispered, allowed&^audio.Whispered)
}

func (s *supervised) excuses(e *end) bool {
	if e == s.agent.end || e == s.customer.end {
		s.agent.stop()
		s.customer.stop()
		s.by.stop()
	}
	return false
}

func (s *supervised) hangUp() { s.agent.talk.anyEnd().HangUp(trace.HungUp) }

func (s *supervisor) changed(*end) {
	started := s.started
	if s.start(s.Stream.SetupTime(), s.heard); s.started && !started {
		s.after(seatTime, func() {
			s.Stream.Expect(agentMark|customerMark, 0)
			s.changeSoon("5", cue.Whispering, "whisper")
		})
	}
}

func (s *supervisor) after(d time.Duration, f func()) {
	s.call.traffic.after(d, func() {
		if !s.Over() {
			f()
		}
	})
}

// changeSoon stops whispering before it presses the key, as a person would.
func (s *supervisor) changeSoon(key string, confirmation cue.Cue, action string) {
	s.after(s.call.traffic.World.Between(shortestMode, longestMode), func() {
		if s.log != nil {
			s.Stream.Say(joinedMark)
		}
		s.target.expect(0, joinedMark|audio.Whispered)
		s.awaited, s.log = confirmation, s.begin(action)
		s.press(key, func() {})
	})
}

func (s *supervisor) heard(sound cue.Cue) {
	if sound != s.awaited {
		return
	}
	s.log(sip.StatusOK)
	mark := joinedMark
	if s.awaited = cue.None; sound == cue.Whispering {
		mark = audio.Whispered
		s.changeSoon("6", cue.Joined, "join")
	} else {
		s.changeSoon("5", cue.Whispering, "whisper")
	}
	s.Stream.Say(mark)
	s.after(scenario.PromptTime+markTime, func() { s.target.expect(mark, joinedMark|audio.Whispered) })
}

// excuses lets the cluster hang up on a supervisor whose agent's call is over.
func (s *supervisor) excuses(*end) bool {
	if s.target.expect(0, joinedMark|audio.Whispered); s.Cause != trace.RemoteBye || s.target.agent.talk.talking() {
		return false
	}
	s.call.conclude("")
	s.call.Ended = s.End.Ended
	return true
}

func (s *supervisor) hangUp() { s.HangUp(trace.HungUp) }
