package call_test

import (
	"testing"

	"stayline/internal/cluster"
)

func TestACarriersAnchorKeepsOffAServerThatItDoesNotAnswer(t *testing.T) {
	scripted(t, func(w *world) {
		owner := w.view.Addresses[w.home.Addr()].Holder
		server := w.view.Servers[owner]
		server.Misses = []string{"first"}
		w.view.Servers[owner] = server
		w.view.Trunks = map[string]cluster.Trunk{"first": {Name: "first", IP: address(3).Addr()}}
		_, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		expect(w, "the carrier's anchor", b.Server.Anchor.Addr(), address(3).Addr())
	})
}
