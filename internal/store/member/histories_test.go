package member_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

func (s *site) listed() []cluster.Member {
	members, err := codec.Decode[cluster.Members](storetest.Get(s.t, s.client, cluster.MembersKey).Value)
	nettest.Must(s.t, err)
	return members.List
}

func (s *site) expectAside(i int, want bool) {
	s.t.Helper()
	for _, log := range []string{"raft", "ledger"} {
		kept, err := filepath.Glob(filepath.Join(s.DataDir(i), "store", "aside", "*"+log+"-*", "*"))
		if err != nil || len(kept) > 0 != want {
			s.t.Errorf("of its %s, node %d has set aside %v (%v)", log, i, kept, err)
		}
	}
}

// grown returns a stopped cluster that has grown from node 1, and what gives that its disk from before.
func grown(t *testing.T) (*site, func()) {
	s := newSite(t, 1)
	restore := s.oldCopy()
	s.Up(2, 3)
	s.awaitRoles(3)
	s.write()
	s.client.Close()
	s.Stop(1, 2, 3)
	return s, restore
}

func TestASoleFoundersBadDiskGivesWayToTheGrownCluster(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"old", "empty", "old and last"} {
		t.Run(name, func(t *testing.T) {
			s, restore := grown(t)
			if restore(); name == "empty" {
				s.Wipe(t, 1)
			}
			if name == "old and last" {
				s.Launch(2, 3)
				s.expectWaiting("waiting for m1", 2, 3)
				s.Launch(1)
			} else {
				s.Up(1)
				s.Launch(2, 3)
			}
			s.AwaitVoting(2, 3)
			storetest.Eventually(t, "the founder has a new disk in both logs", func() bool {
				kept, _ := filepath.Glob(filepath.Join(s.DataDir(1), "store", "aside", "*"))
				return len(kept) == 2 && s.Nodes[1].Waiting() == ""
			})
			s.client = s.Client(t)
			s.awaitRoles(3)
			s.expectAll()
			s.expectAside(1, true)
			s.expectAside(2, false)
			s.expectAside(3, false)
		})
	}
}

func TestAnOrderToFoundHoldsOnce(t *testing.T) {
	t.Parallel()
	s := &site{Cluster: storetest.New(t, 1), t: t}
	s.SeatsDir = t.TempDir()
	nettest.Must(t, member.FoundOnlyOnce(s.SeatsDir))
	s.Up(1)
	s.Stop(1)
	s.Wipe(t, 1)
	s.Launch(1)
	s.expectWaiting("has been founded already", 1)
}

func TestAFounderThatNotedOthersNeverServesAlone(t *testing.T) {
	t.Parallel()
	for disk, reason := range map[string]string{"old": "has joined since", "empty": "has been founded already", "forced": "has joined since"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			s := &site{Cluster: storetest.New(t, 1), t: t}
			s.SeatsDir = t.TempDir()
			s.Up(1)
			restore := s.oldCopy()
			s.Up(2, 3)
			s.client = s.Client(t)
			s.awaitRoles(3)
			storetest.Eventually(t, "it has noted them", func() bool { return member.NotedVoters(member.SeatBook{Dir: s.SeatsDir}, s.Member(1)) == 3 })
			s.Stop(1, 2, 3)
			if restore(); disk == "empty" {
				s.Wipe(t, 1)
			}
			s.Launch(1)
			s.expectWaiting(reason, 1)
			if s.Nodes[1].LedgerWaiting() == "" {
				t.Error("it votes in the ledger")
			}
			if disk != "forced" {
				s.Launch(2, 3)
				s.AwaitVoting(1, 2, 3)
				return
			}
			nettest.Must(t, member.Force(s.DataDir(1)))
			s.AwaitVoting(1)
			s.Stop(1)
			s.Up(1)
		})
	}
}

// forced returns a stopped cluster whose node 3 has gone on alone, after the others had done something without it.
func forced(t *testing.T, meanwhile func(*site)) *site {
	s := newSite(t, 3)
	s.Stop(3)
	meanwhile(s)
	s.client.Close()
	s.Stop(1, 2)
	nettest.Must(t, member.Force(s.DataDir(3)))
	s.Up(3)
	s.client = s.Client(t)
	s.written = 0 // What the others wrote without it is lost.
	s.write()
	s.write()
	s.client.Close()
	s.Stop(3)
	return s
}

func TestAForceStandsAgainstMembersThatReturnFirst(t *testing.T) {
	var left [2]uint64
	s := forced(t, func(s *site) {
		s.write()
		before := member.Terms(t.Context(), s.client, s.Member(1))
		turn := 0
		storetest.Eventually(t, "both logs have had six elections", func() bool {
			turn++
			_ = s.Nodes[1+turn%2].Resign(t.Context()) // A handover is an election, and one that fails is tried again.
			left = member.Terms(t.Context(), s.client, s.Member(1))
			return left[0] >= before[0]+6 && left[1] >= before[1]+6
		})
	})
	s.Launch(1, 2)
	s.expectWaiting("waiting for m3", 1, 2)
	s.Up(3)
	after := member.Terms(t.Context(), s.Nodes[3].Client, s.Member(3))
	for log, term := range left {
		if term == 0 || after[log] <= term {
			t.Errorf("in log %d the forced member has the term %d, and those that it left behind had %d", log, after[log], term)
		}
	}
	s.AwaitVoting(1, 2)
	s.client = s.Client(t)
	s.awaitRoles(3)
	s.expectAll()
	s.expectAside(1, true)
	s.expectAside(3, false)
}

func TestHistoriesThatRemovedEachOtherWaitForTheOperator(t *testing.T) {
	s := forced(t, func(s *site) {
		nettest.Must(t, s.operator().Retire(t.Context(), s.Member(3).Name))
		s.awaitRoles(2)
	})
	s.Up(3)
	s.Launch(1, 2)
	s.expectWaiting("has parted from this disk's", 1, 2)
	s.Stop(1, 2)
	for i := 1; i <= 2; i++ {
		s.expectAside(i, false)
		s.Wipe(t, i)
	}
	s.Up(1, 2)
	s.client = s.Client(t)
	s.expectAll()
}

func TestOfTwoPartedHistoriesThatRunOnlyTheLaterForceGoesOn(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	s.awaitRoles(3)
	s.catchUp(3)
	s.Stop(3)
	storetest.Eventually(t, "the removal is accepted", func() bool { return s.operator().Retire(t.Context(), s.Member(3).Name) == nil })
	s.awaitRoles(2)
	nft(t, fmt.Sprintf(`add table ip cut; add chain ip cut in { type filter hook input priority 0; }
		add rule ip cut in ip saddr %[1]s ip daddr != %[1]s drop; add rule ip cut in ip saddr != %[1]s ip daddr %[1]s drop`, s.Member(3).Endpoint.Addr()))
	nettest.Must(t, member.Force(s.DataDir(3)))
	s.Up(3)
	nft(t, "delete table ip cut")
	s.expectWaiting("has parted from this disk's", 1, 2)
	s.expectAside(1, false)
	s.AwaitVoting(3)
}

// answered is a client that notes whether it has had an answer.
type answered struct {
	store.Client
	once atomic.Bool
}

func (a *answered) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	result, err := a.Client.Do(ctx, txn)
	a.once.CompareAndSwap(false, err == nil)
	return result, err
}

func TestANodeLearnsThatItsHistoryWasGivenUp(t *testing.T) {
	s, restore := grown(t)
	restore()
	s.Up(1)
	parted := make(chan error, 1)
	client := &answered{Client: s.Nodes[1].Client}
	go func() { parted <- member.AwaitParting(t.Context(), client) }()
	storetest.Eventually(t, "the node has read the old history", client.once.Load)
	storetest.Do(t, client, storetest.Put("on the old disk", ""))
	s.Launch(2, 3)
	storetest.Eventually(t, "the node is told", func() bool { return len(parted) > 0 })
	if err := <-parted; !errors.Is(err, member.ErrParted) {
		t.Fatal(err)
	}
}

func TestADiskThatIsNotItsOwnHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]func(*site) string{
		"cloned": func(s *site) string { return s.DataDir(1) },
		"foreign": func(s *site) string {
			other := storetest.New(s.t, 1)
			for range 4 { // Each start is an election.
				other.Up(1)
				other.Stop(1)
			}
			return other.DataDir(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3)
			s.Stop(3, 2, 1)
			s.Wipe(t, 2)
			nettest.Must(t, os.CopyFS(filepath.Join(s.DataDir(2), "store"), os.DirFS(filepath.Join(source(s), "store"))))
			s.Up(1, 2, 3)
			s.awaitRoles(3)
			s.expectAll()
			s.expectAside(2, true)
		})
	}
}

func TestOfTwoRemovalsThatLeaveNoMajorityOneIsRefused(t *testing.T) {
	s := newSite(t, 4)
	s.Stop(4)
	s.write()
	var (
		outcomes [2]error
		removing sync.WaitGroup
	)
	for i := range outcomes {
		removing.Go(func() { outcomes[i] = s.operator().Retire(t.Context(), s.Member(i+1).Name) })
	}
	if removing.Wait(); !errors.Is(errors.Join(outcomes[:]...), member.ErrRefused) {
		t.Fatal(outcomes)
	}
}
