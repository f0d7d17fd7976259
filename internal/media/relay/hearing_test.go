package relay

import (
	"slices"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

func TestSilenceCountsTheEndsThatShouldSend(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	wasHeard := func(a, _ *media.Spec) { a.Learnt.Source = a.Remote }
	s.call(x, y, wasHeard)
	s.call(x, y, wasHeard)
	s.call(x, y, wasHeard, func(a, _ *media.Spec) { a.Mute = true })
	a, b := s.call(x, y)
	eventually(t, "the silence of two ends", func() bool { length, ends := x.Silence(x.ip); return length > time.Second && ends == 2 })
	if x.Hearing() {
		t.Error("it hears what nobody sends")
	}
	eventually(t, "audio ends the silence", func() bool {
		a.reaches(b)
		_, ends := x.Silence(x.ip)
		return ends == 0 && x.Hearing()
	})
}

func TestAGiverPassesAudioOnUntilTheAddressIsDrawnAndReportsNoStop(t *testing.T) {
	s := newSite(t)
	x, y, z := s.server(), s.server(), s.server()
	a, b := s.call(x, y)
	a.reaches(b)
	x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Heard })
	x.Release(x.ip, z.config.Incarnation)
	releasedAt := clock.Now()
	time.Sleep(media.YieldTime) // The write that moves the address is slow.
	giver := func(to *server) func(*cluster.View) {
		return func(view *cluster.View) {
			address := view.Addresses[x.ip]
			if address.Giver = 0; to != nil {
				address.Giver = to.config.Incarnation
			}
			view.Addresses[x.ip] = address
		}
	}
	s.change(func(view *cluster.View) { move(x.ip, z, true)(view); giver(x)(view) })
	time.Sleep(lingerTime + 2*sweepEvery)
	if x.anchors.Get(a.spec.Anchor) == nil || x.routes.Load().place(x.ip).released == 0 {
		t.Error("it has let go")
	}
	s.change(giver(nil))
	eventually(t, "it lets go", func() bool { return x.anchors.Get(a.spec.Anchor) == nil })
	x.mu.Lock()
	defer x.mu.Unlock()
	if slices.ContainsFunc(x.reports[a.spec.Anchor], func(r media.Report) bool { return !r.Flowing() && r.At.After(releasedAt) }) {
		t.Errorf("it reported %+v", x.reports[a.spec.Anchor])
	}
}
