package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/store"
	"stayline/internal/store/member"
	"stayline/internal/store/quorum"
	"stayline/internal/store/storetest"
)

func (s *site) seatsItself(i int) bool {
	return slices.ContainsFunc(member.Seats(s.t.Context(), s.client, s.Member(i))[0], func(seat quorum.Seat) bool { return seat.Member == s.Member(i) })
}

func TestALearnerCanBeForced(t *testing.T) {
	s := newSite(t, 3)
	s.write()
	s.Stop(3)
	s.Wipe(t, 3)
	t.Cleanup(member.KeepLearner(s.Member(3)))
	s.Launch(3)
	storetest.Eventually(t, "it has both logs", func() bool {
		seats := member.Seats(t.Context(), s.client, s.Member(3))
		return len(seats[1]) == 3 && s.seatsItself(3) // Its name comes through the log.
	})
	s.Stop(3, 1, 2)
	nettest.Must(t, member.Force(s.DataDir(3)))
	s.Up(3)
	s.expectAll()
	s.Stop(3)
	s.Up(3, 1, 2)
	s.awaitRoles(3)
	s.expectAll()
}

func (s *site) ordered(i int) bool {
	orders, _ := filepath.Glob(filepath.Join(s.DataDir(i), "store", "force*"))
	return len(orders) > 0
}

func TestALearnerThatHasALeaderKeepsNoOrderToForce(t *testing.T) {
	s := newSite(t, 3)
	s.write()
	s.Stop(3)
	s.Wipe(t, 3)
	nettest.Must(t, os.MkdirAll(filepath.Join(s.DataDir(3), "store"), 0o700))
	nettest.Must(t, member.Force(s.DataDir(3)))
	t.Cleanup(member.KeepLearner(s.Member(3)))
	s.Launch(3)
	storetest.Eventually(t, "it has joined", func() bool { return s.seatsItself(3) })
	if s.ordered(3) {
		t.Fatal("it has joined the others, and may still overthrow them")
	}
	storetest.Eventually(t, "both logs follow a leader", func() bool {
		return len(member.Seats(t.Context(), s.client, s.Member(3))[1]) == 3 && s.Nodes[3].Follows()
	})
	nettest.Must(t, member.Force(s.DataDir(3)))
	storetest.Eventually(t, "an order that comes while it runs is withdrawn", func() bool { return !s.ordered(3) })
}

func TestAForceOfARemovedMemberIsWithdrawn(t *testing.T) {
	s := newSite(t, 3)
	s.write()
	nettest.Must(t, s.operator().Retire(t.Context(), s.Member(3).Name))
	s.awaitRoles(2)
	storetest.Eventually(t, "it has stopped", func() bool { return strings.Contains(s.Nodes[3].Waiting(), "is retired") })
	s.Stop(3, 1, 2)
	nettest.Must(t, member.CommitRemoval(s.DataDir(3), storetest.Log(t)))
	nettest.Must(t, member.Force(s.DataDir(3)))
	s.Launch(3)
	storetest.Eventually(t, "the order is withdrawn", func() bool {
		_, err := os.Stat(filepath.Join(s.DataDir(3), "store", "force"))
		return err != nil
	})
	s.Up(1, 2)
	s.write()
	s.expectAll()
	s.expectAside(1, false)
	s.expectAside(2, false)
}

func TestAForceOfADiskFromBeforeTheOthersJoinedStands(t *testing.T) {
	s, restore := grown(t)
	restore()
	nettest.Must(t, member.Force(s.DataDir(1)))
	s.Up(1)
	s.client, s.written = s.Client(t), 0
	storetest.Do(t, s.client, storetest.Put("forced", "confirmed"))
	s.Up(2, 3)
	s.awaitRoles(3)
	if s.expectAside(1, false); string(storetest.Get(t, s.client, "forced").Value) != "confirmed" {
		t.Error("what was confirmed after the force is lost")
	}
}

func TestADiskIsForcedOnlyAtItsOwnEndpoint(t *testing.T) {
	s := newSite(t, 3)
	s.write()
	s.catchUp(1)
	s.Stop(1, 2, 3)
	nettest.Must(t, member.Force(s.DataDir(1)))
	nettest.Must(t, os.Rename(s.DataDir(1), s.DataDir(4)))
	s.Launch(4)
	s.expectWaiting("can be forced only there", 4)
	s.Stop(4)
	nettest.Must(t, os.Rename(s.DataDir(4), s.DataDir(1)))
	s.Up(1)
	s.expectAll()
}

// Both members hold each confirmed write, and neither has the last commit on its disk.
func TestAForceKeepsEveryConfirmedWriteThatItsMemberHolds(t *testing.T) {
	t.Parallel()
	for i := 1; i <= 2; i++ {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			s := &site{Cluster: storetest.New(t, 2), t: t}
			p := s.Processes(t)
			s.client = s.Client(t)
			s.awaitRoles(2)
			s.write()
			p.Kill(i)
			p.Kill(3 - i)
			nettest.Must(t, member.Force(s.DataDir(i)))
			p.Launch(i)
			s.expectAll()
		})
	}
}

// removedWhileDown returns a site whose third member is stopped, and does not know that it was removed.
func removedWhileDown(t *testing.T) *site {
	s := newSite(t, 3)
	s.Stop(3)
	s.write()
	storetest.Eventually(t, "the removal is accepted", func() bool { return s.operator().Retire(t.Context(), s.Member(3).Name) == nil })
	s.awaitRoles(2)
	return s
}

func TestARemovedMemberThatFindsALeaderKeepsNoOrderToForce(t *testing.T) {
	s := removedWhileDown(t)
	nettest.Must(t, os.RemoveAll(s.raftDir(3))) // Or a slow answer to its first greeting would let it carry the order out.
	nettest.Must(t, member.Force(s.DataDir(3)))
	s.Launch(3)
	storetest.Eventually(t, "it has found the leader", func() bool { return strings.Contains(s.Nodes[3].Waiting(), "is retired") })
	if s.ordered(3) {
		t.Fatal("it has found the others' majority, and may still overthrow it")
	}
}

func TestWaitingForTheRootDoesNotSlowTheLedgersJoin(t *testing.T) {
	s := removedWhileDown(t)
	s.Launch(3)
	storetest.Eventually(t, "its ledger waits", func() bool { return s.Nodes[3].LedgerWaiting() == "waiting for a seat in the root" })
	if !s.Nodes[3].MayJoinLedgerAtOnce() {
		t.Error("it has taken no seat, and is slowed down as if its joins had failed")
	}
	nettest.Must(t, s.operator().Readmit(t.Context(), s.Member(3).Name))
	s.AwaitVoting(3)
}

func TestAMemberWithAFullDiskThatFindsALeaderKeepsNoOrderToForce(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := smallDisk(t)
	s.Stop(1)
	s.fill(32 << 20)
	nettest.Must(t, member.Force(s.DataDir(1)))
	s.Launch(1)
	storetest.Eventually(t, "the order is withdrawn", func() bool { return !s.ordered(1) })
}

func TestALedgerThatAForceBeganStands(t *testing.T) {
	t.Parallel()
	const wholeMachine = "with no notes or headers either"
	forgetLedger := func(s *site) {
		storetest.Do(s.t, s.client, store.Txn{Then: []store.Op{{Key: "member/ledger", Delete: true}}})
	}
	for name, past := range map[string]func(*site){
		"after an earlier force": func(s *site) {
			s.Stop(1, 2, 3)
			nettest.Must(s.t, member.Force(s.DataDir(2)))
			s.Up(2)
			s.Up(1, 3)
			s.awaitRoles(3)
		},
		"with a root that does not know the ledger": forgetLedger,
		wholeMachine: forgetLedger,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{Cluster: storetest.New(t, 3), t: t}
			s.SeatsDir = t.TempDir()
			s.Up(1, 2, 3)
			s.client = s.Client(t)
			s.awaitRoles(3)
			past(s)
			s.catchUp(1)
			s.Stop(1, 2, 3)
			if name == wholeMachine {
				headers, _ := filepath.Glob(filepath.Join(s.Dir, "*", "store", "*", "history"))
				for _, path := range append(headers, s.SeatsDir) {
					nettest.Must(t, os.RemoveAll(path))
				}
			}
			ledgers := func() []string {
				dirs, _ := filepath.Glob(filepath.Join(s.DataDir(1), "store", "ledger-*"))
				return dirs
			}
			nettest.Must(t, os.RemoveAll(ledgers()[0]))
			nettest.Must(t, member.Force(s.DataDir(1)))
			s.Up(1)
			begun := ledgers()
			s.Up(2, 3)
			if s.awaitRoles(3); !slices.Equal(ledgers(), begun) {
				t.Error("it gave its ledger up for the one that it had left behind")
			}
		})
	}
}

func TestAForcedRootTakesItsLedgerAlong(t *testing.T) {
	s := newSite(t, 3)
	s.Stop(1, 2, 3)
	nettest.Must(t, member.Force(s.DataDir(1)))
	// The ledger withdraws its order if it finds the others' leader while the root's disk is still being read.
	nettest.Must(t, os.Remove(filepath.Join(s.DataDir(1), "store", "force-ledger")))
	s.Up(1)
	storetest.Eventually(t, "no order is left", func() bool { return !s.ordered(1) })
	s.Up(2, 3)
	s.expectAside(1, false)
	s.expectAside(2, true)
}
