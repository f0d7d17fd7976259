package member_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/store"
	"stayline/internal/store/member"
	"stayline/internal/store/probe"
	"stayline/internal/store/storetest"
)

// A learner copies its leader's database, flaws and all.

const plainKey, plainValue = "other/key", "the value of a key that nothing checks"

func siteWith(t *testing.T, key, value string) *site {
	s := newSite(t, 3)
	storetest.Do(t, s.client, storetest.Put(key, value))
	for i := 1; i <= 3; i++ {
		storetest.Eventually(t, "the node has the value", func() bool { return s.valueAt(i, key) == value })
		s.awaitWitness(i)
	}
	return s
}

// awaitWitness waits until a node's database counts in comparisons. A founder that was late begins with a copy.
func (s *site) awaitWitness(i int) {
	storetest.Eventually(s.t, "the node can vouch for its database", func() bool { return !s.Nodes[i].IsCopy() && s.Nodes[i].Tallied() })
}

// flipRunning damages a node's database after the tally has seen it sound, and while etcd moves no page.
func (s *site) flipRunning(i int, text string) {
	storetest.Eventually(s.t, "the tally has every write", s.Nodes[i].Tallied)
	s.Nodes[i].Still(func() { s.flip(i, text) })
}

// flip changes a text in a node's database where it lies.
func (s *site) flip(i int, text string) {
	path := filepath.Join(s.raftDir(i), "member", "snap", "db")
	data, err := os.ReadFile(path)
	if !bytes.Contains(data, []byte(text)) {
		s.t.Fatal("the text is not on the disk: ", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	nettest.Must(s.t, err)
	defer func() { _ = file.Close() }()
	for at := range data {
		if bytes.HasPrefix(data[at:], []byte(text)) {
			_, err = file.WriteAt([]byte{text[0] ^ 1}, int64(at))
			nettest.Must(s.t, err)
		}
	}
}

func (s *site) awaitMended(key, value string, nodes ...int) {
	began := time.Now()
	for _, i := range nodes {
		for ; s.valueAt(i, key) != value; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > 4*storetest.Patience { // Members compare every 20 s.
				s.t.Fatal("the flaw stays")
			}
		}
	}
}

func TestTwoCopiesOfOneFlawDoNotOutvoteASoundDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		key, value, flipped string
		untallied           []int
	}{
		"in a value with its own check": {storetest.CheckedKey, storetest.CheckedValue, storetest.CheckedValue, []int{1, 2}},
		"in any other value":            {plainKey, plainValue, plainValue, nil},
		"in a key":                      {plainKey, plainValue, plainKey, nil},
		"that only one tally shows":     {plainKey, plainValue, plainValue, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := siteWith(t, c.key, c.value)
			s.Stop(1, 2, 3)
			sound := s.raftDir(3)
			for i := 1; i <= 2; i++ {
				if s.flip(i, c.flipped); slices.Contains(c.untallied, i) {
					nettest.Must(t, os.RemoveAll(filepath.Join(s.raftDir(i), "tally")))
				}
			}
			s.Launch(1, 2, 3)
			if s.awaitMended(c.key, c.value, 1, 2); s.raftDir(3) != sound {
				t.Error("the sound disk was given up")
			}
		})
	}
}

func TestAFlawThatALearnerCopiesIsMendedInBoth(t *testing.T) {
	s := siteWith(t, plainKey, plainValue)
	leader := s.Leader(t, s.client)
	learner, third := leader%3+1, (leader+1)%3+1
	sound := s.raftDir(third)
	s.Stop(learner)
	s.Wipe(t, learner)
	s.flipRunning(leader, plainValue)
	storetest.Eventually(t, "the leader has the flaw", func() bool {
		s.write() // That ends etcd's cache of the last writes.
		return !slices.Contains([]string{plainValue, ""}, s.valueAt(leader, plainKey))
	})
	s.Up(learner)
	if s.awaitMended(plainKey, plainValue, leader, learner); s.raftDir(third) != sound {
		t.Error("the sound disk was given up")
	}
}

// The comparison is of a revision from before the snapshot, so it says nothing of what came with that.
func TestASnapshotThatArrivesDuringAComparisonStaysACopy(t *testing.T) {
	const oldKey = "old"
	s := siteWith(t, oldKey, plainValue)
	s.Stop(3)
	old, fresh := newGate(t), newGate(t)
	s.Checking = func(key string) {
		switch key {
		case oldKey:
			old.pass()
		case plainKey:
			fresh.pass()
		}
	}
	s.Launch(3)
	old.awaitCaller()
	node := s.Nodes[3]
	before, mend := node.Database(), node.CutOff()
	s.outrun(plainKey)
	mend()
	storetest.Eventually(t, "a snapshot replaces the database", func() bool { return node.Database() != before })
	old.open()
	if fresh.awaitCaller(); !node.IsCopy() {
		t.Error("it counts as a witness before anything of the snapshot has been compared")
	}
}

// gate holds its callers until it opens, or the test ends.
type gate struct {
	t       *testing.T
	reached atomic.Bool
	opened  context.Context
	open    func()
}

func newGate(t *testing.T) *gate {
	opened, open := context.WithCancel(t.Context())
	return &gate{t: t, opened: opened, open: open}
}

func (g *gate) pass() {
	g.reached.Store(true)
	<-g.opened.Done()
}

func (g *gate) awaitCaller() { storetest.Eventually(g.t, "the member compares", g.reached.Load) }

func TestACopyIsNoSecondWitness(t *testing.T) {
	s := siteWith(t, plainKey, plainValue)
	s.Stop(1, 2, 3)
	s.Wipe(t, 3)
	s.flip(1, plainValue)
	disks := [2]string{s.raftDir(1), s.raftDir(2)}
	for _, disk := range disks {
		nettest.Must(t, os.RemoveAll(filepath.Join(disk, "tally"))) // So nothing tells which of the two is right.
	}
	s.Launch(1, 2, 3)
	s.AwaitVoting(3)
	time.Sleep(5 * time.Second)
	if disks != [2]string{s.raftDir(1), s.raftDir(2)} {
		t.Error("a disk was given up on the word of one other and its copy")
	}
}

func TestACopyGoesOnComparingWhileAVoterIsSilent(t *testing.T) {
	s := newSite(t, 5)
	storetest.Do(t, s.client, storetest.Put(plainKey, plainValue))
	s.Stop(5, 3)
	silent, err := net.Listen("tcp", s.Member(5).Endpoint.For(ident.MemberProbe).String())
	nettest.Must(t, err)
	defer func() { _ = silent.Close() }()
	s.Wipe(t, 3)
	s.Up(3)
	s.Stop(3)
	s.Up(3)
	time.Sleep(5 * time.Second) // Its first comparison has waited for the silent voter.
	copied := s.raftDir(3)
	s.flipRunning(3, plainValue)
	for began := time.Now(); ; time.Sleep(time.Second) {
		if _, err := os.Stat(copied); err != nil {
			return
		}
		if s.write(); time.Since(began) > 3*storetest.Patience {
			t.Fatal("the flaw is not found")
		}
	}
}

func TestACopyThatCrashedBeforeItsFirstMarkIsSound(t *testing.T) {
	s := newSite(t, 5)
	storetest.Do(t, s.client, storetest.Put(plainKey, plainValue))
	storetest.Eventually(t, "the node has the value", func() bool { return s.valueAt(3, plainKey) == plainValue })
	s.Stop(5, 3)
	nettest.Must(t, os.WriteFile(filepath.Join(s.raftDir(3), "tally"), member.UnmarkedCopy(), 0o600))
	s.Up(3)
	storetest.Eventually(t, "it finds its database sound", func() bool { return s.Nodes[3].Sound(t.Context()) })
}

// A member of 1bec263 compares only with those that answer this, and gives its disk up if it can read no answer.
func TestAnEarlierKindOfDigestIsUnknown(t *testing.T) {
	const earlier probe.Method[store.Revision, struct{}] = "/member/digest"
	s := newSite(t, 1)
	if _, err := earlier.Call(t.Context(), s.client.Probe(), s.Member(1).Endpoint, 1); !errors.Is(err, probe.ErrUnknownMethod) {
		t.Errorf("it is answered, with the error %v", err)
	}
}
