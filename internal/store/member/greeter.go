package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

// greeting is each log's exchange, the root's first, in one request. A report that cannot be given is nil.
const greeting probe.Method[[]*report, []*report] = "/member/greeting"

// greeter keeps one greeting going with each member that has a seat in a running log, so that a dead one delays no other.
type greeter struct {
	*site
	started chan struct{}
}

func newGreeter(s *site) *greeter { return &greeter{site: s, started: make(chan struct{}, 1)} }

// wake says that a log has started to run.
func (g *greeter) wake() {
	select {
	case g.started <- struct{}{}:
	default:
	}
}

func (g *greeter) run(ctx context.Context) {
	var greeters sync.WaitGroup
	defer greeters.Wait()
	greeted := map[cluster.Member]context.CancelFunc{}
	for ctx.Err() == nil {
		seated := g.seated()
		for member, stop := range greeted {
			if !slices.Contains(seated, member) {
				stop()
				delete(greeted, member)
			}
		}
		for _, member := range seated {
			if greeted[member] == nil {
				ctx, stop := context.WithCancel(ctx)
				greeted[member] = stop
				greeters.Go(func() { g.keepGreeting(ctx, member) })
			}
		}
		select {
		case <-ctx.Done():
		case <-g.started:
		case <-time.After(reconcileEvery):
		}
	}
}

// seated lists the other members by their endpoints alone, since a learner of the root has no name at first.
func (g *greeter) seated() (members []cluster.Member) {
	for _, log := range g.logs {
		if r := log.running(); r != nil {
			greeted := membersOf(r.seats())
			if log.runsIn.Load().Name > 0 { // Those that a force left behind may run on, and have removed this member too.
				greeted = append(greeted, g.founders...)
			}
			for _, member := range greeted {
				if member.Endpoint != g.self.Endpoint {
					members = append(members, cluster.Member{Endpoint: member.Endpoint})
				}
			}
		}
	}
	return members
}

func (g *greeter) keepGreeting(ctx context.Context, member cluster.Member) {
	for lastElection := time.Now(); ctx.Err() == nil; {
		var elected [2]<-chan struct{}
		for i, log := range g.logs {
			if r := log.running(); r != nil {
				elected[i] = r.elected()
			}
		}
		g.greet(ctx, member)
		pause := greetEvery
		if g.leads(member) {
			if pause = greetLeaderEvery; time.Since(lastElection) > steadyAfter {
				pause = greetSteadyEvery
			}
		}
		select {
		case <-ctx.Done():
		case <-elected[0]:
		case <-elected[1]:
		case <-time.After(pause - min(g.logs[0].peers.trip(member), pause/2)):
			continue
		}
		lastElection = time.Now()
	}
}

func (g *greeter) leads(member cluster.Member) bool {
	return slices.ContainsFunc(g.logs, func(log *supervisor) bool {
		r := log.running()
		if r == nil {
			return false
		}
		leader, _ := leaderOf(r)
		return leader.Member.Endpoint == member.Endpoint
	})
}

func (g *greeter) greet(ctx context.Context, member cluster.Member) {
	ctx, cancel := context.WithTimeout(ctx, greetPatience)
	defer cancel()
	own, began := g.reports(), time.Now()
	if answers, err := greeting.Call(ctx, g.client.Probe(), member.Endpoint, own); err == nil {
		g.note(answers, own)
		for _, log := range g.logs {
			log.peers.noteTrip(member, time.Since(began))
			if r := log.running(); r != nil {
				r.answered(member)
			}
		}
	}
}

func (g *greeter) answer(_ context.Context, asker []*report) ([]*report, error) {
	own := g.reports()
	g.note(asker, own)
	return own, nil
}

func (g *greeter) reports() []*report {
	reports := make([]*report, len(g.logs))
	for i, log := range g.logs {
		if own, err := log.report(); err == nil {
			reports[i] = &own
		}
	}
	return reports
}

func (g *greeter) note(heard, own []*report) {
	for i, log := range g.logs[:min(len(g.logs), len(heard))] {
		if heard[i] != nil && own[i] != nil {
			log.peers.note(*heard[i], *own[i])
		}
	}
}
