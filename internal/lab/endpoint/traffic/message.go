package traffic

import (
	"time"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	// confirmShare of callers press # and wait to hear that their message is saved. The others hang up.
	confirmShare = 0.5
	// A caller presses # again after pressAgain, mostPresses times at most.
	pressAgain, mostPresses = 2 * time.Second, 8
)

// message is a caller who speaks from a mailbox's beep until its call's time is up.
type message struct {
	listener
	sentBefore uint64
	presses    int
}

func (m *message) changed(*end) { m.start(0, m.heard) }

func (m *message) heard(sound cue.Cue) {
	c, t := m.call, m.call.traffic
	switch {
	case sound == cue.Beep && c.Message == nil:
		t.after(scenario.PromptTime, func() {
			if !m.Over() && c.Message == nil {
				c.Message, m.sentBefore = &trace.Message{From: t.World.Now()}, m.Stream.Counts().Sent
			}
		})
	case sound == cue.Saved && c.Message != nil:
		m.finish()
		c.Message.Confirmed = true
		m.HangUp(trace.HungUp)
	}
}

// finish notes the end of what the caller says.
func (m *message) finish() {
	if said := m.call.Message; said != nil && said.To == 0 {
		said.To, said.Packets = m.call.traffic.World.Now(), int(m.Stream.Counts().Sent-m.sentBefore)
	}
}

func (m *message) hangUp() {
	t := m.call.traffic
	if m.finish(); m.call.Message == nil || t.settling || m.presses == 0 && !t.chance(confirmShare) {
		m.HangUp(trace.HungUp)
	} else if m.presses == 0 {
		m.confirm()
	}
}

func (m *message) confirm() {
	if m.presses++; m.presses > mostPresses {
		m.HangUp(trace.Patience)
		return
	}
	m.press("#", func() { m.call.traffic.after(pressAgain, m.confirm) })
}

// excuses lets the cluster hang up after #. The caller may have missed its word in a gap, or have said too little to keep.
func (m *message) excuses(*end) bool {
	if m.finish(); m.presses == 0 || m.Cause != trace.RemoteBye {
		return false
	}
	m.call.conclude("")
	m.call.Ended = m.End.Ended
	return true
}
