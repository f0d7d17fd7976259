package takeover

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/ledger"
)

// tally is a pair of logs that hold one call, commit nothing, and note which survivors ask them for what.
type tally struct {
	self  ident.Incarnation
	stray cluster.Owned
	asked map[string]map[ident.Incarnation]bool
}

func (t tally) list(share callstore.Share) *callstore.Listing {
	if !share.All {
		return &callstore.Listing{}
	}
	t.asked["walk"][t.self] = true
	return &callstore.Listing{Calls: []callstore.Listed{{Owned: t.stray}}}
}

// survivor wins no claim.
func survivor(loop *looptest.Loop, view *cluster.View, session tally) *Takeover {
	env := parttest.Env(loop, view, session.self, parttest.Dead)
	t := New(env, NewPacer(loop), Effects{
		List: func(share callstore.Share, done func(*callstore.Listing)) {
			loop.Post(func() { done(session.list(share)) })
		},
		FenceRoot: func(cluster.Server) { session.asked["fence"][session.self] = true },
		FenceLedger: func(_ ident.Incarnation, done func(ledger.Fenced, error)) {
			loop.Post(func() { done(ledger.Fenced{}, nil) })
		},
		Fenced: func(ident.Incarnation) {},
		Claim: func(bids []Bid) {
			for _, b := range bids {
				session.asked["claim"][session.self] = true
				b.Done(false)
			}
		},
	})
	env.Reconcile = t.Sweep
	return t
}

func TestALossCostsTheStoreLittleMoreInALargeCluster(t *testing.T) {
	const servers, lost = 100, ident.Incarnation(7)
	view := parttest.View(servers)
	stray := cluster.Owned{ID: "stray", Owner: lost, Epoch: 1, Via: netip.MustParseAddr("192.0.2.1")}
	asked := map[string]map[ident.Incarnation]bool{"fence": {}, "claim": {}, "walk": {}}
	loop, survivors := looptest.New(), []*Takeover{}
	for inc := range view.Servers {
		if inc != lost {
			survivors = append(survivors, survivor(loop, view, tally{inc, stray, asked}))
		}
	}
	all := func(wait time.Duration, f func(*Takeover)) {
		for _, s := range survivors {
			f(s)
		}
		loop.Advance(wait)
	}
	report := func(s *Takeover) { s.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: lost}) }

	all(lease.Cautious/2, func(s *Takeover) { s.Suspected(lost) })
	if all(lease.Cautious, report); len(asked["fence"]) == 0 || len(asked["fence"]) > 2*firstFencers {
		t.Errorf("%d servers wrote the fence at the first report", len(asked["fence"]))
	}
	if all(0, report); len(asked["fence"]) != len(survivors) {
		t.Errorf("only %d had written it at the second", len(asked["fence"]))
	}

	fenced := *view
	fenced.Servers = maps.Clone(view.Servers)
	fenced.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
	all(2*strayTime, func(s *Takeover) { s.SetView(&fenced); s.NoteFences(); s.Quiet(lost) })
	if len(asked["walk"]) != 1 || !maps.Equal(asked["claim"], asked["walk"]) {
		t.Errorf("%d servers had the store walk all its calls, and %v claimed the one in nobody's share", len(asked["walk"]), asked["claim"])
	}
}

func TestAnHeirLeavesTheFenceToOthersForAMoment(t *testing.T) {
	const lost, heir = ident.Incarnation(1), ident.Incarnation(2)
	for servers, waits := range map[ident.Incarnation]bool{2: false, 3: true} {
		ip := netip.MustParseAddr("192.0.2.1")
		view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{}, Addresses: map[netip.Addr]cluster.Address{ip: {IP: ip, Home: "lost", Holder: lost}}}
		for inc := range servers {
			view.Servers[inc+1] = cluster.Server{Incarnation: inc + 1}
		}
		loop, asked := looptest.New(), map[string]map[ident.Incarnation]bool{"fence": {}}
		s := survivor(loop, view, tally{heir, cluster.Owned{Owner: lost}, asked})
		if s.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: lost}); asked["fence"][heir] == waits {
			t.Errorf("among %d servers, fenced at once: %t", servers, !waits)
		}
		if loop.Advance(lease.Cautious / 4); !asked["fence"][heir] {
			t.Errorf("among %d servers it never fenced", servers)
		}
	}
}
