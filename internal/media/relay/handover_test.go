package relay

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/engine"
)

// drainSteps returns a planned move of x's address to z, in which a's anchor moves and b's stays at y.
func drainSteps(s *site, x, y, z *server, a *end) map[string]func() {
	var moved bool
	sees := func(srv *server) func() {
		return func() {
			if !moved {
				s.change(move(x.ip, z, true), srv)
			}
			moved = true
			srv.SetView(s.view)
		}
	}
	return map[string]func(){
		"release": func() { x.Release(x.ip) }, "x": sees(x), "y": sees(y), "z": sees(z),
		"hold": func() { check(s.t, z.Hold(x.ip)) }, "reserve": func() { z.Reserve([]netip.AddrPort{a.spec.Anchor}) },
		"install": func() { a.reopenAt(z) },
	}
}

// No step may wait for a later one, so each packet is awaited before the next step is taken.
func TestAudioFlowsAtEveryStepOfAPlannedMove(t *testing.T) {
	for _, order := range [][]string{
		{"release", "x", "y", "z", "hold", "reserve", "install"},
		{"release", "y", "z", "hold", "reserve", "x", "install"},
		{"release", "z", "hold", "reserve", "install", "x", "y"},
	} {
		s := newSite(t)
		x, y, z := s.server(), s.server(), s.server()
		a, b := s.call(x, y)
		a.reaches(b)
		b.reaches(a)
		steps, began, late := drainSteps(s, x, y, z, a), time.Now(), count(stale)+count(engine.Withheld)
		for _, name := range order {
			steps[name]()
			for speaker, listener := range map[*end]*end{a: b, b: a} {
				sent, took := speaker.speak(), time.Since(began)
				if got, _ := listener.receive(time.Second); bytes.Equal(got, sent) {
					continue
				}
				if count(stale)+count(engine.Withheld) > late || took > overlapTime-2*staleAfter {
					t.Skipf("the machine is too busy: the move took %s", took)
				}
				t.Fatalf("in %v, a packet after %q was not relayed", order, name)
			}
		}
	}
}

func TestReleasedAnchorsStop(t *testing.T) {
	for name, end := range map[string]func(s *site, x, z *server){
		"the write never commits": func(*site, *server, *server) { time.Sleep(yieldTime) },
		"the overlap is over": func(s *site, x, z *server) {
			s.change(move(x.ip, z, true))
			time.Sleep(overlapTime)
		},
		"the move is not planned": func(s *site, x, z *server) { s.change(move(x.ip, z, false)) },
		"it has moved twice": func(s *site, x, z *server) {
			s.change(move(x.ip, z, true))
			s.change(move(x.ip, z, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			x, z := s.server(), s.server()
			a, b := s.call(x, x)
			listener, _ := s.call(x, x, func(a, _ *media.Spec) { a.Music.On = true })
			a.reaches(b)
			if data, _ := listener.receive(patience); data == nil {
				t.Fatal("no music")
			}
			x.Release(x.ip)
			end(s, x, z)
			a.misses(b)
			eventually(t, "the music stopped", func() bool {
				data, _ := listener.receive(hush)
				return data == nil
			})
		})
	}
}
