//go:build open

package sim

import "testing"

// Each of these fails, though its bill is within its doubt: see journal/bugs/wrong-bills-in-rare-seeds.md.
func TestSeedsWhoseBillsCouldBeMorePrecise(t *testing.T) {
	replaySeeds(t, DrawDrains, map[string][]uint64{"a carrier's call has a needless doubt": {91000942}})
	replaySeeds(t, DrawOffice, map[string][]uint64{"a call is answered while both servers drain": {95000331}})
	replaySeeds(t, DrawAnswered, map[string][]uint64{"an ACK is lost with its owner, and the heir stalls": {95000557}})
}
