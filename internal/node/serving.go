package node

import (
	"context"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/panics"
	"stayline/internal/cluster"
	"stayline/internal/cluster/address"
	"stayline/internal/cluster/bgp"
	"stayline/internal/cluster/lease"
	"stayline/internal/operation/trial"
)

const (
	rejoinPause = 250 * time.Millisecond

	// A stop gives its drain drainTime. While ends wait for their carrier's turns, it lasts until afterTurns past the last
	// one, but no longer than longestDrain.
	drainTime    = 30 * time.Second
	afterTurns   = 5 * time.Second
	longestDrain = 10 * time.Minute
	// lingerTime lets a drained server pass on the audio that is still on its way to it.
	lingerTime = 500 * time.Millisecond
	pollEvery  = 50 * time.Millisecond
)

// tryKernel only logs what it finds: a server that lacks one of these still carries calls, and an upgrade must not stop it.
func (n *node) tryKernel(ctx context.Context) {
	for _, result := range trial.Run(ctx, n.cfg) {
		if result.Outcome >= trial.Doubtful && ctx.Err() == nil {
			n.log.Warn("a trial of the kernel did not pass", "trial", result.Name, "problem", result.Message)
		}
	}
}

// serve runs one incarnation after another.
func (n *node) serve(ctx context.Context) error {
	if n.cfg.Addresses.Mode == config.ModeBGP {
		speaker, err := bgp.Start(ctx, n.cfg.Addresses.BGP, n.cfg.Endpoint.Addr(), n.log)
		if err != nil {
			return err
		}
		defer speaker.Close()
		n.routers = speaker
	}
	defer panics.Exit()
	var waits probation
	steadyAfter, entry := firstSteady, cluster.Server{}
	for again := false; n.awaitNetwork(ctx, again); again = true {
		began := time.Now()
		ended, err := n.incarnate(ctx, steadyAfter, entry)
		if err != nil || ctx.Err() != nil {
			return err
		}
		if entry = (cluster.Server{Draining: ended.draining.Load()}); ended.stalled.Load() {
			entry.Standing = cluster.Unfit
		}
		steadyAfter = waits.next(time.Since(began), n.latest())
		n.log.Warn("fenced; rejoining as a new incarnation", "incarnation", ended.self.Incarnation, "steady_after", steadyAfter)
		n.awaitGrantors(ctx)
	}
	return nil
}

// awaitGrantors takes at least rejoinPause. An incarnation that too few of them hear would only be fenced again.
func (n *node) awaitGrantors(ctx context.Context) {
	for tries := 1; ctx.Err() == nil; tries++ {
		reached, err := lease.MajorityAnswers(ctx, n.cfg.Endpoint, n.secret, n.view.Load().Members, rejoinPause)
		if reached || err != nil { // The holder will report the same error.
			return
		}
		if tries == int(time.Second/rejoinPause) {
			n.log.Warn("too few members answer at their port for leases; rejoining once a majority does")
		}
	}
}

// catchUp loads the latest provisioning. A change waits only for live servers, so it may have been confirmed
// without one that is just joining.
func (n *node) catchUp(ctx context.Context) {
	if _, err := n.provisioning.Latest(ctx); err != nil && ctx.Err() == nil {
		n.log.Error("cannot load the provisioning; keeping the last version", "error", err)
	}
}

// join makes a new incarnation, and returns once the view shows it.
func (n *node) join(ctx context.Context, server cluster.Server) (cluster.Server, error) {
	view, err := n.awaitView(ctx, 0)
	for err == nil {
		if free, err := n.mayJoin(ctx, view); err != nil {
			return server, err
		} else if !free {
			clock.Pause(ctx, rejoinPause)
			view = n.view.Load()
			if ctx.Err() != nil {
				return server, ctx.Err()
			}
			continue
		}
		if last := n.latest().Standing; last.SetAside() {
			server.Standing = last
		}
		joined, txn := view.Join(server)
		result, failed := n.store.Do(ctx, txn)
		switch {
		case failed != nil:
			n.log.Warn("could not join the cluster", "error", failed)
			clock.Pause(ctx, rejoinPause)
			view, err = n.view.Load(), ctx.Err()
		case result.OK:
			n.joined = true
			_, err = n.awaitView(ctx, result.Rev-1)
			return joined, err
		default:
			view, err = n.awaitView(ctx, view.Rev)
		}
	}
	return server, err
}

// leave drains the node. If it has to give up, the survivors take over what is left.
func (n *node) leave(ctx context.Context) {
	n.log.Info("draining before stopping")
	over := awaitDrain(ctx, func(ctx context.Context) (bool, time.Duration) {
		running := n.running.Load()
		if running == nil {
			return true, 0
		}
		drained, needed := running.drain(ctx)
		if drained {
			clock.Pause(ctx, lingerFor(n.cfg.Addresses.Mode))
		}
		return drained, needed
	})
	if n.awaitSpool(ctx); !over {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	n.resign(ctx)
}

// lingerFor outlasts the heir's second announcement by ARP, since the first may be lost and the quick repeats are rationed.
func lingerFor(mode config.AddressMode) time.Duration {
	if mode == config.ModeARP {
		return address.LastRepeat + lingerTime
	}
	return lingerTime
}

// awaitDrain asks until a drain is over or has had its time, and reports whether it is over.
func awaitDrain(ctx context.Context, ask func(context.Context) (over bool, needed time.Duration)) bool {
	ctx, cancel := context.WithTimeout(ctx, longestDrain)
	defer cancel()
	until, limit := time.Now().Add(drainTime), time.AfterFunc(drainTime, cancel)
	defer limit.Stop()
	for {
		over, needed := ask(ctx)
		if needed > 0 && needed+afterTurns > time.Until(until) {
			until = time.Now().Add(needed + afterTurns)
			limit.Reset(needed + afterTurns)
		}
		if over || !clock.Pause(ctx, pollEvery) {
			return over
		}
	}
}

// HangUp implements admin.Local.
func (n *node) HangUp(ctx context.Context, id ident.CallID) bool {
	running := n.running.Load()
	if running == nil {
		return false
	}
	running.loop.Post(func() { running.server.HangUp(id) })
	return running.awaitHangUp(ctx, func() (bool, bool) { return running.server.HangingUp(id) })
}

// awaitHangUp asks on the loop until a hang-up is stored or its call has gone, and reports whether it was stored.
func (in *incarnation) awaitHangUp(ctx context.Context, hangingUp func() (runs, unsaved bool)) bool {
	for {
		var runs, unsaved bool
		if !in.ask(ctx, func() { runs, unsaved = hangingUp() }) {
			return false
		}
		if !unsaved || !clock.Pause(ctx, hangUpPoll) {
			return runs && !unsaved
		}
	}
}

const hangUpPoll = 5 * time.Millisecond

// Serving implements admin.Local.
func (n *node) Serving() bool {
	running := n.running.Load()
	return running != nil && running.serving.Load() && running.gate.Open()
}
