package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/panics"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/sip"
)

// How much may already wait on a loop when each kind of input is dropped. New calls go first, so that an
// overloaded server keeps the ones that it has; their senders repeat them.
const (
	newCallBacklog  = 2000
	reportBacklog   = 20000
	messageBacklog  = 100000
	registerBacklog = 30000
)

// rushTime is how long no message waits for a batch, once a takeover has begun.
const rushTime = time.Second

var shed = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stayline_input_shed_total", Help: "Inputs dropped because the server was too far behind.",
}, []string{"kind"})

func offer(to *loop.Real, kind string, backlog int, f func()) {
	if !to.Offer(f, backlog) {
		shed.WithLabelValues(kind).Inc()
	}
}

// setView is called under the node's lock.
func (in *incarnation) setView(view *cluster.View) {
	if view.Fenced(in.self.Incarnation) {
		in.end()
		return
	}
	in.warden.SetView(in.self.Incarnation, view)
	in.actOn(in.succession.SetView(view))
	if self := view.Servers[in.self.Incarnation]; self.Draining && self.Standing != cluster.Unanswered && !in.draining.Swap(true) {
		go in.node.resign(in.ctx)
	}
}

// actOn is called under the node's lock.
func (in *incarnation) actOn(view *cluster.View) {
	in.relay.SetView(view)
	in.link.SetView(view)
	in.lampLoop.Post(func() { in.lamps.SetView(view) })
	in.marks.SetView(view)
	// A loop that is behind goes straight to the newest view, which may give it an address that is silent until then.
	if in.unseen.Swap(view) == nil {
		in.loop.Hurry(func() {
			in.view = in.unseen.Swap(nil)
			in.server.SetView(in.view)
			in.updateTrunks()
			in.noteServing()
		})
	}
}

func (in *incarnation) updateTrunks() { in.trunks.Update(in.view, in.directory()) }

func (in *incarnation) noteServing() { in.serving.Store(in.server.Serving()) }

func (in *incarnation) onVerdict(verdict lease.Verdict) {
	if verdict.Kind == lease.Reported || verdict.Kind == lease.Quiet {
		in.transport.MakeWay()
		priority.Rush(rushTime)
	}
	switch verdict.Kind {
	case lease.Fenced:
		in.end()
	case lease.Granted, lease.Resumed:
		if verdict.Lasted > 0 {
			in.marks.Resumed(verdict)
		}
		in.loop.Post(func() {
			in.log.Info("lease " + verdict.Kind.String())
			in.server.Granted()
			in.noteServing()
		})
	case lease.Suspended:
		at := in.timeOf(verdict.At)
		in.loop.Post(func() {
			in.log.Warn("lease lapsed")
			in.server.Suspended(at, verdict.Lasted)
		})
	case lease.Suspected:
		in.node.store.Avoid(in.node.view.Load().Servers[verdict.Incarnation].Name)
		in.loop.Hurry(func() { in.server.Suspected(verdict.Incarnation) })
	case lease.Reported:
		in.node.store.Avoid(in.node.view.Load().Servers[verdict.Incarnation].Name)
		if !verdict.Asked {
			in.relay.Await(verdict.Incarnation)
			in.marks.Reported(verdict)
		}
		given := clock.BootNow()
		in.loop.Hurry(func() { in.server.Reported(verdict.Aged(clock.BootNow().Sub(given))) })
	case lease.Lent, lease.LoanOver, lease.StandbysKnown:
		in.onLoan(verdict)
	case lease.Quiet:
		in.node.mu.Lock()
		in.actOn(in.succession.Quiet(verdict.Incarnation))
		in.node.mu.Unlock()
		in.loop.Hurry(func() { in.server.Quiet(verdict.Incarnation) })
	}
}

// timeOf reads the clocks in the order in which a pause between them makes the result earlier.
func (in *incarnation) timeOf(past clock.Boot) time.Time {
	now := in.loop.Now()
	return now.Add(past.Sub(clock.BootNow()))
}

func (in *incarnation) onGateReopen(shutAt clock.Boot) {
	since, shutFor := in.timeOf(shutAt), clock.BootNow().Sub(shutAt)
	in.loop.Post(func() {
		in.log.Warn("the gate shut before its deadline was moved", "shut_ms", shutFor.Milliseconds())
		in.server.Interrupted(since)
	})
}

func (in *incarnation) onPeer(from ident.Incarnation, message peer.Message) {
	if message.Lamps != nil {
		offer(in.lampLoop, "lamp", 2*lampBacklog, func() { in.lamps.FromPeer(from, *message.Lamps) })
		return
	}
	if message.Urgent() {
		in.loop.Hurry(func() { in.server.FromPeer(from, message) })
		return
	}
	if message.ToOwner != nil && message.ToOwner.SIP != nil {
		_ = message.ToOwner.SIP.Parse() // To spare the loop, which reports a failure.
		offer(in.loop, "peer", message.Room(messageBacklog), func() { panics.Contain(panics.Message, in.log, func() { in.server.FromPeer(from, message) }) })
		return
	}
	offer(in.loop, "peer", message.Room(messageBacklog), func() { in.server.FromPeer(from, message) })
}

func (in *incarnation) onGap(to ident.Incarnation) {
	in.loop.Post(func() { in.server.Gap(to) })
}

func (in *incarnation) onReport(report media.Report) {
	offer(in.loop, "report", reportBacklog, func() { in.server.Report(report) })
}

func (in *incarnation) onFlowFailed(packet sip.Packet) {
	in.loop.Post(func() { in.server.FlowFailed(packet) }) // Nothing repeats it, and the loop itself sent the packet.
}
