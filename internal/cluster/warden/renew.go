package warden

import (
	"errors"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster/address"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
)

const (
	// audioPatience is how long the lease is renewed after the last pulse. A server that is starved for less, on a
	// machine that works, is better waited for than replaced: its heirs may be as busy.
	audioPatience = 4 * lease.Cautious
	// tickEvery is the pace of Page.Tick.
	tickEvery = 100 * time.Millisecond
	// A surrender is sent again, in case it is lost.
	surrenders, surrenderEvery = 3, 2 * time.Millisecond
)

// renewer is the warden's program.
type renewer struct {
	*program
	page   *shared
	gate   *gate.Extender
	holder *lease.Holder // Nil until the first orders.

	pulses, ticks counter
	steppedAt     clock.Boot
	ranAt         clock.Boot // When the server was last seen not to be stopped.
	countedAt     clock.Boot
	extendedAt    clock.Boot
	leaseUntil    clock.Boot
	length        time.Duration
	gathers       bool // The grantors do.
	failing       bool
}

func renew(p *program) error {
	page, err := mapShared(pageFD)
	if err != nil {
		return err
	}
	r := &renewer{program: p, page: page, gate: gate.NewExtender(p.Gate, p.Interface, &page.Until)}
	if !p.realTime {
		p.Lease = ordinaryLease(p.Lease)
	}
	p.tell(report{Ready: true, RealTime: p.realTime})
	if err := r.run(); err != nil && !errors.Is(err, errClosed) {
		return err
	}
	return r.surrender()
}

// run returns when the server has ended, died or been stopped.
func (r *renewer) run() error {
	for socket, deadline := -1, clock.Boot(0); ; {
		o, err := r.await(socket, deadline)
		for err == nil && o == nil && r.holder == nil {
			o, err = r.await(socket, deadline)
		}
		if err == nil && o != nil {
			err = r.obey(o)
		}
		if err != nil {
			return err
		}
		now := clock.BootNow()
		state := r.node.look(now)
		if state != stopped {
			r.ranAt = now
		}
		// Without the kernel's gate nothing can be surrendered, so a server that was stopped may as well go on later.
		if state == gone || state == stopped && r.Gate != 0 && now.Sub(r.ranAt) >= r.Patience {
			return nil
		}
		r.holder.Withhold = !r.audioRuns(now) || state == stopped
		due := r.holder.NextRenewal()
		r.step(now)
		if socket, deadline = r.holder.FD(), r.holder.Deadline(); r.gathers && r.holder.NextRenewal() != due { // The answers come one by one until then.
			socket, deadline = -1, min(deadline, now.Add(gatherFor*3/2))
		}
	}
}

func (r *renewer) obey(o *orders) (err error) {
	if r.holder == nil {
		r.holder, err = lease.NewHolder(lease.HolderConfig{
			Incarnation: o.Self, Endpoint: r.Endpoint, Secret: r.secret, Lease: r.Lease, Dropped: &r.tally.Dropped,
			Extend:    r.extend,
			OnVerdict: func(v lease.Verdict) { r.tell(report{Verdict: &v}) },
			OnExcuse:  func(excuses lease.Datagrams) { r.tell(report{Excuses: excuses}) },
		})
		if err != nil {
			return err
		}
		r.holder.Patience = r.Patience
		r.holder.Follow(clock.BootNow(), time.Duration(r.page.length.Load()))
	}
	r.holder.SetView(o.view())
	r.gathers = len(o.Servers) >= gatherFrom
	return nil
}

// audioRuns also tells the holder when the server is starved.
func (r *renewer) audioRuns(now clock.Boot) bool {
	passed := min(now.Sub(r.steppedAt), 2*r.holder.Interval()) // A stall of the whole machine counts once.
	r.steppedAt = now
	// An audio thread that has yet to run again may hang.
	r.holder.Starved(now, r.pulses.follow(r.page.pulses.Load(), passed))
	if r.ticks.follow(r.page.ticks.Load(), passed); r.ticks.count > 0 {
		r.holder.Starved(now, r.ticks.still-tickEvery)
	}
	return r.pulses.still < audioPatience+r.holder.Slack()
}

// counter follows one of the page's.
type counter struct {
	count int64
	still time.Duration // For how long it has not changed.
}

// follow returns for how long the count had stood still, if it has now changed.
func (c *counter) follow(count int64, passed time.Duration) (stood time.Duration) {
	if count == c.count {
		c.still += passed
		return 0
	}
	stood, *c = c.still, counter{count: count}
	return stood
}

func (r *renewer) step(now clock.Boot) {
	// A gate that cannot be moved shuts although the lease holds.
	if r.page.asked.Swap(false) || r.failing {
		r.holder.AskReplacement(now)
	}
	if r.page.hung.Swap(false) {
		r.holder.Hung(now)
	}
	r.holder.Step()
	r.page.rounds.Add(1)
	if now.Sub(r.countedAt) >= tallyEvery && len(r.unsent) == 0 {
		if names := r.holder.Unanswering(now, tallyEvery); names != nil {
			r.tell(report{Unanswering: names})
		}
		r.countedAt = now
	}
	if slack := r.holder.Slack(); r.page.slack.Swap(int64(slack)) != int64(slack) {
		r.tell(report{Slack: new(slack)})
	}
	if length := r.holder.Lease(now); length != r.length {
		r.length = length
		r.page.length.Store(int64(length))
		r.tell(report{Length: &lease.Length{Server: r.Name, Lease: length}})
	}
}

func (r *renewer) extend(until clock.Boot) {
	began := clock.BootNow()
	done, err := r.gate.Extend(until)
	now := clock.BootNow()
	if r.tally.Refreshes = append(r.tally.Refreshes, now.Sub(began)); r.extendedAt != 0 {
		r.tally.Gaps = append(r.tally.Gaps, now.Sub(r.extendedAt))
	}
	if err != nil {
		if r.tally.Failures++; !r.failing {
			r.tell(report{Problem: "cannot move the kernel's deadline: " + err.Error()})
		}
	}
	if done.Remade {
		r.tell(report{Remade: true})
	}
	// After a lapse of the lease itself, the verdicts tell the server.
	if done.ShutAt != 0 && began < r.leaseUntil {
		r.holder.Stumbled(now)
		r.tell(report{ShutAt: done.ShutAt})
	}
	r.extendedAt, r.leaseUntil, r.failing = now, until, err != nil
}

func (r *renewer) surrender() error {
	if r.holder == nil {
		return nil
	}
	// The server is told first, in case it runs again.
	r.tell(report{Verdict: &lease.Verdict{Kind: lease.Fenced}})
	if r.gate.Bar() == nil {
		for range surrenders {
			r.holder.Surrender()
			time.Sleep(surrenderEvery)
		}
	}
	if r.Floating && r.Interface != "" {
		if _, err := address.Clear(r.Interface); err != nil {
			r.tell(report{Problem: err.Error()})
		}
	}
	return nil
}
