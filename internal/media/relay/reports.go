package relay

import (
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// longestUnsure bounds how long a relay that misses packets keeps an end's silence to itself.
const longestUnsure = 5 * time.Second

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
	var report media.Report
	due, now := false, r.now()
	r.contain(func() { report, due = a.takeReport(now, date, r.hunger.misses(now)) })
	if !due || r.config.OnReport == nil {
		return
	}
	routes := r.routes.Load()
	p := routes.place(a.at.Addr())
	if report.Sent.Sender != 0 && p != nil && p.held && p.confirmed {
		report.Sent.Heir = media.Seat{Anchor: a.at, Tenure: p.epoch + 1}
	}
	if p == nil || p.released == 0 || report.Flowing() || routes.view.Level >= level.Four && backdate(&report, now-p.since) {
		r.config.OnReport(report)
	}
}

// takeReport returns the anchor's report, if it has news, its audio has stopped or its regular one is due.
func (a *anchor) takeReport(now time.Duration, date time.Time, missing bool) (report media.Report, due bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.state != installed {
		return report, false
	}
	if a.srtp != nil {
		a.srtp.in.Rest(now)
		report.Sent = a.srtp.out.Sent()
	}
	a.learn(now) // A rest, or the end of a doubt, comes with no packet.
	if s := a.answering; s != nil && s.listener != nil {
		a.hasNews, report.SinceKey = !a.orders.holds && s.listener.Listen(now) || a.hasNews, s.listener.SinceKey(now)
	}
	repeats := a.answering != nil && a.answering.fill(&report) && now >= a.answering.repeatAt
	if report.Handshake = a.handshakeNews(); report.Handshake != nil {
		repeats = true
	}
	stopped := a.flowing && now-a.heard >= media.StoppedAfter
	// A starved relay's own gaps would have every call probe its ends, and that work would starve it further.
	unsure := stopped && missing && now-a.heard < longestUnsure
	if !a.hasNews && !repeats && (unsure || !stopped && now < a.reportAt) {
		return report, false
	}
	if a.answering != nil {
		a.answering.repeatAt = now + media.RepeatEvery - sweepEvery/2
	}
	a.hasNews, a.urgent, a.reportAt = false, false, now+media.ReportEvery-sweepEvery/2
	report.Anchor, report.Call, report.Owner, report.Learnt, report.At, report.Heard = a.at, a.spec.Call, a.spec.Owner, a.learnt, date, a.heard > 0
	if report.Heard {
		report.Quiet, report.Began = max(0, now-a.heard), max(0, now-a.began)
	}
	if a.flowing = report.Flowing(); a.latch.Target(packet.IsRTP).IsValid() || a.spec.Mute {
		a.unfoundAt = 0
	} else if a.unfoundAt != 0 {
		report.Unfound = now - a.unfoundAt
	}
	if report.Trunk = a.spec.Trunk; !a.flowing {
		report.Silenced = a.awaited.silenced
	}
	report.Unreceived = a.receipts.unreceived
	report.Packets, report.Lost, report.Jitter = a.quality.Take()
	report.PayloadType = a.quality.PayloadType()
	report.Reception, a.reception = a.reception, media.Reception{Losses: a.reception.Losses}
	return report, true
}

// noteReception takes the end's RTCP. More loss is news, since the call may end before the next regular report.
func (a *anchor) noteReception(p packet.RTCP, now time.Duration) {
	a.receipts.note(p, now)
	for block := range p.Blocks() {
		a.reception.Blocks++
		if a.reception.Losses.Note(media.Loss{SSRC: block.SSRC(), Lost: block.Lost()}) > 0 {
			a.hasNews = true
		}
		if trip, shown := a.roundTrips.Measure(block, now); shown {
			a.reception.RoundTrip = trip
		}
	}
}
