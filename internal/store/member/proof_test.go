package member

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// In whatever order members decide, exactly a majority starts, and it holds the most advanced log.
func TestColdStartNeedsTheMostAdvancedVote(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(1, 5).Draw(t, "size")
		seats, reports, order := make([]seat, size), make([]report, size), make([]int, size)
		for i := range size {
			endpoint := ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i))}
			seats[i] = seat{ID: raftID(i + 1), Member: cluster.Member{Name: ident.NodeName(fmt.Sprint(i)), Endpoint: endpoint}}
			last := position{rapid.Uint64Range(2, 4).Draw(t, "term"), rapid.Uint64Range(1, 4).Draw(t, "index")}
			reports[i], order[i] = report{Member: seats[i].Member, ID: seats[i].ID, Last: last, Seats: seats}, i
		}
		for _, i := range rapid.SliceOfDistinct(rapid.IntRange(0, size-1), rapid.ID).Filter(func(empty []int) bool {
			return len(empty) <= size-store.Majority(size)
		}).Draw(t, "empty disks") {
			reports[i] = report{Member: seats[i].Member}
		}
		furthest := slices.MaxFunc(reports, func(a, b report) int { return a.Last.compare(b.Last) }).Last
		var started []position
		for _, i := range rapid.Permutation(order).Draw(t, "order") {
			if reports[i].ID != 0 && coldStart(reports[i], slices.Delete(slices.Clone(reports), i, i+1)) == "" {
				started = append(started, reports[i].Last)
				// A running member reports only what it has applied.
				reports[i].Running, reports[i].Last = true, position{}
			}
		}
		if len(started) != store.Majority(size) || !slices.Contains(started, furthest) {
			t.Fatalf("%v of %d started, and the furthest log is %v", started, size, furthest)
		}
	})
}
