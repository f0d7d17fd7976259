package takeover

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/media"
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
	t := New(env, Effects{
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

func TestAFenceNamesNoHeirThatIsSuspectedItself(t *testing.T) {
	const lost, suspect, self = ident.Incarnation(1), ident.Incarnation(2), ident.Incarnation(3)
	view := parttest.View(3)
	view.Addresses = map[netip.Addr]cluster.Address{}
	for ip := netip.MustParseAddr("192.0.2.1"); len(view.Addresses) < 4; ip = ip.Next() {
		view.Addresses[ip] = cluster.Address{IP: ip, Home: "lost", Holder: lost, Epoch: 1}
	}
	s, named := survivor(looptest.New(), view, tally{self: self}), []ident.Incarnation{}
	s.do.FenceRoot = func(server cluster.Server) {
		for _, heir := range server.Heirs {
			named = append(named, heir.To)
		}
	}
	s.Suspected(suspect)
	if s.Reported(lease.Verdict{Kind: lease.Reported, Incarnation: lost}); !slices.Equal(named, []ident.Incarnation{self, self, self, self}) {
		t.Errorf("the fence names %v", named)
	}
}

func TestAnAccountHasTheWholeSilenceAndOnlyLiveCalls(t *testing.T) {
	const lost, self, outage = ident.Incarnation(1), ident.Incarnation(2), 35 * time.Second
	view, loop := parttest.View(2), looptest.New()
	view.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
	s, stopped := survivor(loop, view, tally{self: self}), loop.Now()
	listing := &callstore.Listing{LastAlive: stopped, Calls: []callstore.Listed{
		{Owned: cluster.Owned{ID: "live", Owner: lost}}, {Owned: cluster.Owned{ID: "ended", Owner: lost, Summary: cluster.CallSummary{Ended: true}}},
	}}
	s.do.Claim = func(bids []Bid) {
		for _, b := range bids {
			b.Done(true)
		}
	}
	s.do.List = func(callstore.Share, func(*callstore.Listing)) {}
	var account cluster.Takeover
	s.do.Record = func(written cluster.Takeover) { account = written }
	loop.Advance(outage)
	s.NoteFences()
	s.takeShare(s.lost[lost], listing)
	loop.Advance(time.Second)
	if s.writeAccount(s.lost[lost]); account.Calls != 1 || (account.Unheard-outage).Abs() > time.Second {
		t.Errorf("%d calls were hit, after %v", account.Calls, account.Unheard)
	}
}

func TestAHeartbeatFromAfterTheLeaseDoesNotDateALoss(t *testing.T) {
	renewed := time.Unix(100, 0)
	l := &loss{account: cluster.Takeover{ReportedAt: renewed.Add(time.Second), Unheard: time.Second}}
	if at := l.stoppedAt(renewed.Add(time.Second), 80*time.Millisecond); !at.Equal(renewed) {
		t.Errorf("it is taken to have worked for %v after its last renewal", at.Sub(renewed))
	}
}

func TestAGrantorsFastClockDoesNotDateALossBeforeItsLastHeartbeat(t *testing.T) {
	const outage = 40 * time.Second
	heartbeat := time.Unix(100, 0)
	l := &loss{account: cluster.Takeover{ReportedAt: heartbeat.Add(outage), Unheard: outage * 108 / 100}}
	if at := l.stoppedAt(heartbeat, 80*time.Millisecond); !at.Equal(heartbeat) {
		t.Errorf("it is taken to have stopped %v before that", heartbeat.Sub(at))
	}
}

func TestTheCallsThatChangedLastAreReopenedAndClaimedFirst(t *testing.T) {
	const lost, self = ident.Incarnation(1), ident.Incarnation(2)
	anchor := netip.MustParseAddrPort("192.0.2.2:10000")
	view, loop := parttest.View(2), looptest.New()
	view.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
	view.Addresses = map[netip.Addr]cluster.Address{anchor.Addr(): {IP: anchor.Addr(), Holder: self}}
	s, listing := survivor(loop, view, tally{self: self}), &callstore.Listing{LastAlive: loop.Now()}
	for _, age := range []time.Duration{time.Minute, 50 * time.Millisecond, 5 * time.Second} {
		summary := cluster.CallSummary{Answered: true, SavedAt: loop.Now().Add(-age)}
		owned := cluster.Owned{ID: ident.CallID(age.String()), Owner: lost, Via: anchor.Addr(), Summary: summary}
		spec := media.Spec{Anchor: anchor}
		if age > time.Second { // The newest lacks its ACK.
			spec.Remote = netip.MustParseAddrPort("198.51.100.1:4000")
		}
		listing.Calls = append(listing.Calls, callstore.Listed{Owned: owned, Anchors: []media.Spec{spec}})
	}
	var reopened, claimed []ident.CallID
	s.do.Order = func(order peer.ToHolder) { reopened = append(reopened, order.Call) }
	s.do.Claim = func(bids []Bid) {
		for _, b := range bids {
			if !b.Paced {
				claimed = append(claimed, b.Was.ID)
			}
		}
	}
	s.NoteFences()
	s.takeShare(s.lost[lost], listing)
	if !slices.Equal(reopened, []ident.CallID{"50ms", "5s", "1m0s"}) || !slices.Equal(claimed, reopened[:1]) {
		t.Errorf("it reopens %v, and hurries %v", reopened, claimed)
	}
}
