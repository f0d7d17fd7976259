package relay

import (
	"context"
	"net/netip"
	"time"

	"stayline/internal/clock"
	"stayline/internal/media"
)

const (
	sweepEvery = media.StopNoticed - media.StoppedAfter
	// promptReports bounds an anchor's reports between sweeps, against an end whose every packet is news.
	promptReports = 4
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
			if a.prompted++; a.prompted <= promptReports {
				r.report(a)
			}
		case <-ticker.C:
			r.sweep()
		}
	}
}

// announce has an anchor's news reported without waiting for the sweep.
func (r *Relay) announce(a *anchor) {
	select {
	case r.news <- a:
	default:
	}
}

// Ask implements media.Relay.
func (r *Relay) Ask(at netip.AddrPort) {
	if a := r.anchors.Get(at); a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.hasNews = true
		r.announce(a)
	}
}

func (r *Relay) report(a *anchor) {
	date := clock.Now() // First, so that a freeze in between cannot date the last packet too late.
	if report, due := a.takeReport(r.now(), date); due && r.config.OnReport != nil {
		r.config.OnReport(report)
	}
}

// sweep takes the relay's lock for one anchor at a time, so that no Install waits for all of it.
func (r *Relay) sweep() {
	for a := range r.anchors.All() {
		a.prompted = 0
		r.expire(a)
		r.report(a)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for ip, t := range r.tenures {
		if t.held || r.routes.Load().place(ip).yields(r.now()) {
			continue
		}
		r.endYield(ip)
		if r.now()-t.since > lingerTime {
			r.engine.Forget(ip)
			delete(r.tenures, ip)
			r.publishRoutes()
		}
	}
}

func (r *Relay) expire(a *anchor) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch now := r.now(); {
	case r.anchors.Get(a.at) != a:
	case a.state != installed:
		if now > a.expires {
			r.discard(a)
		}
	case !r.view.Fenced(a.spec.Owner):
		a.expires = now + reserveTime
	case now > a.expires:
		r.remove(a)
	}
}

// takeReport returns the anchor's report, if it has news, its audio has stopped or its regular one is due.
func (a *anchor) takeReport(now time.Duration, date time.Time) (report media.Report, due bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	stopped := a.flowing && now-a.heard >= media.StoppedAfter
	if a.state != installed || !a.hasNews && !stopped && now < a.reportAt {
		return report, false
	}
	a.hasNews, a.reportAt = false, now+media.ReportEvery-sweepEvery/2
	report = media.Report{Anchor: a.at, Call: a.spec.Call, Owner: a.spec.Owner, Learnt: a.learnt, At: date, Heard: a.heard > 0}
	if report.Heard {
		report.Quiet = max(0, now-a.heard)
	}
	a.flowing = report.Flowing()
	report.Packets, report.Lost, report.Jitter = a.quality.Take()
	return report, true
}
