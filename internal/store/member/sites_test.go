package member_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

// Two members are in each site, and the fifth breaks ties. A busy machine may cause one election by itself.
func TestHalfFailuresBetweenSitesCauseNoRunOfElections(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := &site{Cluster: storetest.New(t, 5), t: t}
	s.Up(1, 2, 3, 4, 5)
	s.client = s.Client(t)
	ledger := s.LedgerClient(t)
	var leader int
	storetest.Eventually(t, "one member leads both logs", func() bool {
		leader = s.Leader(t, s.client)
		return member.Leads(t.Context(), s.client, s.Member(leader)) == [2]bool{true, true}
	})
	others := slices.DeleteFunc([]int{1, 2, 3, 4, 5}, func(i int) bool { return i == leader })
	near, far, tiebreaker := []int{leader, others[0]}, others[1:3], others[3]
	set := func(nodes []int) string {
		return fmt.Sprintf("{ %s, %s }", s.Member(nodes[0]).Endpoint.Addr(), s.Member(nodes[1]).Endpoint.Addr())
	}
	out, back := fmt.Sprintf("ip saddr %s ip daddr %s", set(near), set(far)), fmt.Sprintf("ip saddr %s ip daddr %s", set(far), set(near))
	work := func(lasting time.Duration) {
		for began := time.Now(); time.Since(began) < lasting; time.Sleep(50 * time.Millisecond) {
			s.write()
			storetest.Append(t, ledger, nil)
		}
	}
	drop := func(lasting time.Duration, rules ...string) {
		script := "add table ip cut; add chain ip cut in { type filter hook input priority 0; }"
		for _, rule := range rules {
			script += "\nadd rule ip cut in " + rule + " drop"
		}
		nft(t, script)
		work(lasting)
		nft(t, "delete table ip cut")
	}
	for name, fault := range map[string]func(){
		"one way": func() { drop(2500*time.Millisecond, out) },
		"lossy": func() {
			drop(1500*time.Millisecond, out+" numgen random mod 100 < 20", back+" numgen random mod 100 < 20")
		},
		"flapping": func() {
			for range 4 {
				drop(300*time.Millisecond, out, back)
				work(200 * time.Millisecond)
			}
		},
		"the tie-breaker's loss": func() { s.Stop(tiebreaker); work(300 * time.Millisecond); s.Up(tiebreaker) },
		"a site's return":        func() { s.Stop(far...); work(300 * time.Millisecond); s.Up(far...) },
	} {
		before := member.Terms(t.Context(), s.client, s.Member(leader))
		fault()
		work(200 * time.Millisecond)
		if after := member.Terms(t.Context(), s.client, s.Member(leader)); after[0] > before[0]+1 || after[1] > before[1]+1 {
			t.Errorf("%s: the logs' terms went from %v to %v", name, before, after)
		}
	}
	s.expectAll()
}
