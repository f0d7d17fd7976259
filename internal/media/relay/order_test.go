package relay

import (
	"slices"
	"sync"
	"testing"
	"time"

	"stayline/internal/media/engine"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

func TestOnlyALongOvertakenPacketIsDropped(t *testing.T) {
	var o order
	for i, step := range []struct {
		ssrc     uint32
		sequence uint16
		at       time.Duration
		want     bool
	}{
		{1, 65534, time.Second, true},
		{1, 10, time.Second, true},                                  // Ahead, across the wrap.
		{1, 8, time.Second, true},                                   // Ordinary reordering.
		{1, 65535, time.Second, false},                              // Eleven behind.
		{1, 65000, time.Second + restartAfter, true},                // The sender has restarted.
		{2, 5, time.Second + restartAfter + time.Millisecond, true}, // Another stream.
	} {
		p := make(packet.RTP, 12)
		p.SetSSRC(step.ssrc)
		p.SetSequence(step.sequence)
		if got := o.admits(p, step.at); got != step.want {
			t.Errorf("packet %d: admitted %v, want %v", i, got, step.want)
		}
	}
}

func TestALaneWaitsForItsLastWorkerToSend(t *testing.T) {
	r := newSite(t).server().Relay
	served := 0
	l := &lane{receive: func(*worker, bool) ([]link.Entry, bool) {
		served++
		return nil, true
	}}
	first, second := newWorker(r), newWorker(r)
	first.begin()
	second.begin()
	defer second.finish(false)
	first.serve(l)
	if second.serve(l); served != 1 {
		t.Error("the lane was served while its last worker could still hold its packets")
	}
	first.finish(false)
	if second.serve(l); served != 2 {
		t.Error("the lane was not served after its last worker had sent")
	}
}

func TestBundlesWaitOnlyForAPassThatFollowsAndKeepTheirAge(t *testing.T) {
	s := newSite(t)
	w, other := newWorker(s.server().Relay), s.server()
	holds := func(more bool, sinceMove time.Duration) bool {
		w.begin()
		routes := *w.routes
		routes.made, w.routes = w.now-sinceMove, &routes
		w.flushed += time.Hour // However slowly the test runs, the bundle is young.
		w.servers.Send(routes.peer(other.config.Incarnation), new(w.newProbe(link.Echo, 0, echoSize)))
		w.finish(more)
		return w.servers.Holds()
	}
	if holds(false, time.Hour) || holds(true, -time.Hour) || !holds(true, time.Hour) {
		t.Fatal("a bundle must wait just when another pass follows and no address has moved")
	}
	w.flushed = w.relay.now() - staleAfter
	if w.begin(); w.maySend() {
		t.Error("a bundle that has waited through a freeze may be sent")
	}
}

func TestASharedAnchorDropsABacklogButNotAPauseOrALongerWay(t *testing.T) {
	const ms = time.Millisecond
	for name, steps := range map[string][]struct {
		spoken, at time.Duration
		dropped    bool
	}{
		"a backlog":    {{20 * ms, 240 * ms, true}, {80 * ms, 240 * ms, true}, {100 * ms, 240 * ms, false}},
		"one in parts": {{20 * ms, 120 * ms, false}, {40 * ms, 240 * ms, true}},
		"a pause":      {{900 * ms, 900 * ms, false}},
		"a key":        {{0, 200 * ms, false}, {220 * ms, 220 * ms, false}},
		"a longer way": {{20 * ms, 220 * ms, true}, {40 * ms, 240 * ms, true}, {60 * ms, 260 * ms, false}, {80 * ms, 280 * ms, false}},
	} {
		o := order{sharedUntil: time.Hour, at: time.Second}
		for i, step := range steps {
			p := make(packet.RTP, 12)
			p.SetSequence(uint16(i + 1))
			p.SetTimestamp(uint32(step.spoken / ms * 8))
			at := time.Second + step.at
			if dropped := o.overtaken(p, 0, at) || !o.admits(p, at); dropped != step.dropped {
				t.Errorf("%s: packet %d is dropped: %t", name, i, dropped)
			}
		}
	}
}

// batching keeps packets until it is flushed, as a ring's sender does.
type batching struct {
	engine.Sender
	held []engine.Packet
}

func (b *batching) Send(p engine.Packet) {
	p.Data = slices.Clone(p.Data)
	b.held = append(b.held, p)
}

func (b *batching) Flush() {
	for _, p := range b.held {
		b.Sender.Send(p)
	}
	b.held = nil
	b.Sender.Flush()
}

func TestAStreamWaitsForTheWorkerThatHoldsItsLastPacket(t *testing.T) {
	s := newSteppedSite(t)
	srv := s.server()
	a, b := s.call(srv, srv)
	stalled, other := newWorker(srv.Relay), newWorker(srv.Relay)
	stalled.ends = &batching{Sender: stalled.ends}
	var lots [2]lot
	speak := func(w *worker, l *lot) {
		w.route(&link.Entry{Kind: link.Arrival, From: a.at(), To: a.spec.Anchor, Data: a.next()}, l)
	}
	stalled.begin()
	speak(stalled, &lots[0])
	other.begin()
	for range overtakenBy {
		speak(other, &lots[1])
	}
	other.finish(false)
	stalled.finish(false)
	s.clock.pass(2 * gatherTime)
	other.begin()
	other.retry(&lots[1])
	other.finish(false)
	for want := a.sequence - overtakenBy; want != a.sequence+1; want++ {
		if data, _ := b.receive(time.Second); data == nil || packet.RTP(data).Sequence() != want {
			t.Fatalf("got %.4x where packet %#x was due", data, want)
		}
	}
}

func TestAnAnchorWhoseLockIsHeldDelaysOnlyItsOwnPackets(t *testing.T) {
	s := newSteppedSite(t)
	srv := s.server()
	a, b := s.call(srv, srv)
	c, d := connect(s.end(srv, 103), s.end(srv, 104))
	s.clock.carries(a, b)
	held := &srv.anchors.Get(a.spec.Anchor).mu
	held.Lock()
	release := sync.OnceFunc(held.Unlock)
	defer release()
	first, second := a.speak(), a.speak()
	s.clock.carries(c, d)
	release()
	s.clock.hears(b, first)
	s.clock.hears(b, second)
}

func TestEveryAudioThreadWorksDuringACollectionAndNoLonger(t *testing.T) {
	s := newSteppedSite(t)
	srv := s.server()
	a, b := s.call(srv, srv)
	srv.AllHands(func() {
		if active, all := int(srv.crew.active.Load()), min(len(srv.crew.threads), srv.crew.raised); active != all {
			t.Errorf("%d of %d threads work", active, all)
		}
		s.clock.carries(a, b)
	})
	if s.clock.carries(a, b); srv.crew.active.Load() != 1 {
		t.Errorf("%d threads work afterwards", srv.crew.active.Load())
	}
}
