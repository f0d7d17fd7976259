package marks

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestBackupsAreFarOnlyIfTheirAddressCanFollow(t *testing.T) {
	for seed := range uint64(300) {
		random, follows := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		var servers []cluster.Server
		elsewhere := 0
		for inc := range ident.Incarnation(1 + random.IntN(8)) {
			server := cluster.Server{Incarnation: inc, Name: ident.NodeName(fmt.Sprint(random.Int())), Place: cluster.Place{Rack: fmt.Sprint(random.IntN(2))}}
			if random.IntN(2) == 0 {
				if server.Place.Site, elsewhere = "far", elsewhere+1; !follows {
					server.Segments = []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
				}
			}
			servers = append(servers, server)
		}
		best, far := placing{cluster.Place{Rack: "0"}, cluster.Address{IP: serviceIP}}.rank(servers), 0
		for _, inc := range best {
			far += int(count(servers[inc].Place.Site != ""))
		}
		want := max(0, len(best)-(len(servers)-elsewhere))
		if follows {
			want = max(want, min(elsewhere, farBackups))
		}
		if len(best) != min(backups, len(servers)) || far != want {
			t.Errorf("seed %d: %d of the backups %v are far, want %d", seed, far, best, want)
		}
	}
}

func TestNoMarkIsConfirmedThatTheLossOfItsSiteWouldTake(t *testing.T) {
	t.Parallel()
	const far = 6
	w := newWorld(t, far, patience)
	w.end()
	w.change(far, func(s *cluster.Server) { s.Place.Site = "far" })
	w.pass(1, 2)
	if w.wantConfirmed(w.put(1, "kept")); w.named().serialAt(far) == 0 {
		t.Fatalf("a mark was confirmed while the store named %v", w.named())
	}
	w.awaitBackups(backups)[0].seal() // As good as a cut between the sites.
	w.wantUnconfirmed(w.put(1, "lost"))
	w.crash(1, 2, 3, 4, 5)
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: far, Epoch: 3, From: 1})
	w.wantInherited("kept")
}
