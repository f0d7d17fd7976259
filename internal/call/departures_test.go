package call_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/provision/directory"
)

const slowSave = 3 * time.Second

// slowToSay tells a call that the first step which sent the text had its messages leave only after a slowSave.
type slowToSay struct {
	call.Machine
	text string
	left time.Time
}

func (m *slowToSay) Step(env *call.Env, event call.Event) call.Effects {
	env.SentAt, m.left = m.left, time.Time{}
	effects := m.Machine.Step(env, event)
	if m.text != "" && slices.ContainsFunc(effects.Send, func(sent call.Message) bool { return bytes.Contains(sent.Data, []byte(m.text)) }) {
		m.text, m.left = "", env.Now.Add(slowSave)
	}
	return effects
}

func TestAWaitBeginsWhenTheQueuesAnswerLeaves(t *testing.T) {
	scripted(t, func(w *world) {
		w.withQueue(directory.Queue{})
		customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		h := w.calls()[0]
		h.machine = &slowToSay{Machine: h.machine, text: "SIP/2.0 202"}
		desk.Transfer("600")
		w.wait(20 * time.Second)
		customer.HangUp()
		near(w, "the wait", w.recordOf(customer).Queues[0].WaitMS, 20*time.Second-slowSave)
	})
}

func TestOtherTenantsMailboxIsBilledUntilOurByeLeaves(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighboursMailbox)
		_, desk := w.connect(w.carrier("first"), reception, w.phone("100"))
		desk.Transfer("3125550700")
		w.wait(4 * time.Second)
		h := w.calls()[0]
		h.machine = &slowToSay{Machine: h.machine, text: "BYE sip:"}
		w.feed(h, call.HangUp{})
		w.wait(20 * time.Second)
		w.expectBilled("next", 4*time.Second+slowSave)
	})
}
