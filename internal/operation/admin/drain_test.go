package admin

import (
	"net/netip"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

func TestTheDrainOfASiteNamesItsServerThatIsDown(t *testing.T) {
	h := newHarness(t)
	writes := cluster.StartAt(level.One)
	for i, site := range []string{"east", "east", "west"} {
		server := h.nodes[i].Server
		server.Place.Site = site
		writes = append(writes, cluster.Update(server).Then...)
	}
	h.write(writes...)
	first, client := h.nodes[0], h.client.At(h.nodes[2].admin())
	first.stop()
	h.eventually("its site is known", func() bool { return must(client.Status(t.Context())).Nodes[0].Site == "east" })
	h.write(holding(first.address, first, h.nodes[1]), store.Op{Key: first.Key(), Delete: true})
	h.expect(client, "!", []exchange{{"POST /v1/drain?site=east", "", 200, `["s2","s1"]`}, {"POST /v1/nodes/s1/drain", "", 409, "cannot be reached"}})

	stray := cluster.Address{IP: netip.MustParseAddr("127.9.9.9"), Home: "s9", Holder: h.nodes[2].Incarnation}
	h.write(store.Op{Key: stray.Key(), Value: codec.Encode(stray)})
	h.expect(client, "!", []exchange{{"POST /v1/drain?site=east", "", 200, `["s2","s1","s9"]`}}) // Nobody has seen where s9 ran.
}
