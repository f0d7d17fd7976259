package marks

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const (
	// backups is how many an address has, so that its connections outlive the loss of that many servers at once.
	backups = 3
	// farBackups of them are in another site. With only one, its crash would keep phones waiting until the next was filled.
	farBackups = 2
)

// placing says where the backups of an address belong while it is held at a place.
type placing struct {
	holder  cluster.Place
	address cluster.Address
}

// far reports whether a server could go on with the address after the loss of the holder's site.
func (p placing) far(server cluster.Server) bool {
	return cluster.AsFarBackup.Rank(p.holder, server.Place) == 0 && server.Draws(p.address)
}

// rank returns the backups, best first. Since phones wait for the slowest, a server that leaves or is set aside is only ever the sole one.
func (p placing) rank(candidates []cluster.Server) (best []ident.Incarnation) {
	for len(best) < backups {
		var next cluster.Server
		var least []uint64
		for _, server := range candidates {
			flaws := p.flaws(server, len(best) < farBackups)
			if !slices.Contains(best, server.Incarnation) && (least == nil || slices.Compare(flaws, least) < 0) {
				next, least = server, flaws
			}
		}
		if least == nil || len(best) > 0 && !stays(next) {
			break
		}
		best = append(best, next.Incarnation)
	}
	return best
}

// flaws lists what speaks against a server, the gravest first. An address's home is its next holder. The last spreads
// the addresses by rendezvous hashing, so that a server which comes or goes changes few backups.
func (p placing) flaws(server cluster.Server, wantsFar bool) []uint64 {
	sum := sha256.Sum256(append(p.address.IP.AsSlice(), server.Name...))
	return []uint64{
		count(!stays(server)), count(wantsFar && !p.far(server)), uint64(cluster.AsHeir.Rank(p.holder, server.Place)),
		count(server.Name == p.address.Home), count(server.Standing != cluster.Steady), ^binary.BigEndian.Uint64(sum[:]),
	}
}

func stays(server cluster.Server) bool { return !server.Draining && !server.Standing.SetAside() }
