package lease

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const step = time.Millisecond

// bench runs cores in steps of a millisecond, which is also how long a packet and a fence take.
// Machine i has the holder of incarnation i+1, and a grantor if it is a member.
type bench struct {
	t          *testing.T
	now        clock.Boot
	view       *cluster.View
	machines   []*machine
	fences     []ident.Incarnation
	delay      time.Duration
	travelling map[clock.Boot][]func()
	// cut says whether packets from one machine to another are lost.
	cut func(from, to int) bool
	// jitter, if set, gives what a packet between machines takes longer still.
	jitter func() time.Duration
	// storeHangs keeps fences from being written.
	storeHangs bool
}

// about is a verdict without its details.
type about struct {
	kind Kind
	inc  ident.Incarnation
}

type machine struct {
	*bench
	index   int
	frozen  bool
	holder  *HolderCore
	grantor *GrantorCore
	inbox   []func()

	until     clock.Boot
	lentUntil clock.Boot           // The end of its loan of the bench's one address.
	verdicts  map[about]clock.Boot // When each first came.
	silent    map[ident.NodeName]clock.Boot
	installed uint64
	lapses    int
	lengths   map[ident.NodeName][]time.Duration
	unheard   time.Duration // The longest that a verdict gave.
	vouched   time.Duration // The last lapse, if the grantors vouched for it.
}

func (m *machine) name() ident.NodeName { return ident.NodeName(fmt.Sprint("n", m.index)) }

func (m *machine) endpoint() ident.Endpoint {
	return ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(m.index)}), 7000)}
}

// newBench returns a cluster that has run for longer than any allowance for starting.
func newBench(t *testing.T, servers, members int, lease time.Duration) *bench {
	return newDistantBench(t, servers, members, lease, 0)
}

// newDistantBench is newBench with packets between machines that take that much longer.
func newDistantBench(t *testing.T, servers, members int, lease, delay time.Duration) *bench {
	b := &bench{t: t, delay: delay, travelling: map[clock.Boot][]func(){}, now: clock.Boot(time.Hour), cut: func(int, int) bool { return false }}
	b.view = &cluster.View{Members: cluster.Members{Version: 1}, Servers: map[ident.Incarnation]cluster.Server{}}
	for i := range servers {
		m := &machine{bench: b, index: i, verdicts: map[about]clock.Boot{}, silent: map[ident.NodeName]clock.Boot{}}
		m.lengths = map[ident.NodeName][]time.Duration{}
		m.holder = NewHolderCore(ident.Incarnation(i+1), 1, lease)
		b.machines = append(b.machines, m)
		b.view.Last++
		b.view.Servers[b.view.Last] = cluster.Server{Incarnation: b.view.Last, Name: m.name(), Lease: lease}
		if i < members {
			m.grantor = NewGrantorCore(m.name(), 1, b.now)
			b.view.Members.List = append(b.view.Members.List, cluster.Member{Name: m.name(), Endpoint: m.endpoint()})
		}
	}
	b.change(func(*cluster.View) {})
	b.run(2*stretchFor + time.Second)
	return b
}

func (b *bench) change(edit func(*cluster.View)) {
	view, _ := b.view.With(b.view.Rev+1, nil)
	edit(view)
	b.view = view
	for _, m := range b.machines {
		m.inbox = append(m.inbox, func() {
			m.held(m.holder.SetView(b.now, view))
			if m.grantor != nil {
				m.granted(m.grantor.SetView(b.now, view))
			}
		})
	}
}

func (b *bench) run(d time.Duration) {
	for end := b.now.Add(d); b.now < end; {
		b.now = b.now.Add(step)
		for _, inc := range b.fences {
			b.change(func(v *cluster.View) {
				server := v.Servers[inc]
				server.Fenced = true
				v.Servers[inc] = server
			})
		}
		b.fences = nil
		for _, arrive := range b.travelling[b.now] {
			arrive()
		}
		delete(b.travelling, b.now)
		due := make([]int, len(b.machines))
		for i, m := range b.machines {
			due[i] = len(m.inbox)
		}
		for i, m := range b.machines {
			if !m.frozen {
				m.work(due[i])
			}
		}
	}
}

func (m *machine) work(due int) {
	for _, deliver := range m.inbox[:due] {
		deliver()
	}
	m.inbox = m.inbox[due:]
	if m.now >= m.holder.Deadline() {
		m.held(m.holder.Tick(m.now))
	}
	if m.grantor != nil && m.grantor.Deadline() != 0 && m.now >= m.grantor.Deadline() {
		m.granted(m.grantor.Tick(m.now))
	}
}

func (m *machine) send(address netip.AddrPort, deliver func(to *machine)) {
	if to := m.machines[address.Addr().As4()[3]]; to == m || !m.cut(m.index, to.index) {
		arrive, at := func() { to.inbox = append(to.inbox, func() { deliver(to) }) }, m.now.Add(step+m.delay)
		if to == m {
			at = m.now.Add(step)
		} else if m.jitter != nil {
			at = at.Add(m.jitter())
		}
		m.travelling[at] = append(m.travelling[at], arrive)
	}
}

func (m *machine) held(effects HolderEffects) {
	m.until = max(m.until, effects.Extend)
	for _, r := range effects.Send {
		m.send(r.To, func(to *machine) { to.granted(to.grantor.Receive(m.now, Received{m.endpoint().AddrPort, r.Message})) })
	}
	for _, v := range effects.Verdicts {
		if m.verdicts[about{v.Kind, v.Incarnation}] == 0 {
			m.verdicts[about{v.Kind, v.Incarnation}] = m.now
		}
		if v.Kind == Suspended {
			m.lapses++
		}
		if v.Kind == Resumed {
			m.vouched = v.Lasted
		}
		m.unheard = max(m.unheard, v.Unheard)
		if v.Kind == Lent && v.Standby.Server == m.holder.self {
			m.lentUntil = v.At
		}
		if v.Kind == Reported && !m.storeHangs && !slices.Contains(m.fences, v.Incarnation) {
			m.fences = append(m.fences, v.Incarnation)
		}
	}
	m.checkLoans()
	for _, other := range m.machines {
		if m.verdicts[about{Quiet, other.holder.self}] != 0 && other.until > m.now {
			m.t.Fatalf("%s is called quiet %v before its deadline", other.name(), other.until.Sub(m.now))
		}
	}
}

func (m *machine) granted(effects GrantorEffects) {
	m.installed = max(m.installed, effects.Installed)
	for _, changed := range effects.Changed {
		m.lengths[changed.Server] = append(m.lengths[changed.Server], changed.Lease)
	}
	for _, name := range effects.Silent {
		if m.silent[name] == 0 {
			m.silent[name] = m.now
		}
	}
	for _, s := range effects.Send {
		m.send(s.To, func(to *machine) { to.held(to.holder.Receive(m.now, s.Message)) })
	}
}

func (b *bench) freeze(frozen bool, machines ...int) {
	for _, i := range machines {
		b.machines[i].frozen = frozen
	}
}

// expectQuiet runs for the limit, by which the judge must have found each victim quiet.
func (b *bench) expectQuiet(limit time.Duration, judge int, victims ...int) {
	b.t.Helper()
	b.run(limit)
	for _, victim := range victims {
		if b.machines[judge].verdicts[about{Quiet, ident.Incarnation(victim + 1)}] == 0 {
			b.t.Fatalf("machine %d is not quiet after %v", victim, limit)
		}
	}
}

// expectServing runs for a while, after which all but the victims must be unfenced and hold a lease.
func (b *bench) expectServing(victims ...int) {
	b.t.Helper()
	b.run(Max)
	for i, m := range b.machines {
		if !slices.Contains(victims, i) && (!b.view.Live(m.holder.self) || m.until <= b.now) {
			b.t.Fatalf("machine %d: live %v, lease left %v", i, b.view.Live(m.holder.self), m.until.Sub(b.now))
		}
	}
}
