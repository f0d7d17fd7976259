package member_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

// site is a cluster that counts its acknowledged writes.
type site struct {
	*storetest.Cluster
	t       *testing.T
	client  *etcd.Client
	written int
}

func newSite(t *testing.T, founders int) *site {
	t.Parallel()
	s := &site{Cluster: storetest.New(t, founders), t: t}
	for i := range founders {
		s.Launch(i + 1)
	}
	s.client = s.Client(t)
	s.write()
	s.awaitRoles(founders)
	for i := range founders {
		s.catchUp(i + 1)
	}
	return s
}

// catchUp waits until a node has applied every confirmed write, which a read makes it do.
func (s *site) catchUp(i int) {
	s.t.Helper()
	storetest.Eventually(s.t, fmt.Sprintf("node %d has every write", i), func() bool { return s.valueAt(i, cluster.MembersKey) != "" })
}

func (s *site) operator() member.Operator { return member.Operator{Client: s.client} }

func (s *site) write() {
	s.t.Helper()
	for range 10 {
		storetest.Do(s.t, s.client, storetest.Put(fmt.Sprint("saved/", s.written), ""))
		s.written++
	}
}

func (s *site) expectAll() {
	s.t.Helper()
	result := storetest.Do(s.t, s.client, store.Txn{Reads: []store.Query{{Key: "saved/", Prefix: true, CountOnly: true}}})
	if got := result.Pages[0].Count; got != s.written {
		s.t.Fatalf("%d of %d acknowledged writes are left", got, s.written)
	}
}

// awaitRoles waits until there are so many members, all voting.
func (s *site) awaitRoles(count int) {
	s.t.Helper()
	storetest.Eventually(s.t, fmt.Sprint(count, " members vote"), func() bool {
		states, err := s.operator().List(s.t.Context())
		nettest.Must(s.t, err)
		all := fmt.Sprint(states)
		return len(states) == count && strings.Count(all, "follower")+strings.Count(all, "leader") == count
	})
}

// raftDir changes when the member gives its disk up.
func (s *site) raftDir(i int) string {
	s.t.Helper()
	dirs, err := filepath.Glob(filepath.Join(s.DataDir(i), "store", "raft-*"))
	if err != nil || len(dirs) != 1 {
		s.t.Fatal(dirs, err)
	}
	return dirs[0]
}

// expectWaiting checks that the nodes give a reason, do not vote for longer than an election takes, and give it
// again. In between, a peer that answers late may add to it.
func (s *site) expectWaiting(reason string, nodes ...int) {
	s.t.Helper()
	awaitReason := func() {
		for _, i := range nodes {
			storetest.Eventually(s.t, "it says: "+reason, func() bool { return strings.Contains(s.Nodes[i].Waiting(), reason) })
		}
	}
	awaitReason()
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(5 * time.Millisecond) {
		for _, i := range nodes {
			if s.Nodes[i].Waiting() == "" {
				s.t.Fatalf("node %d votes", i)
			}
		}
	}
	awaitReason()
}

// oldCopy returns what puts node 1's present disk back, once the node has acknowledged more.
func (s *site) oldCopy() func() {
	s.Stop(1)
	restore := s.CopyDisk(s.t, 1)
	s.Up(1)
	return restore
}

func TestAKeptDiskResumes(t *testing.T) {
	s := newSite(t, 3)
	before := s.raftDir(1)
	s.Stop(1)
	s.write()
	s.Up(1)
	if s.raftDir(1) != before {
		t.Fatal("a sound disk was given up")
	}
	s.Stop(2)
	s.expectAll()
}

func TestABadDiskRejoinsAsALearner(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*site) func(){
		"old":   func(s *site) func() { return s.oldCopy() },
		"empty": func(s *site) func() { return func() { s.Wipe(s.t, 1) } },
		"garbled": func(s *site) func() {
			return func() {
				if err := os.WriteFile(filepath.Join(s.raftDir(1), "member", "snap", "db"), make([]byte, 1<<16), 0o600); err != nil {
					s.t.Fatal(err)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3)
			before, spoil := s.raftDir(1), spoil(s)
			s.write()
			s.catchUp(1)
			reached := s.Nodes[1].Applied()
			storetest.Eventually(t, "the others hear how far it got", func() bool {
				return min(s.Nodes[2].Witnessed(s.Member(1)), s.Nodes[3].Witnessed(s.Member(1))) >= reached
			})
			s.Stop(1)
			spoil()
			s.Up(1)
			if s.raftDir(1) == before {
				t.Fatal("it votes with the bad disk")
			}
			s.Stop(2)
			s.write()
			s.expectAll()
		})
	}
}

// Node 2 holds the only sound copy of some writes. Plain Raft lets 1 and 3 elect each other and lose them.
func TestABadDiskAndALaggardWaitForTheThird(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			s := newSite(t, 3)
			spoil, reason := s.oldCopy(), "waiting for m2"
			if disk == "empty" {
				spoil, reason = func() { s.Wipe(t, 1) }, "waiting for a majority"
			}
			s.Stop(3)
			s.write()
			s.Stop(1, 2)
			spoil()
			s.Launch(1, 3)
			s.expectWaiting(reason, 1)
			s.expectWaiting("waiting for m2", 3)
			s.Launch(2)
			s.AwaitVoting(1, 2, 3)
			s.expectAll()
		})
	}
}

func TestEmptyFoundersDoNotFoundAgain(t *testing.T) {
	s := newSite(t, 3)
	s.Stop(1, 2, 3)
	s.Wipe(t, 1)
	s.Wipe(t, 2)
	s.Launch(1, 2)
	s.expectWaiting("waiting for the founder m3", 1, 2)
	s.Launch(3)
	s.expectWaiting("have lost their disks", 3)
	if err := member.Force(s.DataDir(3)); err != nil {
		t.Fatal(err)
	}
	s.AwaitVoting(1, 2, 3)
	s.awaitRoles(3)
	s.expectAll()
}

func TestADiskOfAnEarlierClusterDoesNotVote(t *testing.T) {
	s := newSite(t, 3)
	for range 5 {
		s.write()
	}
	s.Stop(1, 2, 3)
	restore := s.CopyDisk(t, 1)
	s.client.Close()
	for i := 1; i <= 3; i++ {
		s.Wipe(t, i)
	}
	s.Up(1, 2, 3)
	s.Stop(1)
	restore()
	earlier := s.raftDir(1)
	s.Up(1)
	if s.raftDir(1) == earlier {
		t.Fatal("it votes with the other cluster's log")
	}
}

func TestASoleFounderOfAGrownClusterRejoins(t *testing.T) {
	s := newSite(t, 1)
	s.Up(2, 3)
	s.awaitRoles(3)
	s.Stop(1)
	s.Wipe(t, 1)
	s.Up(1)
	s.awaitRoles(3)
	if storetest.Get(t, s.Nodes[1].Client, "saved/0").Rev == 0 {
		t.Fatal("it founded a second cluster")
	}
}

func TestTheWholeClusterRestarts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s, all := newSite(t, size), []int{1, 2, 3, 4, 5}[:size]
			for range 2 {
				s.write()
				s.Stop(all...)
				s.Up(all...)
				s.expectAll()
			}
		})
	}
}

func TestFourOfFiveRestartWithoutTheFifth(t *testing.T) {
	s := newSite(t, 5)
	s.Stop(1, 2, 3, 4, 5)
	s.Launch(1, 2, 3)
	s.expectWaiting("waiting for m4 and m5", 1, 2, 3)
	s.Launch(4)
	s.AwaitVoting(1, 2, 3, 4)
	s.expectAll()
}

func TestForceOnARunningSurvivor(t *testing.T) {
	s := newSite(t, 3)
	s.Stop(2, 3)
	if err := member.Force(s.DataDir(1)); err != nil {
		t.Fatal(err)
	}
	s.write()
	s.awaitRoles(1)
	s.Up(2, 3)
	s.awaitRoles(3)
	s.Stop(1)
	s.expectAll()
}

func TestMembersChangeOneAtATime(t *testing.T) {
	s := newSite(t, 3)
	s.Up(4, 5)
	s.awaitRoles(5)
	leader := s.Leader(t, s.client)
	if err := s.operator().Retire(t.Context(), s.Member(leader).Name); err != nil {
		t.Fatal(err)
	}
	s.awaitRoles(4)
	s.expectWaiting("retired", leader)
	if err := s.operator().Readmit(t.Context(), s.Member(leader).Name); err != nil {
		t.Fatal(err)
	}
	s.awaitRoles(5)
	var sizes []int
	done := errors.New("done")
	err := s.client.History(t.Context(), cluster.MembersKey, 1, func(entry store.Entry) error {
		members, err := codec.Decode[cluster.Members](entry.Value)
		if sizes = append(sizes, len(members.List)); members.Version == 5 {
			return done
		}
		return err
	})
	if !errors.Is(err, done) || fmt.Sprint(sizes) != "[3 4 5 4 5]" {
		t.Fatal(sizes, err)
	}
}

func TestAChangeWaitsForTheGrantors(t *testing.T) {
	s := newSite(t, 3)
	install := func(version uint64, nodes ...int) {
		for _, i := range nodes {
			key := cluster.InstalledKey(s.Member(i).Name)
			storetest.Eventually(t, "the node has reported", func() bool { return storetest.Get(t, s.client, key).Rev != 0 })
			storetest.Do(t, s.client, storetest.Put(key, string(codec.Encode(version))))
		}
	}
	install(0, 1, 2)
	before := storetest.Get(t, s.client, cluster.MembersKey).Rev
	s.Up(4)
	time.Sleep(time.Second)
	if storetest.Get(t, s.client, cluster.MembersKey).Rev != before {
		t.Fatal("the list changed before a majority had installed the last")
	}
	install(1, 2)
	s.awaitRoles(4)
}

func TestRemovalThatWouldLoseTheMajorityIsRefused(t *testing.T) {
	s := newSite(t, 3)
	s.Stop(3)
	for _, i := range []int{1, 9} {
		if err := s.operator().Retire(t.Context(), s.Member(i).Name); !errors.Is(err, member.ErrRefused) {
			t.Errorf("retiring node %d gave %v", i, err)
		}
	}
	if err := s.operator().Retire(t.Context(), s.Member(3).Name); err != nil {
		t.Fatal(err)
	}
	s.awaitRoles(2)
	s.expectAll()
}

func TestResign(t *testing.T) {
	s := newSite(t, 3)
	leader := s.Leader(t, s.client)
	storetest.Eventually(t, "the leader resigns", func() bool { return s.Nodes[leader].Resign(t.Context()) == nil })
	storetest.Eventually(t, "another leads", func() bool { return s.Leader(t, s.client) != leader })
}

func TestTheLeadershipGoesToTheBestPlace(t *testing.T) {
	s := newSite(t, 3)
	best := s.Leader(t, s.client)%3 + 1
	for i, node := range s.Nodes {
		if i != best {
			node.SetLeaderRank(1)
		}
	}
	storetest.Eventually(t, "it leads", func() bool { return s.Leader(t, s.client) == best })
}

// A learner never campaigns, so it goes on naming a leader that has long stepped down.
func TestALearnersStaleLeaderDoesNotHoldUpARestart(t *testing.T) {
	s := newSite(t, 5)
	s.Stop(5)
	s.Wipe(t, 5)
	for range 200 {
		s.write()
	}
	leader := s.Leader(t, s.client)
	followers := slices.DeleteFunc([]int{1, 2, 3, 4}, func(i int) bool { return i == leader })[:2]
	release := member.KeepLearner(s.Member(5))
	s.Launch(5)
	storetest.Eventually(t, "it is a learner", func() bool { return strings.Contains(s.Nodes[5].Waiting(), "catching up as a learner") })
	s.Stop(followers...)
	time.Sleep(3 * time.Second) // The leader steps down.
	s.Launch(followers...)
	s.AwaitVoting(1, 2, 3, 4)
	s.Stop(5)
	release()
	s.Up(5)
	s.expectAll()
}
