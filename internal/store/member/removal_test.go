package member_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

// expectRemovalOnlyAfter checks that a node cannot be removed until a fault is mended.
func (s *site) expectRemovalOnlyAfter(i int, mend func()) {
	s.t.Helper()
	retire := func() error { return s.operator().Retire(s.t.Context(), s.Member(i).Name) }
	err := retire()
	if mend(); !errors.Is(err, member.ErrRefused) {
		s.t.Fatalf("a removal that leaves no working majority gave %v", err)
	}
	storetest.Eventually(s.t, "the removal is accepted", func() bool { return retire() == nil })
	s.awaitRoles(2)
}

func TestAMemberWhoseDiskHangsDoesNotCountInARemoval(t *testing.T) {
	s := newSite(t, 3)
	// A pipe without a reader holds the member's trial write, as a frozen file system would.
	pipe, pulse := filepath.Join(s.DataDir(3), "pipe"), filepath.Join(s.DataDir(3), "store", "pulse")
	nettest.Must(t, unix.Mkfifo(pipe, 0o600))
	nettest.Must(t, os.Rename(pipe, pulse))
	mend := sync.OnceFunc(func() {
		reader, err := os.OpenFile(pulse, os.O_RDWR, 0)
		nettest.Must(t, err)
		t.Cleanup(func() { _ = reader.Close() })
		nettest.Must(t, os.Remove(pulse))
	})
	defer mend()
	storetest.Eventually(t, "the disk hangs", s.Nodes[3].DiskHangs)
	s.expectRemovalOnlyAfter(1, mend)
}

func TestMembersThatCannotReachEachOtherDoNotCountInARemoval(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	s.awaitRoles(3)
	leader := s.Leader(t, s.client)
	nft(t, fmt.Sprintf(`add table ip cut; add chain ip cut in { type filter hook input priority 0; }
		add rule ip cut in ip saddr %[1]s ip daddr %[2]s drop; add rule ip cut in ip saddr %[2]s ip daddr %[1]s drop`,
		s.Member(leader%3+1).Endpoint.Addr(), s.Member((leader+1)%3+1).Endpoint.Addr()))
	s.expectRemovalOnlyAfter(leader, func() { nft(t, "delete table ip cut") })
}

func TestAMemberThatIsStuckInJoiningCanBeRemoved(t *testing.T) {
	s := newSite(t, 3)
	s.Archive = lackingArchive
	t.Cleanup(member.KeepLearner(s.Member(4)))
	s.Launch(4)
	storetest.Eventually(t, "it has joined both logs", func() bool { return s.seatsItself(4) && s.Nodes[4].Follows() })
	nettest.Must(t, s.operator().Retire(t.Context(), s.Member(4).Name))
	s.awaitRoles(3)
	storetest.Eventually(t, "it has stopped", func() bool { return strings.Contains(s.Nodes[4].Waiting(), "is retired") })
}
