package interop

import (
	"fmt"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/call/queue"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/queues"
	"stayline/internal/records"
)

// The signals that stand for a queue's prompts.
const isNext, isFurther, isDone = "main", "sales", "message_saved"

func (s *site) addQueue(agent *phone) {
	var file directory.File
	prompts := map[string]string{"you_are_next": isNext, "you_are_caller": isFurther, "agent_in": isDone, "agent_out": isDone, "callback_promise": isDone}
	for name, signal := range prompts {
		var err error
		prompts[name], err = file.AddSound(toneFile(signals[signal], 2))
		nettest.Must(s.t, err)
	}
	file.Tenants = []directory.Tenant{{Name: "acme", Domain: s.domain, Prompts: prompts, Queues: []directory.Queue{{
		Extension: "600", Name: "Dentist", Agents: []directory.Destination{directory.Destination(agent.Extension)},
		RingSeconds: 120, WrapSeconds: 1, AnnounceSeconds: 2, Callback: true,
	}}}}
	s.apply(file)
}

// reports waits until the queue has these counts.
func (s *site) reports(want queues.Counts) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("the queue reports %+v", want), func() bool {
		var got queues.Report
		err := s.api.Do(s.t.Context(), api.Request{Path: "/v1/tenants/acme/queues/600/report"}, &got)
		got.AnsweredWaitMS, got.LongestWaitMS = 0, 0
		return err == nil && got.Counts == want
	})
}

// One fault strikes while two callers wait, and the next while the agent rings for the first.
func TestCallersKeepTheirPlacesThroughFaults(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		caller, agent    *model
		waiting, ringing fault
	}{
		"kill and freeze": {baresip, linphone, kill, freeze}, "freeze and drain": {linphone, baresip, freeze, restart}, "drain and kill": {linphone, linphone, restart, kill},
	} {
		t.Run(name, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec") {
				return
			}
			s := newSite(t, config.ModeARP)
			first, second, agent := s.newPhone(c.caller, setup{Transport: "tls"}), s.newPhone(c.agent, setup{server: 1}), s.newPhone(c.agent, setup{server: 2})
			s.addQueue(agent)
			agent.dials("*23", isDone)
			agent.isHungUpOn()
			first.dials("600", isNext)
			second.dials("600", isFurther)
			s.takeOver(c.waiting)
			hearsFirst, hearsSecond := first.listen(), second.listen()
			first.hearsMusic()
			hearsFirst(tone(signals[isNext]), "that it is still next")
			hearsSecond(tone(signals[isFurther]), "that it is still second")
			s.reports(queues.Counts{Joined: 2, Waiting: 2})

			agent.dials("*22", isDone)
			agent.isHungUpOn()
			answer := agent.rings()
			agent.printed("Dentist: " + first.Extension)
			s.takeOver(c.ringing)
			answer()
			agent.talksWith(first)
			agent.hangUpOn(first)
			agent.rings()()
			agent.talksWith(second)
			second.hangUpOn(agent)

			s.reports(queues.Counts{Joined: 2, Answered: 2})
			for _, record := range s.recorded(4)[2:] {
				if v := record.Queues; len(v) != 1 || v[0].Agent != agent.Extension || v[0].WaitMS < 3000 || v[0].TalkMS < 900 {
					t.Errorf("%+v", record)
				}
			}
		})
	}
}

func TestACallbackKeepsItsTurnThroughACrash(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	first, second, agent := s.newPhone(baresip, setup{}), s.newPhone(baresip, setup{}), s.newPhone(linphone, setup{server: 1})
	s.addQueue(agent)
	nettest.Must(t, s.api.SetAgent(t.Context(), "acme", agent.Extension, queue.Paused))
	first.dials("600", isNext)
	first.enters("1", isDone)
	first.isHungUpOn()
	second.dials("600", isFurther)
	s.takeOver(kill)

	nettest.Must(t, s.api.SetAgent(t.Context(), "acme", agent.Extension, queue.In))
	agent.rings()()
	first.rings()()
	agent.talksWith(first)
	s.reports(queues.Counts{Joined: 2, CalledBack: 1, Waiting: 1})
	second.hangsUp()
	s.reports(queues.Counts{Joined: 2, CalledBack: 1, Abandoned: 1})
	first.hangUpOn(agent)
	for i, record := range s.recorded(3) {
		if v := record.Queues; len(v) != 1 || v[0].Outcome != []records.Outcome{records.AskedForCallback, records.Abandoned, records.CalledBack}[i] {
			t.Errorf("%+v", record)
		}
	}
}
