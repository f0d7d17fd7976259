package server

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/provision/directory"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/router"
)

// unused stands in for the ports that a test does not reach.
type unused struct {
	holder.Relay
	Trunks
}

func (unused) Bridging() bool { return false }
func (unused) SetPaused(bool) {}

type noAddresses struct{ Addresses }

func (noAddresses) Unfit() error                            { return nil }
func (noAddresses) Missing(netip.Addr) (from, to time.Time) { return from, to }

// A phone on TCP sends its BYE once, so what the holder may have failed to pass on must go again.
func TestAMessageThatMayBeLostIsPassedOnAgain(t *testing.T) {
	const owner ident.Incarnation = 2
	for name, story := range map[string]func(*Server, *looptest.Loop){
		"the gate shut long before the lease lapsed": func(s *Server, loop *looptest.Loop) {
			shutAt := loop.Now()
			loop.Advance(time.Second)
			s.Suspended(loop.Now(), 0)
			s.Interrupted(shutAt)
			s.Granted()
		},
		"the link is found broken after a long suspension": func(s *Server, loop *looptest.Loop) {
			loop.Advance(time.Second)
			s.Suspended(loop.Now(), 0)
			loop.Advance(2 * router.ReplayTime)
			s.Granted()
			s.Gap(owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			loop, sent := looptest.New(), 0
			view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, owner: {Incarnation: owner}}}
			s := New(Config{
				Flaps: new(holder.Flaps),
				Self:  view.Servers[1], Lease: 160 * time.Millisecond, Loop: loop, Log: slog.New(slog.DiscardHandler), Store: parttest.Dead,
				Ledger: ledgertest.New().Session(t.Context(), 1),
				Relay:  unused{}, Trunks: unused{}, Addresses: noAddresses{},
				Directory: func() directory.Directory { return new(directory.Snapshot) },
				SendPeer:  func(ident.Incarnation, peer.Message) { sent++ },
			}, view)
			s.routes.Learn("call", owner, 1)
			s.router.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Data: []byte("BYE"), At: loop.Now()}})
			if story(s, loop); sent != 2 {
				t.Errorf("it was sent %d times", sent)
			}
		})
	}
}

type expecting struct {
	noAddresses
	count *int
}

func (e expecting) Expect(netip.Addr) { *e.count++ }

func TestNoAddressIsAnnouncedAheadOfItsWriteJustAfterAStartOrAnOutage(t *testing.T) {
	loop, announced := looptest.New(), 0
	outages := health.NewOutages(parttest.Env(loop, parttest.View(1), 1, parttest.Dead), func(time.Time) {})
	run := func(d time.Duration) {
		for ; d > 0; d -= health.WakeEvery {
			loop.Advance(health.WakeEvery)
			outages.NoticeStall()
		}
	}
	outage := func(d time.Duration) {
		outages.Suspend(loop.Now())
		run(d)
		outages.Resume()
	}
	for i, step := range []struct {
		story func()
		want  int
	}{
		{func() { run(time.Second) }, 0},
		{func() { run(5 * time.Second) }, 1},
		{func() { outage(health.WakeEvery) }, 2},
		{func() { outage(3 * time.Second) }, 2},
		{func() { run(5 * time.Second) }, 3},
		{func() { outages.Suspend(loop.Now()); run(2 * time.Second) }, 3}, // The gate opens before the loop hears of it.
	} {
		step.story()
		if (waryService{expecting{count: &announced}, outages}).Expect(netip.Addr{}); announced != step.want {
			t.Fatalf("%d announcements after step %d", announced, i)
		}
	}
}

func (noAddresses) CanStandIn() bool { return false }
