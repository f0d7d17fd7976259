package health

import (
	"testing"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
)

func TestOnlyAServerThatHasOrCouldGetWorkAsksToBeReplaced(t *testing.T) {
	for _, c := range []struct{ working, steady bool }{{false, false}, {true, false}, {false, true}} {
		clock, view := looptest.New(), parttest.View(2)
		if !c.steady {
			view.Servers[1] = cluster.Server{Incarnation: 1}
		}
		env := parttest.Env(clock, view, 1, parttest.Dead)
		outages := NewOutages(env, func(time.Time) {})
		outages.SetLeased(true)
		var asked, named bool
		h := NewHeartbeat(HeartbeatConfig{
			Env: env, Entry: new(Entry), Outages: outages, Reach: NewReach(ReachConfig{Env: env}), Working: func() bool { return c.working },
			Store: func(time.Time, func()) {}, AskReplacement: func() { asked = true }, Raise: func(trouble.Kind, string) { named = true },
		})
		h.Beat()
		loop.Every(clock, ProbeEvery, h.AskIfStalled)
		if clock.Advance(2 * stallAfter); asked != (c.working || c.steady) || !named {
			t.Errorf("%+v: asked: %t; named the trouble: %t", c, asked, named)
		}
	}
}

// lagging is a loop on which whatever is posted waits its turn.
type lagging struct {
	loop.Loop
	by time.Duration
}

func (l lagging) Post(f func()) { l.Loop.After(l.by, f) }

func (l lagging) After(d time.Duration, f func()) func() { return l.Loop.After(d+l.by, f) }

// An heir presumes that no end had hung up by the time in the last heartbeat.
func TestHeartbeatVouchesForNoTimeWhoseMessagesStillWait(t *testing.T) {
	clock := looptest.New()
	env := parttest.Env(clock, parttest.View(2), 1, parttest.Dead)
	env.Loop = lagging{clock, 1500 * time.Millisecond}
	outages := NewOutages(env, func(time.Time) {})
	outages.SetLeased(true)
	var takenUntil time.Time
	loop.Every(clock, 10*time.Millisecond, func() { // A message is read on one turn, and its call takes its step on the next.
		arrived := clock.Now()
		outages.NoticeStall()
		env.Loop.Post(func() { env.Loop.Post(func() { takenUntil = arrived }) })
	})
	beats := 0
	h := NewHeartbeat(HeartbeatConfig{
		Env: env, Entry: new(Entry), Outages: outages, Reach: NewReach(ReachConfig{Env: env}), OnQuick: func() {},
		Store: func(alive time.Time, done func()) {
			if beats++; alive.Sub(takenUntil) > 10*time.Millisecond {
				t.Errorf("it vouches for %v whose messages still wait", alive.Sub(takenUntil))
			}
			env.Loop.Post(done)
		},
	})
	loop.Every(env.Loop, time.Second, h.Beat)
	clock.After(10*time.Second, h.Beat) // A renewed lease goes ahead of the queue.
	if clock.Advance(30 * time.Second); beats < 3 {
		t.Errorf("it stored %d heartbeats", beats)
	}
}

// A server that has just started or woken cannot know whether the store has stalled meanwhile.
func TestServerThatHasNotBeenWritingGrantsNoReplacement(t *testing.T) {
	clock := looptest.New()
	env := parttest.Env(clock, parttest.View(2), 1, parttest.Dead)
	outages := NewOutages(env, func(time.Time) {})
	outages.SetLeased(true)
	h := NewHeartbeat(HeartbeatConfig{
		Env: env, Entry: new(Entry), Outages: outages, Reach: NewReach(ReachConfig{Env: env}), OnQuick: func() {},
		Store: func(_ time.Time, done func()) { clock.After(time.Millisecond, done) },
	})
	for _, after := range []string{"its start", "a pause"} {
		if !h.SharesStall() {
			t.Errorf("it vouches for the store before its first write after %s", after)
		}
		for written := time.Second; written <= 2*sharedFor; written += time.Second {
			h.Beat()
			if clock.Advance(time.Second); h.SharesStall() != (written <= sharedFor) {
				t.Errorf("%v after %s, it doubts the store: %t", written, after, h.SharesStall())
			}
		}
		clock.Advance(stallAfter)
	}
}
