package marks

import (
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

// rank returns the backups, best first. Since phones wait for the slowest, a server that leaves or is set aside is one only
// if no other can stand in for it. But it inherits when no other is left, so it does count where its whole site is like it.
func (p placing) rank(candidates []cluster.Server) (best []ident.Incarnation) {
	fit := slices.DeleteFunc(slices.Clone(candidates), func(s cluster.Server) bool { return !stays(s) })
	if best = p.pick(fit, backups); len(best) == 0 {
		best = p.pick(candidates, 1)
	}
	if slices.ContainsFunc(fit, p.far) {
		return best
	}
	lastResorts := p.pick(slices.DeleteFunc(slices.Clone(candidates), func(s cluster.Server) bool { return !p.far(s) }), farBackups)
	if len(fit) == 0 && len(lastResorts) > 0 {
		return lastResorts
	}
	return append(best[:min(len(best), backups-len(lastResorts))], lastResorts...)
}

// pick returns the best so many of the servers.
func (p placing) pick(servers []cluster.Server, most int) (best []ident.Incarnation) {
	type candidate struct {
		inc   ident.Incarnation
		flaws [6]uint64
	}
	left := make([]candidate, len(servers))
	for i, server := range servers {
		left[i] = candidate{server.Incarnation, p.flaws(server)}
	}
	for len(best) < most && len(left) > 0 {
		from := count(len(best) >= farBackups) // To be near is then no flaw.
		next := slices.MinFunc(left, func(a, b candidate) int { return slices.Compare(a.flaws[from:], b.flaws[from:]) }).inc
		best, left = append(best, next), slices.DeleteFunc(left, func(c candidate) bool { return c.inc == next })
	}
	return best
}

// flaws lists what speaks against a server, the gravest first. An address's home is its next holder. The last spreads
// the addresses by rendezvous hashing, so that a server which comes or goes changes few backups.
func (p placing) flaws(server cluster.Server) [6]uint64 {
	return [...]uint64{
		count(!p.far(server)), count(server.Standing == cluster.Limping), uint64(cluster.AsHeir.Rank(p.holder, server.Place)),
		count(server.Name == p.address.Home), count(server.Standing != cluster.Steady), ^server.Affinity(p.address.IP),
	}
}

func stays(server cluster.Server) bool { return !server.Draining && !server.Standing.SetAside() }
