package member_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

	"stayline/internal/nettest"
	"stayline/internal/store/storetest"
)

func TestFollowersAreSentEntriesCompressed(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	s.write()
	sent := func() uint64 {
		lo, err := netlink.LinkByName("lo")
		nettest.Must(t, err)
		return lo.Attrs().Statistics.TxBytes
	}
	const writes, size = 16, 256 << 10
	before := sent()
	for i := range writes {
		storetest.Do(t, s.client, storetest.Put(fmt.Sprint("large/", i), strings.Repeat(rand.Text(), size)[:size]))
	}
	// Each crosses the loopback once from the client, and plain it would once more for each follower.
	if copies := float64(sent()-before) / (writes * size); copies > 2.5 {
		t.Errorf("each byte was sent %.1f times", copies)
	}
}
