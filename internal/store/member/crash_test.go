package member_test

import (
	"slices"
	"syscall"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/member"
	"stayline/internal/store/quorum"
	"stayline/internal/store/storetest"
)

// Each case kills every member as soon as a change has reached one step, in a cluster of its own.
func TestACrashAtAnyStepOfAChangeOfMembers(t *testing.T) {
	t.Parallel()
	const root, ledger = 0, 1
	type step func(s *site, changed cluster.Member) bool
	seat := func(log int, holds func(seated, votes bool) bool) step {
		return func(s *site, changed cluster.Member) bool {
			seats := member.Seats(s.t.Context(), s.client, s.Member(1))[log]
			i := slices.IndexFunc(seats, func(seat quorum.Seat) bool { return seat.Member.Endpoint == changed.Endpoint })
			return len(seats) > 0 && holds(i >= 0, i >= 0 && !seats[i].Learner)
		}
	}
	seated, votes, gone := func(seated, _ bool) bool { return seated }, func(_, votes bool) bool { return votes }, func(seated, _ bool) bool { return !seated }
	listed := func(want bool) step {
		return func(s *site, changed cluster.Member) bool { return slices.Contains(s.listed(), changed) == want }
	}
	for name, c := range map[string]struct {
		before, after int
		reached       step
	}{
		"learner in the root":      {3, 4, seat(root, seated)},
		"voter in the root":        {3, 4, seat(root, votes)},
		"listed":                   {3, 4, listed(true)},
		"learner in the ledger":    {3, 4, seat(ledger, seated)},
		"voter in the ledger":      {3, 4, seat(ledger, votes)},
		"second voter in the root": {1, 2, seat(root, votes)},
		"second in the ledger":     {1, 2, seat(ledger, votes)},
		"retired":                  {4, 3, func(*site, cluster.Member) bool { return true }},
		"not listed":               {4, 3, listed(false)},
		"gone from the root":       {4, 3, seat(root, gone)},
		"gone from the ledger":     {4, 3, seat(ledger, gone)},
		"alone in the root":        {2, 1, seat(root, gone)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{Cluster: storetest.New(t, c.before), t: t}
			p, last := s.Processes(t), max(c.before, c.after)
			s.client = s.Client(t)
			s.write()
			s.awaitRoles(c.before)
			if c.after > c.before {
				p.Launch(last)
			} else {
				nettest.Must(t, s.operator().Retire(t.Context(), s.Member(last).Name))
			}
			storetest.Eventually(t, "the step is taken", func() bool { return c.reached(s, s.Member(last)) })
			for i := range last {
				p.Signal(i+1, syscall.SIGSTOP)
			}
			for i := range last {
				p.Kill(i + 1)
			}
			for i := range last {
				p.Launch(i + 1)
			}
			s.write()
			s.awaitRoles(c.after)
			s.expectAll()
		})
	}
}
