package address

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// draw is one stretch of asking the network to deliver an address here. Where moves are slow, that the network has been
// told does not mean that it has obeyed: only a packet shows that.
type draw struct {
	ctx   context.Context
	stop  context.CancelFunc
	ip    netip.Addr
	epoch ident.Epoch
	held  chan struct{} // Closed once this server holds the address.
	done  chan struct{} // Closed once it asks no more.

	answering sync.Once
	routed    presence // Of a session that carries it, where there are any.

	asking  outcome
	toldAt  atomic.Pointer[time.Time] // When the first request that succeeded was begun.
	arrived atomic.Bool
	// unseen is how long after toldAt the address counts as drawn though no packet has shown it, as a time.Duration.
	unseen atomic.Int64
	// stayed is set if the address was reclaimed, and reports whether the network has left it here.
	stayed atomic.Pointer[func() bool]
}

func (d *draw) told(at time.Time) { d.toldAt.CompareAndSwap(nil, &at) }

func (d *draw) toldFor(span time.Duration) bool {
	at := d.toldAt.Load()
	return at != nil && time.Since(*at) >= span
}

// drawn is false for a nil draw.
func (d *draw) drawn() bool {
	return d != nil && (d.arrived.Load() || d.toldFor(time.Duration(d.unseen.Load())) || d.needless())
}

// needless reports whether the request has failed for an address that never left. That is like a repeat that fails.
func (d *draw) needless() bool {
	stayed := d.stayed.Load()
	return stayed != nil && d.asking.failure() != nil && (*stayed)()
}

// failure is that of the last request, if more are to follow.
func (d *draw) failure() error {
	if d != nil && d.ctx.Err() == nil {
		return d.asking.failure()
	}
	return nil
}

// startDraw asks until the draw is stopped. The address counts as drawn when unseen has passed since the network was told.
func (f *floating) startDraw(ip netip.Addr, epoch ident.Epoch, held bool, unseen time.Duration) *draw {
	d := &draw{ip: ip, epoch: epoch, held: make(chan struct{}), done: make(chan struct{})}
	d.ctx, d.stop = context.WithCancel(context.Background())
	if d.unseen.Store(int64(unseen)); held {
		close(d.held)
	}
	f.running.Go(func() {
		defer close(d.done)
		if !held {
			f.guardInPlace(d.ctx, ip, &d.asking)
		}
		f.attract(d)
	})
	return d
}

// fetch is startDraw for an address that is elsewhere, and so has arrived with its first packet.
func (f *floating) fetch(ip netip.Addr, epoch ident.Epoch, held bool) *draw {
	d := f.startDraw(ip, epoch, held, f.move.Longest)
	if d.arrived.Store(time.Since(f.strayed[ip]) < idleAfter && held); f.move.Longest > 0 {
		f.running.Go(func() {
			err := watchArrivals(d.ctx, ip, func() bool {
				if d.arrived.Store(true); f.onArrived != nil {
					f.onArrived(ip)
				}
				return false
			})
			if err != nil && d.ctx.Err() == nil {
				f.log.Warn("cannot see when an address arrives, so it is taken to after addresses.move_time", "address", ip, "error", err)
				d.unseen.Store(int64(f.move.Usual))
				f.blind.Store(true)
			}
		})
	}
	return d
}

// Draw implements Ahead.
func (f *floating) Draw(ip netip.Addr, epoch ident.Epoch) cluster.Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := f.takeAhead(ip, epoch)
	switch {
	case f.stopped:
		return cluster.Failing
	case d == nil:
		if before := f.tenures[ip]; before != nil && before.ctx.Err() != nil {
			before.wantBack()
		}
		d = f.fetch(ip, epoch, false)
	}
	switch f.ahead[ip] = d; {
	case d.arrived.Load():
		return cluster.Arrived
	case d.failure() != nil || f.unfit() != nil:
		return cluster.Failing
	case f.blind.Load():
		return cluster.Unseen
	case d.toldFor(f.move.Usual):
		return cluster.Due
	}
	return cluster.Travelling
}

// StandIn implements Ahead.
func (f *floating) StandIn(ip netip.Addr, epoch ident.Epoch) {
	f.Draw(ip, epoch)
	f.mu.Lock()
	defer f.mu.Unlock()
	if d := f.ahead[ip]; d != nil && f.answer != nil && !f.stopped {
		d.answering.Do(func() { f.running.Go(func() { f.answer(d) }) })
	}
}

// takeAhead returns the draw that went ahead of an epoch, if there is one, and stops that of any other.
func (f *floating) takeAhead(ip netip.Addr, epoch ident.Epoch) *draw {
	d := f.ahead[ip]
	if delete(f.ahead, ip); d != nil && d.epoch != epoch {
		d.stop()
		return nil
	}
	return d
}

// Abandon implements Ahead.
func (f *floating) Abandon(ip netip.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.takeAhead(ip, 0)
}

// Watch implements Ahead. Where packets cannot be seen, no invitation lasts long enough to be withdrawn.
func (f *floating) Watch(ip netip.Addr) (stop func()) {
	ctx, stop := context.WithCancel(f.watching)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return stop
	}
	f.running.Go(func() {
		_ = watchArrivals(ctx, ip, func() bool {
			f.mu.Lock()
			f.strayed[ip] = time.Now()
			f.mu.Unlock()
			if f.onArrived != nil {
				f.onArrived(ip)
			}
			return clock.Pause(ctx, lookEvery)
		})
	})
	return stop
}

// Unclaimed implements Ahead.
func (f *floating) Unclaimed(ip netip.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tenures[ip]
	return t != nil && t.draw != nil && t.draw.asking.failure() != nil && !t.draw.toldFor(0)
}

// Yield implements Ahead.
func (f *floating) Yield(ip netip.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tenures[ip]
	if t == nil || t.ctx.Err() != nil || t.draw == nil || !t.draw.drawn() && !t.draw.toldFor(f.move.Usual) {
		return false
	}
	t.draw.stop()
	ctx, cancel := context.WithCancel(t.ctx)
	t.endYield = cancel
	t.heardAt.Store(new(time.Now()))
	f.listen(ctx, t, func() bool { return true })
	return true
}

// listen notes when packets come for a held address. If it cannot, the address is taken for idle.
func (f *floating) listen(ctx context.Context, t *tenure, more func() bool) {
	f.running.Go(func() {
		_ = watchArrivals(ctx, t.ip, func() bool {
			t.heardAt.Store(new(time.Now()))
			return more() && clock.Pause(ctx, lookEvery)
		})
	})
}

// Idle implements Ahead.
func (f *floating) Idle(ip netip.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tenures[ip]
	return t != nil && t.endYield != nil && time.Since(*t.heardAt.Load()) >= min(f.move.Usual, idleAfter)
}

// Reclaim implements Ahead. The heir's request may yet take effect before this one, so packets count only while this one fails.
func (f *floating) Reclaim(ip netip.Addr, refused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tenures[ip]
	if t == nil || t.ctx.Err() != nil || t.endYield == nil {
		return
	}
	t.endYield()
	stayed := t.draw.stayed.Load() // A refusal says nothing of what an earlier heir has done.
	if stayed == nil || t.draw.toldFor(0) || !refused {
		stayed = new(func() bool { return refused || time.Since(*t.heardAt.Load()) < idleAfter })
	}
	d := f.startDraw(ip, t.epoch, true, f.move.Usual)
	d.stayed.Store(stayed)
	t.draw, t.endYield = d, nil
	f.listen(d.ctx, t, func() bool { return !d.toldFor(0) })
}
