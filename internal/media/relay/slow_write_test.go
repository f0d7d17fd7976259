package relay

import (
	"testing"

	"stayline/internal/cluster"
	"stayline/internal/media"
)

func TestAudioFlowsForAsLongAsTheWriteOfAMoveTakesAndNoLonger(t *testing.T) {
	for name, end := range map[string]func(s *site, x, z *server){
		"the heir has it":     func(s *site, x, z *server) { s.change(move(x.ip, z, true), z) },
		"the heir is cut off": func(_ *site, _, z *server) { z.gate.closed.Store(true) },
		"the heir drains": func(s *site, _, z *server) {
			s.change(func(v *cluster.View) { v.Servers[z.config.Incarnation], _ = v.Servers[z.config.Incarnation].Drained() })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSteppedSite(t)
			x, z := s.server(), s.server()
			a, b := s.call(x, x)
			x.Release(x.ip, z.config.Incarnation)
			for range 6 {
				s.clock.pass(media.YieldTime / 2)
				askedAt := s.clock.now()
				eventually(t, "the heir's answer", func() bool {
					s.clock.pass(tick / 10)
					return x.routes.Load().place(x.ip).unmovedAt() >= askedAt
				})
			}
			s.clock.carries(a, b)
			end(s, x, z)
			for range 10 {
				s.clock.pass(media.YieldTime / 10)
			}
			if x.routes.Load().place(x.ip).yields(s.clock.now()) {
				t.Error("the last holder goes on")
			}
		})
	}
}
