package takeover

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part/parttest"
)

func TestACallIsClaimedOnlyOnceItsEndsHaveTheLostOwnersMessages(t *testing.T) {
	const lost, self, other = ident.Incarnation(1), ident.Incarnation(2), ident.Incarnation(3)
	here, there := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	view, loop := parttest.View(3), looptest.New()
	view.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
	view.Servers[other] = cluster.Server{Incarnation: other, Draining: true}
	view.Addresses = map[netip.Addr]cluster.Address{here: {IP: here, Holder: self}, there: {IP: there, Holder: other}}
	s, began := survivor(loop, view, tally{self: self}), loop.Now()
	deliveredAfter := map[ident.CallID]time.Duration{"quiet": 0, "slow": 300 * time.Millisecond, "deaf": 20 * time.Second}
	s.do.AskDelivery = func(to ident.Incarnation, question peer.Delivery) {
		if to != view.Addresses[question.IP].Holder {
			t.Errorf("server %d is asked about %v", to, question.IP)
		}
		question.Calls = slices.DeleteFunc(question.Calls, func(id ident.CallID) bool { return to == other && loop.Now().Sub(began) < deliveredAfter[id] })
		loop.Post(func() { s.Delivered(question) })
	}
	claimedAfter := map[ident.CallID]time.Duration{}
	s.do.Claim = func(bids []Bid) {
		for _, b := range bids {
			claimedAfter[b.Was.ID] = loop.Now().Sub(began)
		}
	}
	listing := &callstore.Listing{}
	for id := range deliveredAfter {
		summary := cluster.CallSummary{Ends: []cluster.End{{Signal: here}, {Signal: there}}}
		listing.Calls = append(listing.Calls, callstore.Listed{Owned: cluster.Owned{ID: id, Owner: lost, Via: here, Summary: summary}})
	}
	s.do.Reserve = func([]netip.AddrPort) {}
	s.NoteFences()
	s.takeShare(s.lost[lost], listing)
	loop.Advance(24 * time.Second)
	for id, delivered := range deliveredAfter {
		if after, claimed := claimedAfter[id]; !claimed || after < delivered || after > delivered+claimAfter+claimEvery {
			t.Errorf("the %s call is claimed after %v", id, claimedAfter[id])
		}
	}
	if len(s.undelivered) > 0 {
		t.Errorf("%v are left", s.undelivered)
	}
}

func TestAWaitingCallsAudioFollowsItsAddress(t *testing.T) {
	const lost, self, other = ident.Incarnation(1), ident.Incarnation(2), ident.Incarnation(3)
	anchor := netip.MustParseAddrPort("192.0.2.2:10000")
	ip, view, loop := anchor.Addr(), parttest.View(3), looptest.New()
	view.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
	view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Holder: self, Epoch: 2}}
	s := survivor(loop, view, tally{self: self})
	var orderedAt []ident.Incarnation
	s.do.Order = func(peer.ToHolder) { orderedAt = append(orderedAt, s.View.Addresses[ip].Holder) }
	s.do.AskDelivery, s.do.Reserve, s.do.Claim = func(ident.Incarnation, peer.Delivery) {}, func([]netip.AddrPort) {}, func([]Bid) {}
	s.NoteFences()
	owned := cluster.Owned{ID: "deaf", Owner: lost, Via: ip, Summary: cluster.CallSummary{Ends: []cluster.End{{Signal: ip, Anchor: anchor}}}}
	s.takeShare(s.lost[lost], &callstore.Listing{Calls: []callstore.Listed{{Owned: owned, Anchors: []media.Spec{{Anchor: anchor}}}}})
	loop.Advance(time.Second)
	drained := *view
	drained.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Holder: other, Epoch: 3, Planned: true}}
	s.View = &drained
	if loop.Advance(2 * claimAfter); !slices.Equal(orderedAt, []ident.Incarnation{self, other}) {
		t.Errorf("the anchor was ordered at the servers %v", orderedAt)
	}
}

func TestNoCallIsClaimedWithoutItsHoldersWord(t *testing.T) {
	const lost, self, other = ident.Incarnation(1), ident.Incarnation(2), ident.Incarnation(3)
	here, there, gone := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3"), netip.MustParseAddrPort("192.0.2.1:10000")
	for name, anchor := range map[string]netip.AddrPort{"has its audio": {}, "needs a new anchor": gone} {
		view, loop := parttest.View(3), looptest.New()
		view.Servers[lost] = cluster.Server{Incarnation: lost, Fenced: true}
		view.Addresses = map[netip.Addr]cluster.Address{here: {IP: here, Holder: self}, there: {IP: there, Holder: other}}
		s, claims := survivor(loop, view, tally{self: self}), 0
		s.do.AskDelivery, s.do.Reserve = func(ident.Incarnation, peer.Delivery) {}, func([]netip.AddrPort) {}
		s.do.Claim = func(bids []Bid) { claims += len(bids) }
		s.NoteFences()
		summary := cluster.CallSummary{Answered: true, Ends: []cluster.End{{Signal: here, Anchor: anchor}, {Signal: there}}}
		if !anchor.IsValid() { // Its other end has left.
			summary.Ends, summary.Written = summary.Ends[:1], []netip.Addr{there}
		}
		s.takeShare(s.lost[lost], &callstore.Listing{Calls: []callstore.Listed{{Owned: cluster.Owned{ID: "call", Owner: lost, Via: here, Summary: summary}}}})
		s.Delivered(peer.Delivery{Lost: lost, IP: here, Calls: []ident.CallID{"call"}})
		if loop.Advance(time.Minute); claims > 0 {
			t.Errorf("a call that %s was claimed while a holder said nothing", name)
		}
		s.Delivered(peer.Delivery{Lost: lost, IP: there, Calls: []ident.CallID{"call"}})
		if anchor.IsValid() && claims == 0 {
			t.Error("a silent call waits for the next round")
		}
		if loop.Advance(time.Second); claims != 1 {
			t.Errorf("a call that %s was claimed %d times", name, claims)
		}
	}
}

func TestEveryHolderIsAskedAboutAnHeirThatSavedNothing(t *testing.T) {
	const lost, self, other = ident.Incarnation(1), ident.Incarnation(2), ident.Incarnation(3)
	here, there, gone := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3"), netip.MustParseAddr("192.0.2.1")
	for savedUnder, want := range map[ident.Epoch][]netip.Addr{1: {here, there}, 2: nil} {
		view := parttest.View(3)
		view.Level, view.Servers[lost] = level.Five, cluster.Server{Incarnation: lost, Fenced: true}
		view.Addresses = map[netip.Addr]cluster.Address{
			here: {IP: here, Holder: self}, there: {IP: there, Holder: other}, gone: {IP: gone, Holder: lost, Home: "lost", Fixed: true},
		}
		s := survivor(looptest.New(), view, tally{self: self})
		var asked []netip.Addr
		s.do.AskDelivery = func(_ ident.Incarnation, question peer.Delivery) { asked = append(asked, question.IP) }
		s.do.Reserve, s.do.Claim = func([]netip.AddrPort) {}, func([]Bid) {}
		s.NoteFences()
		summary := cluster.CallSummary{SavedUnder: savedUnder, Ends: []cluster.End{{Signal: gone}}}
		s.takeShare(s.lost[lost], &callstore.Listing{Calls: []callstore.Listed{{Owned: cluster.Owned{ID: "call", Owner: lost, Epoch: 2, Via: here, Summary: summary}}}})
		if !slices.Equal(asked, want) {
			t.Errorf("about a call that was saved under epoch %d of 2, it asks %v", savedUnder, asked)
		}
	}
}

// siteLoss has one survivor take a call of each lost server's at each holder, whose answers come 1 ms apart from the given time.
// It returns when each write of claims was made, and the number of bids.
func siteLoss(fixed bool, answersFrom time.Duration) (writes []time.Duration, bids int) {
	const servers, self = 36, ident.Incarnation(36)
	view, loop := parttest.View(servers), looptest.New()
	ipOf := func(inc ident.Incarnation) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(inc)}) }
	view.Addresses = map[netip.Addr]cluster.Address{}
	for inc := ident.Incarnation(1); inc <= servers; inc++ {
		view.Servers[inc] = cluster.Server{Incarnation: inc, Fenced: inc <= servers/2}
		view.Addresses[ipOf(inc)] = cluster.Address{IP: ipOf(inc), Holder: inc, Fixed: fixed}
	}
	s, began := survivor(loop, view, tally{self: self}), loop.Now()
	s.do.AskDelivery = func(to ident.Incarnation, question peer.Delivery) {
		loop.After(max(0, answersFrom+time.Duration(to-servers/2)*time.Millisecond-loop.Now().Sub(began)), func() { s.Delivered(question) })
	}
	s.do.Claim = func(some []Bid) { writes, bids = append(writes, loop.Now().Sub(began)), bids+len(some) }
	s.NoteFences()
	for lost := ident.Incarnation(1); lost <= servers/2; lost++ {
		var share []*pending
		for holder := ident.Incarnation(servers/2 + 1); holder <= servers; holder++ {
			owned := cluster.Owned{ID: ident.CallID(fmt.Sprint(holder)), Owner: lost, Summary: cluster.CallSummary{Ends: []cluster.End{{Signal: ipOf(holder)}}}}
			share = append(share, &pending{Bid: Bid{Was: owned, Paced: holder%2 == 0}})
		}
		s.claimDelivered(s.lost[lost], share)
	}
	loop.Advance(time.Second)
	return writes, bids
}

func TestASitesCallsAreClaimedInAFewWritesAsTheirHoldersAnswer(t *testing.T) {
	const calls, answering = 18 * 18, 18 * time.Millisecond
	for name, c := range map[string]struct {
		fixed             bool
		answersFrom, last time.Duration
	}{
		"no address moves":             {true, 0, answering},
		"the moves go first":           {false, 0, claimAfter},
		"connections are adopted late": {false, 2*claimAfter + time.Millisecond, 2*claimAfter + time.Millisecond + answering},
	} {
		writes, bids := siteLoss(c.fixed, c.answersFrom)
		if last := slices.Max(writes); bids != calls || len(writes) > 8 || last < c.last || last > c.last+claimEvery {
			t.Errorf("%s: %d bids in %d writes, the last after %v", name, bids, len(writes), last)
		}
	}
}
