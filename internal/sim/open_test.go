//go:build open

package sim

import "testing"

// Each of these fails, though its bill is within its doubt: see journal/bugs/wrong-bills-in-rare-seeds.md.
func TestSeedsWhoseBillsCouldBeMorePrecise(t *testing.T) {
	replaySeeds(t, Draw, map[string][]uint64{"an owner is lost 0.8 s after a hang-up": {8140015328}, "a callee answers as the store is lost": {8140029451}})
	replaySeeds(t, drawLoans, map[string][]uint64{"a callee's 200 reaches a server that can send nothing": {47000132}})
	replaySeeds(t, DrawNeighbours, map[string][]uint64{"a callee on a connection answers as a server is lost": {47000106}})
}
