//go:build open

package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/part/parttest"
)

// journal/bugs/cut-from-few-deaf-ends-goes-unnoticed.md
func TestAnAddressWhoseOnlyEndIgnoresProbesIsGivenUpInACut(t *testing.T) {
	clock, refusals := serving(cluster.Address{}, ServingConfig{
		Service: drawn{}, Silence: func(netip.Addr) (time.Duration, int) { return time.Minute, 1 },
	}, nil)
	if clock.Advance(5 * time.Second); len(*refusals) == 0 {
		t.Error("BUG: the address stays, and its call is silent")
	}
}

// journal/bugs/shared-fault-replaces-nobody.md
func TestThreeOfSevenServersThatAreStarvedAreReplaced(t *testing.T) {
	view := parttest.View(7)
	for good := range ident.Incarnation(4) {
		sees(4+good, cluster.PeerStarved, 1, 2, 3)(view)
	}
	if findCulprit(view).culprits == nil {
		t.Error("BUG: nobody is replaced, however idle the other four are")
	}
}
