package server

import (
	"log/slog"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/media"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/router"
)

// unused stands in for the ports that a test does not reach.
type unused struct {
	media.Relay
	Trunks
}

func (unused) Bridging() bool { return false }

type noAddresses struct{ Addresses }

func (noAddresses) Unfit() error { return nil }

// A phone on TCP sends its BYE once, so what the holder may have failed to pass on must go again.
func TestAMessageThatMayBeLostIsPassedOnAgain(t *testing.T) {
	const owner ident.Incarnation = 2
	for name, story := range map[string]func(*Server, *looptest.Loop){
		"the gate shut long before the lease lapsed": func(s *Server, loop *looptest.Loop) {
			shutAt := loop.Now()
			loop.Advance(time.Second)
			s.Suspended(loop.Now())
			s.Interrupted(shutAt)
			s.Granted()
		},
		"the link is found broken after a long suspension": func(s *Server, loop *looptest.Loop) {
			loop.Advance(time.Second)
			s.Suspended(loop.Now())
			loop.Advance(2 * router.ReplayTime)
			s.Granted()
			s.Gap(owner)
		},
	} {
		t.Run(name, func(t *testing.T) {
			loop, sent := looptest.New(), 0
			view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, owner: {Incarnation: owner}}}
			s := New(Config{
				Self: view.Servers[1], Lease: 160 * time.Millisecond, Loop: loop, Log: slog.New(slog.DiscardHandler), Store: parttest.Dead,
				Ledger: ledgertest.New().Session(t.Context(), 1),
				Relay:  unused{}, Trunks: unused{}, Addresses: noAddresses{},
				SendPeer: func(ident.Incarnation, peer.Message) { sent++ },
			}, view)
			s.routes.Learn("call", owner, 1)
			s.router.Route(peer.ToOwner{Call: "call", SIP: &peer.SIP{Data: []byte("BYE"), At: loop.Now()}})
			if story(s, loop); sent != 2 {
				t.Errorf("it was sent %d times", sent)
			}
		})
	}
}
