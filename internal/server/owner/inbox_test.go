package owner

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/call/queue"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/health"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/router"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

// claiming takes every message for its own.
type claiming struct{ call.Machine }

func (claiming) Claims(sipgo.Message) bool { return true }

func TestACallThatWaitsForItsSaveDropsOnlyWhatIsRepeated(t *testing.T) {
	env := parttest.Env(looptest.New(), parttest.View(1), 1, parttest.Dead)
	o, c := New(Config{Env: env, Outages: health.NewOutages(env, nil)}), &hosted{id: "call", machine: claiming{}, busy: true}
	o.calls[c.id] = c
	phone := siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c"}
	kept := func(method string, transport sip.Transport) bool {
		before := len(c.queue)
		o.Deliver(peer.ToOwner{Call: c.id, SIP: &peer.SIP{Message: siptest.Parse[*sipgo.Request](t, phone.Request(method, "101")), Flow: sip.Flow{Transport: transport}}})
		return len(c.queue) > before
	}
	for kept("INFO", sip.UDP) {
		continue
	}
	if !kept("INFO", sip.TCP) {
		t.Fatal("datagrams left no room for a message on a connection")
	}
	for kept("INFO", sip.TCP) {
		continue
	}
	if !kept("BYE", sip.TCP) || !kept("CANCEL", sip.TLS) {
		t.Error("a hang-up was dropped")
	}
}

func TestReplayedMessageIsTracedUnderItsArrival(t *testing.T) {
	env := parttest.Env(looptest.New(), parttest.View(1), 1, parttest.Dead)
	var traced time.Time
	trace := func(_ ident.CallID, _ ident.Epoch, at time.Time, _ sip.Flow, _ bool, _ []byte) { traced = at }
	o, c := New(Config{Env: env, Outages: health.NewOutages(env, nil), Trace: trace}), &hosted{id: "call", machine: claiming{}, busy: true}
	o.calls[c.id] = c
	arrived, phone := env.Now().Add(-3*time.Second), siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c"}
	o.Deliver(peer.ToOwner{Call: c.id, SIP: &peer.SIP{Message: siptest.Parse[*sipgo.Request](t, phone.Request("INFO", "101")), At: arrived}})
	if !traced.Equal(arrived) {
		t.Errorf("a message of %v is traced at %v", arrived, traced)
	}
}

func TestAHangUpIsUnsavedWhileItWaitsAndWhileItIsWritten(t *testing.T) {
	env := parttest.Env(looptest.New(), parttest.View(1), 1, parttest.Dead)
	o, c := New(Config{Env: env, Outages: health.NewOutages(env, nil)}), &hosted{id: "call", machine: claiming{}, busy: true}
	o.calls[c.id] = c
	expect := func(when string, wantRuns, wantUnsaved bool) {
		if runs, unsaved := o.HangingUp(c.id); runs != wantRuns || unsaved != wantUnsaved {
			t.Errorf("%s: runs %t, unsaved %t", when, runs, unsaved)
		}
	}
	o.Deliver(peer.ToOwner{Call: c.id, HangUp: true})
	c.busy = false
	expect("in the queue", true, true)
	c.begin(new(call.Env))
	expect("in its step", true, true)
	c.busy = false
	expect("after its save", true, false)
	delete(o.calls, c.id)
	expect("elsewhere", false, false)
}

func TestACallerWhoWaitsForASaveGetsOnlyTheNewestHint(t *testing.T) {
	env := parttest.Env(looptest.New(), parttest.View(1), 1, parttest.Dead)
	o, c := New(Config{Env: env, Outages: health.NewOutages(env, nil)}), &hosted{id: "call", machine: claiming{}, busy: true}
	o.calls[c.id] = c
	for _, agent := range []string{"101", "102", "103"} {
		o.Deliver(peer.ToOwner{Call: c.id, Hint: &queue.Hint{Agents: []queue.Agent{{Name: agent}}}})
	}
	if len(c.queue) != 1 || c.queue[0].(call.Hinted).Hint.Agents[0].Name != "103" {
		t.Errorf("it is to get %v", c.queue)
	}
}

func (claiming) TriedAgain(sipgo.Message, sip.Flow) string { return "" }

// giving has given its leg to another call.
type giving struct{ claiming }

func (giving) Claims(sipgo.Message) bool { return false }

// unsaved is a store in which no call has taken a leg yet.
type unsaved struct{ router.Store }

func (unsaved) Takers(_ ident.CallID, done func([]ident.CallID, error)) { done(nil, nil) }

func TestAMessageFollowsItsLegWhileTheJoinIsBeingSaved(t *testing.T) {
	env := parttest.Env(looptest.New(), parttest.View(1), 1, parttest.Dead)
	o := New(Config{Env: env, Outages: health.NewOutages(env, nil), Router: router.New(router.Config{Env: env, Store: unsaved{}})})
	taker := &hosted{id: "taker", machine: claiming{}, busy: true}
	giver := &hosted{id: "giver", machine: giving{}, busy: true, joined: taker.id}
	o.calls[giver.id], o.calls[taker.id] = giver, taker
	phone := siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c"}
	invite := siptest.Parse[*sipgo.Request](t, phone.Request("INVITE", "101"))
	answer, arrived := sipgo.NewResponseFromRequest(invite, sipgo.StatusOK, "OK", nil), env.Now().Add(-time.Second)
	o.Deliver(peer.ToOwner{Call: giver.id, SIP: &peer.SIP{Message: answer, At: arrived}})
	if len(giver.queue) != 0 || len(taker.queue) != 1 || !taker.queue[0].(call.Received).At.Equal(arrived) {
		t.Errorf("the giver is to get %d messages, and the taker %d", len(giver.queue), len(taker.queue))
	}
}
