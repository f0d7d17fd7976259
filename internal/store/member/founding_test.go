package member_test

import (
	"net"
	"os"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

// So the disks are if both stop just after the first election, whose winner has begun its log.
func TestAFounderWhoseLogEndsBeforeTheFirstElectionResumes(t *testing.T) {
	t.Parallel()
	s := &site{Cluster: storetest.New(t, 2), t: t}
	var restore func()
	storetest.Eventually(t, "the cluster is founded with the disk that was copied", func() bool {
		s.Wipe(t, 1)
		s.Wipe(t, 2)
		taken, err := net.Listen("tcp", s.Member(2).Endpoint.For(ident.StorePeer).String()) // That holds the election up.
		nettest.Must(t, err)
		s.Launch(1, 2)
		storetest.Eventually(t, "node 1 has taken its seat", func() bool { return s.Nodes[1].Waiting() == "no leader is elected" })
		copied := s.raftDir(1)
		storetest.Eventually(t, "it has saved that", func() bool { return member.LogStart(copied) > 0 })
		image := t.TempDir()
		s.Nodes[1].Still(func() { nettest.Must(t, os.CopyFS(image, os.DirFS(copied))) })
		restore = func() {
			nettest.Must(t, os.RemoveAll(copied))
			nettest.Must(t, os.CopyFS(copied, os.DirFS(image)))
		}
		nettest.Must(t, taken.Close())
		s.AwaitVoting(1, 2)
		s.Stop(1, 2)
		return s.raftDir(1) == copied // A founder that waits long starts over.
	})
	restore()
	s.Up(1, 2)
}

func TestAFounderWhoseLedgerEndsBeforeTheFirstElectionResumes(t *testing.T) {
	s := newSite(t, 2)
	rewind := s.Nodes[1].FoundersLedger()
	s.Stop(1, 2)
	nettest.Must(t, rewind())
	s.Up(1, 2)
}
