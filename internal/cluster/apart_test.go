package cluster

import (
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
)

func TestAThirdSitesServerCarriesSignallingBetweenSitesWithFixedAddresses(t *testing.T) {
	view := &View{Level: level.Three, Servers: map[ident.Incarnation]Server{}}
	for inc, site := range map[ident.Incarnation]string{1: "a", 2: "a", 3: "b", 4: "c"} {
		view.Servers[inc] = Server{Incarnation: inc, Mode: config.ModeFixed, Place: Place{Site: site}}
	}
	if !view.Servers[1].Apart(view.Servers[3]) || view.Servers[1].Apart(view.Servers[2]) {
		t.Error("servers with fixed addresses are not apart by their sites")
	}
	if across, within := view.SignallingTransits(1, 3), view.SignallingTransits(1, 2); len(across) != 1 || len(within) != 0 {
		t.Errorf("there are %d ways round between sites, and %d within one", len(across), len(within))
	}
}
