package rig

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"stayline/audit/history"
)

const tieBreaker = "tiebreaker"

// twoSites gives each node's site, as docs/sites.md lays them out. All are members, and each has a rack to itself.
var twoSites = []string{"east", "east", "west", "west", tieBreaker}

// siteFaults need two sites. Most strike the victim's.
var siteFaults = map[string]func(*strike) error{
	"site-loss":     func(s *strike) error { return s.wholeSite().powerOff() },
	"site-freeze":   func(s *strike) error { return s.wholeSite().freeze(2*time.Second, 3*time.Second, true) },
	"site-island":   func(s *strike) error { return s.wholeSite().cutFromOthers() },
	"site-uplink":   func(s *strike) error { return s.wholeSite().noPhones() },
	"site-drain":    func(s *strike) error { return s.wholeSite().drain("--site", s.victim.site) },
	history.SiteCut: func(s *strike) error { there, back := s.siteLink(); return s.impair(history.SiteCut, there, back) },
	"site-one-way":  func(s *strike) error { there, _ := s.siteLink(); return s.impair(history.SiteCut, there) },
	"tiebreaker":    func(s *strike) error { return s.aim(s.at(tieBreaker)...).powerOff() },
	"two-racks": func(s *strike) error {
		return s.aim(s.at("east")[s.random.IntN(2)], s.at("west")[s.random.IntN(2)]).powerOff()
	},
}

func (r *Rig) at(site string) []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.site != site })
}

// servers are the nodes that carry calls.
func (r *Rig) servers() []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.site == tieBreaker })
}

func names(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.name)
	}
	return all
}

// ports is the set of the nodes' ports at the switch, for nft.
func ports(nodes []*node) string { return "{ " + strings.Join(names(nodes), ", ") + " }" }

func (s *strike) wholeSite() *strike { return s.aim(s.at(s.victim.site)...) }

// cutFromOthers leaves the victims each other and the phones.
func (s *strike) cutFromOthers() error {
	inside := ports(s.victims)
	rules := []string{fmt.Sprintf("forward iifname %s oifname != %[1]s", inside), fmt.Sprintf("forward oifname %s iifname != %[1]s", inside)}
	return s.dropFor(history.Cut, rules, 2*time.Second, 8*time.Second)
}

// siteLink names every server in the fault, and returns a match for each direction between the victim's site and the other.
func (s *strike) siteLink() (there, back string) {
	near := ports(s.at(s.victim.site))
	far := ports(slices.DeleteFunc(s.servers(), func(n *node) bool { return n.site == s.victim.site }))
	s.aim(s.servers()...)
	return between(near, far), between(far, near)
}
