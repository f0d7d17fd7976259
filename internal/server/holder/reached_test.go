package holder

import (
	"net/netip"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/store"
)

// A stranded address counts as reachable again once its holder is lost, and must not then take its mixes back.
func TestAnAddressKeepsItsAgeOnlyWithAnHeirThatDrawsIt(t *testing.T) {
	address := cluster.Address{IP: netip.MustParseAddr("192.0.2.1"), Home: "lost", Holder: 1, Rev: 7}
	a := NewAddresses(AddressesConfig{Env: &part.Env{}})
	a.View = &cluster.View{
		Addresses: map[netip.Addr]cluster.Address{address.IP: address},
		Servers:   map[ident.Incarnation]cluster.Server{2: {}, 3: {Mode: config.ModeFixed}},
	}
	for heir, wanted := range map[ident.Incarnation]store.Revision{2: 7, 3: 0} {
		address.Holder = heir
		if stored, err := codec.Decode[cluster.Address](a.put(address).Value); err != nil || stored.ReachedRev != wanted {
			t.Errorf("heir %d has it since %d (%v), and not %d", heir, stored.ReachedRev, err, wanted)
		}
	}
}
