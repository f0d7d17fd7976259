//go:build open

package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/cluster"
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
