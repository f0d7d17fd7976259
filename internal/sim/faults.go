package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/store"
)

// FaultKind is what goes wrong.
type FaultKind string

// The kinds of fault. The first ten strike one node.
const (
	Crash        FaultKind = "crash"      // It restarts after For, or never if that is zero.
	LateWords    FaultKind = "late words" // It crashes and restarts, and what it last sent to other servers arrives after For.
	Freeze       FaultKind = "freeze"
	Stall        FaultKind = "stall"     // Only the server's loop stops; it keeps its lease.
	SlowGate     FaultKind = "slow gate" // It shuts although the lease holds.
	Partition    FaultKind = "partition"
	Deafness     FaultKind = "deafness"
	Muteness     FaultKind = "muteness"
	Drain        FaultKind = "drain"        // It stops once drained, and restarts after For.
	BlockedLink  FaultKind = "blocked link" // It and another server exchange no calls' messages, and keep their leases.
	SiteLoss     FaultKind = "site loss"    // Its whole site crashes, and restarts after For.
	Election     FaultKind = "election"
	MemberChange FaultKind = "member change" // Two in a row, as quickly as they are allowed.
	NoMajority   FaultKind = "no majority"
	Blackout     FaultKind = "blackout"     // Every node freezes.
	LostMembers  FaultKind = "lost members" // All members but one crash, and restart after For.
	PowerCut     FaultKind = "power cut"    // So does every node.
)

// Fault strikes the server that is about to take the given step, counted from 1 over all servers.
// If Step is 0 it strikes any node, At after the calls begin.
type Fault struct {
	Kind FaultKind
	Step int
	At   time.Duration
	For  time.Duration
}

// Draw returns the plan of a seed.
func Draw(seed uint64) Plan {
	r := rand.New(rand.NewPCG(seed, 0))
	plan := Plan{
		Seed: seed, Servers: 2 + r.IntN(3), Separate: r.IntN(3) == 0, Fixed: r.IntN(5) == 0, Rough: r.IntN(5) > 0,
		Lease: pick(r, 60*time.Millisecond, lease.Cautious, lease.Cautious, 400*time.Millisecond, 400*time.Millisecond, 400*time.Millisecond),
	}
	for range 1 + r.IntN(tenants) {
		plan.Calls = append(plan.Calls, pick(r, Stories()...))
	}
	step := 0
	for range 1 + r.IntN(4) {
		l := plan.Lease
		fault := Fault{
			Kind: pick(r, Crash, Crash, Crash, LateWords, Freeze, Freeze, Freeze, Stall, Partition, Deafness, Muteness, Drain, Drain,
				Election, MemberChange, MemberChange, NoMajority, Blackout),
			For: pick(r, l/4, l*9/10, l, l*11/10, 2*l, time.Second, 2*time.Second, 2*time.Second),
		}
		if r.IntN(3) == 0 {
			fault.At = time.Duration(r.Int64N(int64(4 * time.Second)))
		} else { // Often soon after the last, which is in the middle of its takeover.
			step += 1 + r.IntN(pick(r, 10, 40*len(plan.Calls)))
			fault.Step = step
		}
		plan.Faults = append(plan.Faults, fault)
	}
	return plan
}

// DrawHarsh returns a seed's second plan. It has hasty parties, often phones on TCP, and mostly an outage, which may
// outlast SIP's transactions. The other faults come before, in or after that.
func DrawHarsh(seed uint64) Plan {
	plan, r := Draw(seed), rand.New(rand.NewPCG(seed, 3))
	plan.Hasty, plan.Connected = true, !plan.Fixed && r.IntN(2) == 0
	plan.Faults = plan.Faults[:r.IntN(len(plan.Faults)+1)]
	outage := Fault{
		Kind: pick(r, NoMajority, LostMembers, LostMembers, PowerCut, Blackout),
		For:  pick[time.Duration](r, 3, 8, 20, 30, 40, 40) * time.Second,
	}
	if r.IntN(2) == 0 {
		outage.At = time.Duration(r.Int64N(int64(longestTalk)))
	} else {
		outage.Step = 1 + r.IntN(40*len(plan.Calls))
	}
	for i := range plan.Faults {
		if plan.Faults[i].Step == 0 {
			plan.Faults[i].At += pick(r, 0, outage.At+outage.For)
		}
	}
	if r.IntN(5) > 0 {
		plan.Faults = append(plan.Faults, outage)
	}
	return plan
}

// DrawDrains returns a seed's third plan: a rolling restart under long calls that hold and transfer, in which one
// machine is lost in the middle of a drain.
func DrawDrains(seed uint64) Plan {
	plan, r := Draw(seed), rand.New(rand.NewPCG(seed, 4))
	plan.Servers, plan.Fixed, plan.Calls, plan.Faults = 3+r.IntN(2), false, nil, nil
	plan.Hasty, plan.Connected, plan.Moving, plan.Reticent = true, true, true, true
	for range tenants {
		plan.Calls = append(plan.Calls, pick(r, "hold", "hold", "blind-transfer", "failed-transfer", "attended-transfer", "attended-transfer", "outbound"))
	}
	var at time.Duration
	for range 2 + r.IntN(3) {
		at += time.Duration(r.Int64N(int64(6 * time.Second)))
		plan.Faults = append(plan.Faults, Fault{Kind: Drain, At: at, For: pick(r, 100*time.Millisecond, time.Second)})
	}
	during := func() time.Duration {
		return pick(r, plan.Faults...).At + time.Duration(r.Int64N(int64(pick(r, 200*time.Millisecond, time.Second))))
	}
	plan.Faults = append(plan.Faults, Fault{Kind: Crash, At: during(), For: pick[time.Duration](r, 2, 20) * time.Second})
	if r.IntN(3) == 0 {
		plan.Faults = append(plan.Faults, Fault{Kind: BlockedLink, At: during(), For: pick[time.Duration](r, 1, 2, 4) * time.Second})
	}
	return plan
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// faults carries out the plan's faults.
type faults struct {
	world    *world          // Nil until the calls begin.
	times    []time.Duration // When each fault so far struck.
	blows    []*blow
	pending  int           // The faults that have not begun or not been repaired.
	lastAt   time.Duration // When a fault last began or ended.
	drained  bool
	versions map[ident.NodeName]uint64
	// unheard nodes reach no end, and unhearing ones are reached by none. Only stories set them.
	unheard, unhearing []*node
	unplugged          *party // It gets nothing.
	hostCut            hostCut
}

func (f *faults) begin(w *world) {
	f.world = w
	for _, fault := range w.plan.Faults {
		if fault.Step == 0 {
			f.repair(fault.At, func() { f.strike(fault, pick(w.rand, w.nodes...)) })
		}
	}
}

func (f *faults) step(n *node) {
	if f.world == nil {
		return
	}
	f.world.outcome.Steps++
	for _, fault := range f.world.plan.Faults {
		if fault.Step == f.world.outcome.Steps {
			f.strike(fault, n)
		}
	}
}

func (f *faults) repair(after time.Duration, fix func()) {
	f.pending++
	f.world.after(after, func() {
		f.pending--
		f.lastAt = f.world.now
		fix()
	})
}

func (f *faults) strike(fault Fault, n *node) {
	w := f.world
	w.note("FAULT %s for %v at %s", fault.Kind, fault.For, n.name)
	f.times, f.lastAt = append(f.times, w.now), w.now
	if w.plan.HangFor > 0 {
		f.hangStore(w.plan.HangFor)
	}
	victims := []*node{n}
	switch fault.Kind {
	case Election, MemberChange:
		victims = nil
	case Drain:
		if !w.plan.Fixed {
			victims = nil
		}
	case SiteLoss:
		victims = n.site()
	case BlockedLink:
		victims = append(victims, pick(w.rand, w.nodes[:w.plan.Servers]...))
	case NoMajority, Blackout, LostMembers, PowerCut:
		victims = w.nodes
	}
	f.noteBlow(span{w.now, w.now + fault.For + recoveryTime}, victims...)
	switch fault.Kind {
	case Crash:
		f.crash(n, fault.For)
	case SiteLoss:
		for _, lost := range victims {
			f.crash(lost, fault.For)
		}
	case LateWords:
		f.crash(n, fault.For)
		n.lagUntil = w.now + fault.For
	case Freeze:
		f.freeze(fault.For, n.threads()...)
	case Stall:
		if n.current != nil {
			f.freeze(fault.For, n.current.loop)
		}
	case SlowGate:
		if in := n.current; in != nil {
			at := in.loop.Now()
			in.shutUntil = w.now + fault.For
			f.repair(fault.For, func() { in.loop.Post(func() { in.server.Interrupted(at) }) })
		}
	case Partition:
		f.cut(n, fault.For, 1, 1)
	case Deafness:
		f.cut(n, fault.For, 1, 0)
	case Muteness:
		f.cut(n, fault.For, 0, 1)
	case Drain:
		f.drained = true
		f.drain(n, n.current, fault.For)
	case BlockedLink:
		f.block(n, victims[1], fault.For)
	case Election:
		w.store.elect()
	case MemberChange:
		f.changeMembers(2)
	case NoMajority:
		for _, member := range w.store.view.Members.List[1:] {
			f.cut(w.nodeAt(member.Endpoint.Addr()), fault.For, 1, 1)
		}
	case LostMembers:
		for _, member := range w.store.view.Members.List[1:] {
			f.crash(w.nodeAt(member.Endpoint.Addr()), fault.For)
		}
	case PowerCut:
		for _, other := range w.nodes {
			f.crash(other, fault.For)
		}
	case Blackout:
		for _, other := range w.nodes {
			f.freeze(fault.For, other.threads()...)
		}
	}
}

func (f *faults) block(a, b *node, d time.Duration) {
	if a != b {
		a.noSignallingTo, b.noSignallingTo = map[*node]time.Duration{b: f.world.now}, map[*node]time.Duration{a: f.world.now}
		f.repair(d, func() { a.noSignallingTo, b.noSignallingTo = nil, nil })
	}
}

func (f *faults) crash(n *node, downFor time.Duration) {
	if n.crash(); downFor > 0 {
		f.repair(downFor, n.restart)
	}
}

func (f *faults) freeze(d time.Duration, threads ...*thread) {
	for _, t := range threads {
		t.freeze(d)
	}
	f.repair(d, func() {})
}

func (f *faults) cut(n *node, d time.Duration, deaf, mute int) {
	if n.mute == 0 {
		n.muteAt = f.world.now
	}
	if n.deaf == 0 { // It prolongs a muteness, in which no renewal has left that could be answered.
		n.deafAt = n.muteAt
	}
	n.deaf, n.mute = n.deaf+deaf, n.mute+mute
	f.repair(d, func() { n.deaf, n.mute = n.deaf-deaf, n.mute-mute })
}

func (f *faults) drain(n *node, in *incarnation, downFor time.Duration) {
	f.pending++
	f.world.after(50*time.Millisecond, func() {
		f.pending--
		switch {
		case in == nil || in.loop.ended:
		case !in.loop.running() || !in.server.Drain():
			f.drain(n, in, downFor)
		default:
			f.repair(500*time.Millisecond, func() {
				if !in.loop.ended {
					f.world.note("%s is drained and stops", in)
					for ip := range in.held { // No other server could take them.
						f.world.judge.noteUnserved(ip)
					}
					in.leave()
					n.crash()
					f.repair(downFor, n.restart)
				}
			})
		}
	})
}

func (f *faults) installed(name ident.NodeName, version uint64) {
	if f.versions == nil {
		f.versions = map[ident.NodeName]uint64{}
	}
	f.versions[name] = max(f.versions[name], version)
}

// changeMembers adds the spare grantor or removes a member, once a majority has installed the present list.
func (f *faults) changeMembers(times int) {
	w := f.world
	members := w.store.view.Members
	behind := slices.DeleteFunc(slices.Clone(members.List), func(m cluster.Member) bool { return f.versions[m.Name] >= members.Version })
	if 2*len(behind) < len(members.List) && w.store.hasMajority() {
		next := cluster.Members{Version: members.Version + 1}
		leaver := w.rand.IntN(len(members.List))
		for _, n := range w.nodes {
			if n.grants && (len(members.List) == founders || n.name != members.List[leaver].Name) {
				next.List = append(next.List, n.member())
			}
		}
		w.note("members are now %v", next)
		w.store.apply(store.Txn{Then: []store.Op{{Key: cluster.MembersKey, Value: codec.Encode(next)}}})
		f.lastAt = w.now
		times--
	}
	if times > 0 {
		f.pending++
		w.after(10*time.Millisecond, func() {
			f.pending--
			f.changeMembers(times)
		})
	}
}
