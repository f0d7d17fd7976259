package plan_test

import (
	"fmt"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/plan"
)

// BenchmarkTheLossOfASite plans as one survivor does, which is told of each of a site's 50 servers in turn, and then again.
func BenchmarkTheLossOfASite(b *testing.B) {
	view := steadyCluster(100)
	for inc := range view.Servers {
		change(view, inc, func(s *cluster.Server) { s.Place.Site, s.Place.Rack = fmt.Sprint((inc-1)/50), fmt.Sprint(inc%5) })
	}
	for b.Loop() {
		p := plan.New(view)
		var lost []ident.Incarnation
		for inc := range ident.Incarnation(50) {
			lost = append(lost, inc+1)
			p.Without(inc+1).Share(100, 1)
			p.Without(lost...).Share(100, 1)
		}
		for range 2 {
			for _, inc := range lost {
				p.Without(lost...).Heirs(inc)
			}
		}
	}
}
