package member_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"stayline/internal/base/nettest"
	"stayline/internal/store/storetest"
)

// sent counts the bytes that have crossed the loopback.
func sent(t *testing.T) uint64 {
	lo, err := netlink.LinkByName("lo")
	nettest.Must(t, err)
	return lo.Attrs().Statistics.TxBytes
}

func TestFollowersAreSentEntriesCompressed(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	s.write()
	const writes, size = 16, 256 << 10
	before := sent(t)
	for i := range writes {
		storetest.Do(t, s.client, storetest.Put(fmt.Sprint("large/", i), strings.Repeat(rand.Text(), size)[:size]))
	}
	// Each crosses the loopback once from the client, and plain it would once more for each follower.
	if copies := float64(sent(t)-before) / (writes * size); copies > 2.5 {
		t.Errorf("each byte was sent %.1f times", copies)
	}
}

// Each read leaves a heartbeat waiting for the frozen member, and a new leader follows each answer with a megabyte.
func TestAMemberThatWasAwayIsNotFlooded(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := storetest.NewSite(t, 5).Processes(t)
	s := &site{Cluster: &storetest.Cluster{Site: p.Site}, t: t, client: p.Client(t)}
	awaitHealthy(t, s.client)
	leader := p.Leader(t, s.client)
	away := leader%5 + 1
	p.Signal(away, syscall.SIGSTOP)
	p.Kill(leader)
	value := make([]byte, 10<<10)
	for range 100 {
		_, _ = rand.Read(value)
		storetest.Do(t, s.client, storetest.Put("key", string(value)))
	}
	const reads = 500
	for range reads {
		storetest.Get(t, s.client, "absent")
	}
	before := sent(t)
	p.Signal(away, syscall.SIGCONT)
	s.write()
	member := pb.NewKVClient(s.dial(away))
	storetest.Eventually(t, "it has caught up", func() bool {
		found, _ := member.Range(t.Context(), &pb.RangeRequest{Key: []byte("saved/9"), Serializable: true})
		return found.GetCount() == 1
	})
	megabytes := (sent(t) - before) >> 20
	if t.Logf("it was sent %d MB to catch up on one", megabytes); megabytes > reads/3 {
		t.Fail()
	}
}
