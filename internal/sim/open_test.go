//go:build open

package sim

import "testing"

// Each of these fails, though its bill is within its doubt: see journal/bugs/wrong-bills-in-rare-seeds.md.
func TestSeedsWhoseBillsCouldBeMorePrecise(t *testing.T) {
	replaySeeds(t, drawLoans, map[string][]uint64{"a callee's 200 reaches a server that can send nothing": {47000132}})
	replaySeeds(t, DrawNeighbours, map[string][]uint64{"a callee on a connection answers as a server is lost": {47000106}})
}
