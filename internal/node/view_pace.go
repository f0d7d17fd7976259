package node

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/cluster"
)

// Both the number of views and the work that each causes grow with the cluster. So after viewBurst in quick succession,
// viewCost passes for each server between one view and the next.
const viewBurst, viewCost = 64, time.Millisecond

// viewPace skips views that come too fast. The newest is always passed on, and one with a new fence at once.
type viewPace struct {
	lock    sync.Locker // Held for offer, and so for pass.
	pass    func(*cluster.View)
	limiter *rate.Limiter
	newest  *cluster.View
	// waiting says that newest has not been passed on, and timed that a timer runs.
	waiting, timed bool
}

func newViewPace(lock sync.Locker, pass func(*cluster.View)) *viewPace {
	return &viewPace{lock: lock, pass: pass, limiter: rate.NewLimiter(rate.Every(viewCost), viewBurst), newest: &cluster.View{}}
}

func (p *viewPace) offer(view *cluster.View) {
	fenced := false
	for inc, server := range p.newest.Servers {
		fenced = fenced || !server.Fenced && !view.Live(inc)
	}
	p.newest, p.waiting = view, true
	p.limiter.SetLimit(rate.Every(viewCost * time.Duration(max(1, len(view.Servers)))))
	switch {
	case fenced, !p.timed && p.limiter.Allow():
		p.flush()
	case !p.timed:
		p.timed = true
		time.AfterFunc(p.limiter.Reserve().Delay(), func() {
			p.lock.Lock()
			defer p.lock.Unlock()
			p.timed = false
			p.flush()
		})
	}
}

func (p *viewPace) flush() {
	if p.waiting {
		p.waiting = false
		p.pass(p.newest)
	}
}
