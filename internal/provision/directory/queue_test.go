package directory

import (
	"reflect"
	"strings"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
)

func withQueue(q Queue, agents ...Destination) Change {
	q.Extension, q.Agents = "600", agents
	return inAcme(Tenant{Queues: []Queue{q}, Numbers: []Number{{Number: "+12025550100", Destination: "600"}}})
}

func TestBadQueuesAreRefusedWithPlaceAndCause(t *testing.T) {
	for want, change := range map[string]Change{
		"queues.0.agents: agents":                                     withQueue(Queue{}),
		"queues.0.agents.0: there is no phone 999":                    withQueue(Queue{}, "999"),
		"queues.0.agents.1: agent 100 is listed twice":                withQueue(Queue{}, "100", "100"),
		"queues.0.agents.0: agent 200 is a group":                     withQueue(Queue{}, "200"),
		"queues.0.agents.0: agent 600 is a queue":                     withQueue(Queue{}, "600"),
		"queues.0.agents.0: an agent is a phone's extension":          withQueue(Queue{}, "voicemail:100"),
		"queues.0.agents.0: agent 2025550199 is no phone":             withQueue(Queue{}, "2025550199"),
		"queues.0.agents.0: agent +12025550100 is one of the tenant":  withQueue(Queue{}, "+12025550100"),
		`queues.0.strategy: strategy "random" must be longest_idle`:   withQueue(Queue{Strategy: "random"}, "100"),
		"queues.0.wrap_s: wrap_s must be between":                     withQueue(Queue{WrapSeconds: -1}, "100"),
		"queues.0.overflow: a queue cannot overflow into itself":      withQueue(Queue{Overflow: "600"}, "100"),
		"queues.0.overflow: there is no mailbox 101":                  withQueue(Queue{Overflow: "voicemail:101"}, "100"),
		`queues.0.music: no sound is called "jazz"`:                   withQueue(Queue{Music: "jazz"}, "100"),
		`queues.0.priority_numbers.0: priority_numbers "555" must be`: withQueue(Queue{PriorityNumbers: []string{"555"}}, "100"),
	} {
		if _, _, err := menuOffice(t).With(change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted %q, got %v", want, err)
		}
	}
}

func TestAQueueKeepsItsAgentsAndMusic(t *testing.T) {
	change := withQueue(Queue{Music: "jazz", Overflow: "voicemail:100"}, "102", "+12025550199")
	change.File.Audio["jazz"], change.File.Tenants[0].Phones = "AgI=", []Phone{{Extension: "102", Password: "hush"}}
	if change.Fits(level.One) == nil {
		t.Error("a queue fits level 1")
	}
	s, _, err := menuOffice(t).With(change)
	nettest.Must(t, err)
	s, _, err = s.With(inAcme(Tenant{Menus: []Menu{{Extension: "501", Greeting: "hello"}}}))
	nettest.Must(t, err)
	if tenant, _ := s.Tenant("acme"); tenant.Lines() != 7 || s.SoundLength("jazz") == 0 || !s.HasQueues("acme") || s.HasQueues("acm") {
		t.Errorf("it has %+v", s.Export(true))
	}
	if filled, _, err := Open(nil).With(Change{File: s.Export(true)}); err != nil || !reflect.DeepEqual(filled.Export(true), s.Export(true)) {
		t.Errorf("an export does not fill an empty cluster: %v", err)
	}
	if _, _, err := s.With(Change{Delete: []Ref{{KindPhone, "acme", "102"}}}); err == nil || !strings.Contains(err.Error(), "queue 600 of acme still needs phone 102") {
		t.Errorf("deleting an agent's phone gives %v", err)
	}
}
