package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
)

// warning is how long before a fault the parties are told of it.
const warning = 4 * time.Second

// youngLease is that of a server which has just started, or has been replaced by mistake.
const youngLease = 160 * time.Millisecond

// strike is one fault in the making.
type strike struct {
	*Rig
	ctx     context.Context
	random  *rand.Rand
	lease   time.Duration
	surge   func(context.Context, int)
	victim  *node
	victims []*node // the victim alone, unless the fault strikes several alike
	fault   history.Fault
}

// faults cause a fault and undo it.
var faults = map[string]func(*strike) error{
	"kill":               func(s *strike) error { s.victim.kill(); s.wait(0, 4*time.Second); return s.victim.start() },
	"quick-kill":         func(s *strike) error { s.victim.kill(); return s.victim.start() },
	"power-off":          (*strike).powerOff,
	"empty-disk":         func(s *strike) error { return s.empty(wholeDisk) },
	"empty-root":         func(s *strike) error { return s.empty(rootLog) },
	"empty-ledger":       func(s *strike) error { return s.empty(ledgerLog) },
	"old-disk":           func(s *strike) error { return s.old(wholeDisk) },
	"old-root":           func(s *strike) error { return s.old(rootLog) },
	"old-ledger":         func(s *strike) error { return s.old(ledgerLog) },
	"short-freeze":       func(s *strike) error { return s.freeze(s.lease/2, 2*s.lease, s.random.IntN(4) > 0) },
	"long-freeze":        func(s *strike) error { return s.freeze(2*time.Second, 3*time.Second, s.random.IntN(4) > 0) },
	"cut":                func(s *strike) error { return s.cut(history.Cut, fromNodes, 2*time.Second, 8*time.Second) },
	"short-cut":          func(s *strike) error { return s.cut(history.Cut, fromNodes, s.lease/2, 2*s.lease) },
	"deaf":               func(s *strike) error { return s.cut(history.Cut, deafToNodes, 2*time.Second, 8*time.Second) },
	"blip":               func(s *strike) error { return s.cut(history.Blip, fromAll, 2*time.Second, 2100*time.Millisecond) },
	"no-phones":          (*strike).noPhones,
	"drain":              func(s *strike) error { return s.drain(s.victim.name) },
	"broken-drain":       (*strike).brokenDrain,
	"cascade":            (*strike).cascade,
	"no-majority":        func(s *strike) error { return s.noMajority(2*time.Second, 8*time.Second) },
	"long-outage":        func(s *strike) error { return s.noMajority(36*time.Second, 40*time.Second) },
	"kill-all":           (*strike).killAll,
	"amnesia":            (*strike).amnesia,
	"new-member":         (*strike).newMember,
	"new-secret":         (*strike).newSecret,
	"surge":              func(s *strike) error { s.fault.Kind = ""; return s.duringSurge(func() error { return nil }) },
	"surge-and-loss":     func(s *strike) error { return s.duringSurge(s.powerOff) },
	history.PairCut:      (*strike).pairCut,
	history.LossyLink:    (*strike).lossyLink,
	history.BlockedPort:  (*strike).blockedPort,
	history.NoAddresses:  (*strike).noAddresses,
	history.FlushedRules: (*strike).flushRules,
	history.DeadWarden:   (*strike).killWarden,
}

// Faults are the names of all faults that a cluster with or without sites can have.
func Faults(sites bool) []string { return slices.Sorted(maps.Keys(possible(sites))) }

func possible(sites bool) map[string]func(*strike) error {
	all := maps.Clone(faults)
	if sites {
		maps.Copy(all, siteFaults)
	}
	return all
}

// Plan says how to break a cluster.
type Plan struct {
	Seed     uint64
	Kinds    []string // each is used once before any is used again
	Length   time.Duration
	Lease    time.Duration
	Announce func(time.Time)
	Surge    func(ctx context.Context, address int) // overloads a service address until ctx ends
}

// Break causes one fault after another, until the plan's time is up or the cluster does not recover.
func (r *Rig) Break(ctx context.Context, plan Plan) error {
	random := rand.New(rand.NewPCG(plan.Seed, 3))
	var deck []string
	for end := time.Now().Add(plan.Length); time.Now().Before(end) && ctx.Err() == nil; deck = deck[1:] {
		if len(deck) == 0 {
			deck = slices.Clone(plan.Kinds)
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		s := &strike{Rig: r, ctx: ctx, random: rand.New(rand.NewPCG(random.Uint64(), 4)), surge: plan.Surge}
		s.lease = []time.Duration{plan.Lease, max(plan.Lease, youngLease)}[s.random.IntN(2)]
		s.wait(0, 6*time.Second)
		s.choose()
		plan.Announce(time.Now().Add(warning))
		agent.Sleep(ctx, warning)
		s.fault = history.Fault{Span: history.Span{From: history.Now()}, Kind: deck[0]}
		s.aim(s.victim)
		slog.Info("fault", "kind", deck[0], "node", s.victim.name)
		if err := possible(r.line != nil)[deck[0]](s); err != nil {
			return fmt.Errorf("%s: %w", deck[0], err)
		}
		if s.fault.To == 0 {
			s.fault.To = history.Now()
		}
		whole := s.check(r.awaitWhole(ctx))
		if s.fault.Kind != "" || !whole { // a surge alone is no fault, and excuses nothing
			s.log(s.fault)
		}
		if !whole {
			break
		}
	}
	return nil
}

// aim names the nodes that the fault strikes.
func (s *strike) aim(victims ...*node) *strike {
	s.victims, s.fault.Nodes = victims, names(victims)
	return s
}

// each does something to every victim.
func (s *strike) each(do func(*node) error) (err error) {
	for _, n := range s.victims {
		err = errors.Join(err, do(n))
	}
	return err
}

func (s *strike) log(fault history.Fault) {
	s.client.Log.Add(history.History{Faults: []history.Fault{fault}})
}

// check notes a failure of the cluster's for the checker, and reports whether there was none.
func (s *strike) check(err error) bool {
	if err != nil {
		s.fault.Error = err.Error()
	}
	return err == nil
}

func (s *strike) wait(least, most time.Duration) {
	agent.Sleep(s.ctx, least+time.Duration(s.random.Int64N(int64(most-least))))
}

// choose picks the busiest server, the store's leader or any server.
func (s *strike) choose() {
	servers := s.servers()
	s.victim = servers[s.random.IntN(len(servers))]
	rule, most := s.random.IntN(4), 0
	for _, n := range s.status(s.ctx).Nodes {
		i := slices.Index(names(servers), n.Name)
		if i >= 0 && (rule < 2 && n.Calls > most || rule == 2 && n.Leader) {
			s.victim, most = servers[i], n.Calls
		}
	}
}

func (s *strike) powerOff() error {
	err := errors.Join(s.each((*node).unplug), s.each((*node).powerOff))
	s.wait(time.Second, 7*time.Second)
	return errors.Join(err, s.each((*node).boot), startAll(s.victims))
}

// duringSurge overloads one address for 6 s, and causes a fault halfway through.
func (s *strike) duringSurge(fault func() error) error {
	ctx, stop := context.WithTimeout(s.ctx, 6*time.Second)
	defer stop()
	var surging sync.WaitGroup
	defer surging.Wait()
	address := s.random.IntN(2 * len(s.nodes))
	surging.Go(func() { s.surge(ctx, address) })
	agent.Sleep(ctx, 3*time.Second)
	s.fault.From = history.Now()
	err := fault()
	s.fault.To = history.Now()
	return err
}

func (s *strike) freeze(least, most time.Duration, everything bool) error {
	s.fault.Kind = history.Freeze
	err := s.each(func(n *node) error { return n.signal(syscall.SIGSTOP, everything) })
	if len(s.victims) > 1 { // the last has been running, and rightly sending, until now
		s.fault.From = history.Now()
	}
	s.wait(least, most)
	return errors.Join(err, s.each(func(n *node) error { return n.signal(syscall.SIGCONT, everything) }))
}

func (s *strike) noPhones() error {
	return s.cut(history.NoPhones, fromPhones, 6*time.Second, 8*time.Second)
}

func (s *strike) cut(kind string, hooks []string, least, most time.Duration) error {
	var rules []string
	for _, hook := range hooks {
		rules = append(rules, hook+" "+ports(s.victims))
	}
	return s.dropFor(kind, rules, least, most)
}

// dropFor logs the span in which the rules certainly stood.
func (s *strike) dropFor(kind string, rules []string, least, most time.Duration) error {
	err := drop(rules)
	s.fault.Kind, s.fault.From = kind, history.Now()
	s.wait(least, most)
	s.fault.To = history.Now()
	return errors.Join(err, heal())
}

// drain is an upgrade: drain, stop in good order, start.
func (s *strike) drain(what ...string) error {
	command := s.client.Run(s.ctx, history.Command{Args: append([]string{"drain"}, what...)})
	s.fault.Kind, s.fault.To, s.fault.Error = history.Drain, command.To, command.Error
	s.wait(0, 2*time.Second)
	return errors.Join(s.each((*node).stop), startAll(s.victims))
}

// brokenDrain kills a node in the middle of handing over.
func (s *strike) brokenDrain() error {
	err := s.victim.signal(syscall.SIGTERM, false)
	s.wait(0, 150*time.Millisecond)
	s.victim.kill()
	s.wait(0, 2*time.Second)
	return errors.Join(err, s.victim.start())
}

// cascade loses one member and every server that is none, each while the others may still be taking over from the last.
func (s *strike) cascade() error {
	victims := append(slices.Clone(s.nodes[s.members:]), s.nodes[s.random.IntN(s.members)])
	s.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	s.fault.Nodes = nil
	for _, n := range victims {
		s.fault.Nodes = append(s.fault.Nodes, n.name)
		n.kill()
		s.wait(0, s.lease)
	}
	s.wait(time.Second, 7*time.Second)
	return startAll(victims)
}

// newMember gives a member's seat to a server that has none, or with only three servers back to the same one.
// The member that leaves loses its disk, so its records must be on the others by then.
func (s *strike) newMember() error {
	seat, place := s.random.IntN(s.members), s.members+s.random.IntN(max(1, len(s.nodes)-s.members))
	if place == len(s.nodes) {
		place = seat
	}
	leaver, joiner := s.nodes[seat], s.nodes[place]
	s.fault.Nodes = []string{leaver.name}
	change := func(verb string, n *node) {
		if command := s.client.Run(s.ctx, history.Command{Args: []string{"members", verb, n.name}}); command.Error != "" {
			s.fault.Error += command.Error
		}
	}
	if joiner != leaver {
		joiner.kill()
		if err := errors.Join(s.writeConfig(joiner, true), joiner.start()); err != nil {
			return err
		}
		s.log(history.Fault{Span: history.Span{From: s.fault.From, To: history.Now()}, Kind: "kill", Nodes: []string{joiner.name}})
		change("add", joiner)
	}
	change("remove", leaver)
	s.nodes[seat], s.nodes[place], s.fault.From = joiner, leaver, history.Now()
	leaver.kill()
	err := errors.Join(leaver.erase(wholeDisk), s.writeConfigs(), leaver.start())
	if joiner == leaver {
		change("add", joiner)
	}
	return err
}

// noMajority leaves one member running, and the servers that are none.
func (s *strike) noMajority(least, most time.Duration) error {
	spared := s.random.IntN(s.members)
	victims := slices.Delete(slices.Clone(s.nodes[:s.members]), spared, spared+1)
	return s.outage(victims, func() error {
		s.wait(least, most)
		return startAll(victims)
	})
}

// outage kills nodes at once, and ends when the cluster serves again after restart.
func (s *strike) outage(victims []*node, restart func() error) error {
	s.fault.Outage, s.fault.Nodes = true, nil
	for _, n := range victims {
		_ = n.process.Process.Kill() // one may be dead already
		s.fault.Nodes = append(s.fault.Nodes, n.name)
	}
	for _, n := range victims {
		n.kill()
	}
	s.wait(0, 3*time.Second)
	if err := restart(); err != nil {
		return err
	}
	s.check(s.await(s.ctx, "serving", patience, func(now status) bool { return serving(now) > 0 }))
	return nil
}

func startAll(nodes []*node) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.start())
	}
	return err
}

func (s *strike) killAll() error { return s.outage(s.nodes, func() error { return startAll(s.nodes) }) }
