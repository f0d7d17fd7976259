package relay

import (
	"context"
	"net/netip"
	"time"

	"stayline/internal/media"
)

const (
	sweepEvery = media.StopNoticed - media.StoppedAfter
	// promptReports bounds an anchor's reports between sweeps, against an end whose every packet is news. An SRTP sender
	// paces its own.
	promptReports = 4
	// lapsedTime is how long a port rests that was reserved and got no Install. Its call may only be waiting for the ledger, so
	// it goes to another only if no other is free.
	lapsedTime = time.Hour
)

// keepHouse makes the reports, and frees what has expired.
func (r *Relay) keepHouse(ctx context.Context) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case a := <-r.news:
			if a.prompted++; (a.prompted <= promptReports || a.isUrgent()) && !r.onLoan(a) {
				r.report(a)
			}
		case <-ticker.C:
			r.sweep()
		}
	}
}

// sweep takes the relay's lock for one anchor at a time, so that no Install waits for all of it.
func (r *Relay) sweep() {
	r.chooseWitnesses()
	idle, now := true, r.now()
	r.findSilenced(now)
	for a := range r.anchors.All() {
		a.prompted, idle = 0, false
		if r.expire(a, now) == installed && !r.onLoan(a) {
			r.report(a)
		}
	}
	r.prober.idle.Store(idle)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tendLines()
	for ip, t := range r.tenures {
		if t.held || r.routes.Load().place(ip).yields(r.now()) {
			continue
		}
		r.endYield(ip)
		if r.now()-max(t.unmovedAt(), t.expected) > lingerTime && !r.gives(ip) {
			r.engine.Forget(ip)
			delete(r.tenures, ip)
			r.publishRoutes()
		}
	}
}

// gives reports whether the heir of a released address has yet to draw it away.
func (r *Relay) gives(ip netip.Addr) bool {
	return r.view.Addresses[ip].Giver == r.config.Incarnation && !r.tenures[ip].held
}

// expire returns the state in which it leaves the anchor.
func (r *Relay) expire(a *anchor, now time.Duration) state {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch _, unclaimed := r.view.Servers[a.spec.Owner]; { // A lost server is listed until its calls have been claimed.
	case r.anchors.Get(a.at) != a:
	case a.state == reserved && now > a.expires:
		r.remove(a)
		a.expires = now + lapsedTime
	case a.state != installed:
		if now > a.expires && (a.state != released || !r.gives(a.at.Addr())) {
			r.discard(a)
		}
	case unclaimed || !r.view.Fenced(a.spec.Owner):
		a.expires = now + reserveTime
	case now > a.expires:
		r.remove(a)
	}
	return a.state
}
