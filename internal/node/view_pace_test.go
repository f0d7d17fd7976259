package node

import (
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

func TestAStormOfViewsIsThinnedButNoFenceWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var passed []store.Revision
		pace := newViewPace(&mu, func(view *cluster.View) { passed = append(passed, view.Rev) })
		view := cluster.View{Servers: map[ident.Incarnation]cluster.Server{}}
		for inc := range ident.Incarnation(100) {
			view.Servers[inc] = cluster.Server{}
		}
		offer := func(views int) (atOnce bool) {
			for range views {
				time.Sleep(time.Millisecond)
				mu.Lock()
				view.Rev++
				pace.offer(new(view))
				atOnce = passed[len(passed)-1] == view.Rev
				mu.Unlock()
			}
			return atOnce
		}
		if !offer(viewBurst) {
			t.Error("a view of the first burst waited")
		}
		offer(1000)
		view.Servers = maps.Clone(view.Servers)
		if view.Servers[7] = (cluster.Server{Fenced: true}); !offer(1) {
			t.Error("a fence waited")
		}
		offer(10)
		time.Sleep(200 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		if len(passed) > viewBurst+15 || passed[len(passed)-1] != view.Rev {
			t.Errorf("%d of %d views were passed on, the last being %d", len(passed), view.Rev, passed[len(passed)-1])
		}
	})
}
