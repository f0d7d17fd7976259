package trunk_test

import (
	"testing"

	"stayline/internal/base/ident"
)

func TestATrunkLeavesAFixedAddressThatIsCutFromItsCarrier(t *testing.T) {
	for _, address := range []string{"", ipOf(0).String()} {
		spec := account
		spec.Address = address
		w := newWorld(t, true, spec)
		cut, answered := w.view.Servers[w.wantRegistered(1).Owner], w.view.Servers[servers]
		cut.Misses, answered.Reaches = []string{"main"}, []string{"main"}
		w.put(answered)
		w.put(cut)
		if owner := w.wantRegistered(30).Owner; owner != answered.Incarnation {
			t.Errorf("with the address %q, server %d has it", address, owner)
		}
		cut.Misses = nil
		w.put(cut)
		if owner := w.wantRegistered(30).Owner; (owner == ident.Incarnation(servers)) != (address == "") {
			t.Errorf("with the address %q, server %d has it after the cut", address, owner)
		}
	}
}
