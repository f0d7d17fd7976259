package health

import (
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/server/part/parttest"
	"stayline/internal/store"
)

func TestStanding(t *testing.T) {
	const steadyAfter, long = 2 * time.Second, time.Hour
	const probation, steady, unanswered, parted, limping, unfit = cluster.OnProbation, cluster.Steady, cluster.Unanswered, cluster.Parted, cluster.Limping, cluster.Unfit
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		was, other cluster.Standing
		calm       time.Duration
		found      Findings
		want       cluster.Standing
	}{
		"new":                          {probation, steady, time.Second, Findings{}, probation},
		"calm for long enough":         {probation, steady, steadyAfter, Findings{}, steady},
		"a bad link is no verdict":     {steady, steady, 0, Findings{}, steady},
		"a fault that has just begun":  {steady, steady, long, Findings{FaultSince: now}, steady},
		"a fault that lasts":           {steady, steady, long, Findings{FaultSince: now.Add(-unfitAfter)}, unfit},
		"just gave an address up":      {steady, steady, long, Findings{GaveUpAt: now, Rest: firstRest}, unfit},
		"half way through its rest":    {unfit, steady, long, Findings{GaveUpAt: now.Add(-firstRest / 2), Rest: firstRest, Stored: true}, probation},
		"its writes still hang":        {unfit, steady, long, Findings{}, unfit},
		"limped lately":                {limping, steady, steadyAfter, Findings{}, limping},
		"limps no more":                {limping, steady, limpingProof, Findings{}, steady},
		"the oldest of those who limp": {limping, limping, 0, Findings{}, probation},
		"its link may flap":            {parted, steady, PartedProof / 2, Findings{}, parted},
		"its link has held":            {parted, steady, PartedProof, Findings{}, steady},
		"only its group is left":       {parted, parted, 0, Findings{}, steady},
		"waits for its next try":       {unanswered, steady, long, Findings{RetryAt: now.Add(time.Second)}, unanswered},
		"tries again":                  {unanswered, steady, long, Findings{RetryAt: now}, steady},
		"nobody is left to do better":  {unanswered, unfit, long, Findings{RetryAt: now.Add(time.Second)}, steady},
	} {
		view := parttest.View(2)
		view.Servers[1], view.Servers[2] = cluster.Server{Incarnation: 1, Standing: c.was}, cluster.Server{Incarnation: 2, Standing: c.other}
		if got := decide(view, view.Servers[1], c.found, now, c.calm, steadyAfter); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestFindingsThatKeepChangingInACommonStallAreSeldomPublished(t *testing.T) {
	for slack, want := range map[time.Duration]int{0: 32, 8 * ProbeEvery: 8} {
		clock, writes := looptest.New(), 0
		env := parttest.Env(clock, parttest.View(3), 1, parttest.Dead)
		entry := &Entry{Env: env, Outages: NewOutages(env, func(time.Time) {})}
		entry.Outages.SetLeased(true)
		env.Slack = slack
		for turn := range ident.Incarnation(32) {
			env.Root = part.NewRoot(env, parttest.Session(func(store.Txn, func(store.Result)) { writes++ })) // No write is pending.
			entry.Links.Links = []cluster.BadLink{{Peer: 2 + turn%2, Fault: cluster.PeerStarved}}
			entry.Publish()
			clock.Advance(ProbeEvery)
		}
		if writes != want {
			t.Errorf("%d writes with a slack of %v, want %d", writes, slack, want)
		}
	}
}

func TestALoadIsNotPublishedInATakeoverOrBelowItsLevel(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*cluster.View)
		want   cluster.Load
	}{
		"calm":          {func(*cluster.View) {}, 2000},
		"in a takeover": {func(v *cluster.View) { v.Servers[2] = cluster.Server{Incarnation: 2, Fenced: true} }, 1000},
		"at level 4":    {func(v *cluster.View) { v.Level = level.Four }, 1000},
	} {
		view := parttest.View(3)
		c.change(view)
		entry := &Entry{Env: parttest.Env(looptest.New(), view, 1, parttest.Dead), Findings: Findings{Anchors: 2000}}
		if got := entry.load(1000); got != c.want {
			t.Errorf("%s: %d", name, got)
		}
	}
}
