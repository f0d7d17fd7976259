package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/store"
)

const (
	founders = 3
	// clockError is how far each clock's rate may be off, so two may differ by 8%.
	clockError  = 0.04
	rejoinPause = 250 * time.Millisecond
)

// node is a machine and the process on it.
type node struct {
	ailments
	world    *world
	name     ident.NodeName
	endpoint ident.Endpoint
	place    cluster.Place
	// own are its service addresses. It is a server if it has any.
	own  []cluster.Address
	mode config.AddressMode // Only stories set one.
	// grants says that it runs a grantor, whether or not it is in the member list.
	grants bool
	rate   float64

	main    *thread // Runs the grantor and joins. It ends with the process.
	grantor *lease.GrantorCore
	alarm   alarm
	current *incarnation // The last that it started.

	disk      *disk // Only stories give it one.
	landmarks health.Landmarks
	flaps     holder.Flaps
	pings     bool // Ends answer its pings. Only stories set it.

	deaf, mute     int           // The number of partitions in force, each way.
	deafAt, muteAt time.Duration // Since when there has been one.
	lagUntil       time.Duration // Until when the network holds what it has sent to other servers.
}

// disk is a spool.Disk that outlasts a crash. A nil one takes no write.
type disk struct{ files map[ident.CallID][]byte }

func (d *disk) Put(id ident.CallID, file []byte) {
	switch {
	case d == nil:
	case file == nil:
		delete(d.files, id)
	default:
		put(&d.files, id, file)
	}
}

// Put implements spool.Disk.
func (n *node) Put(id ident.CallID, file []byte) { n.disk.Put(id, file) }

// Get implements spool.Disk.
func (n *node) Get(id ident.CallID) []byte {
	if n.disk == nil {
		return nil
	}
	return n.disk.files[id]
}

// Spread implements spool.Disk. The members have no disks here.
func (n *node) Spread(ident.CallID, []byte) {}

func (n *node) ping(_ netip.Addr, answered func()) {
	if f := n.world.faults; n.pings && !slices.Contains(f.unheard, n) && !slices.Contains(f.unhearing, n) {
		answered()
	}
}

// found makes the nodes, with one more grantor than there are members, and starts them.
func (w *world) found() {
	first := 0
	if w.plan.Separate {
		first = w.plan.Servers
	}
	members := cluster.Members{Version: 1}
	for i := range max(w.plan.Servers, first+founders+1) {
		n := &node{
			world: w, name: ident.NodeName(fmt.Sprint("n", i)), grants: i >= first && i <= first+founders, rate: 1, place: w.plan.placeOf(i),
			endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 7000)},
		}
		if w.plan.Rough {
			n.rate += clockError * float64(w.rand.IntN(3)-1)
		}
		for k := 0; k < 2 && i < w.plan.Servers; k++ {
			n.own = append(n.own, cluster.Address{IP: netip.AddrFrom4([4]byte{192, 0, 2, byte(10*i + k + 10)}), Fixed: w.plan.Fixed})
		}
		if n.grants && len(members.List) < founders {
			members.List = append(members.List, n.member())
		}
		w.nodes = append(w.nodes, n)
	}
	w.store = replicas{world: w, view: &cluster.View{}}
	w.store.openLedger()
	w.store.apply(store.Txn{Then: append(cluster.StartAt(w.plan.level()), store.Op{Key: cluster.MembersKey, Value: codec.Encode(members)})})
	w.store.leader = w.nodes[first+w.rand.IntN(founders)]
	for _, n := range w.nodes {
		n.main = w.newThread()
	}
	for _, n := range w.nodes {
		n.start()
	}
}

func (w *world) nodeAt(ip netip.Addr) *node { return w.nodes[ip.As4()[3]] }

func (n *node) member() cluster.Member { return cluster.Member{Name: n.name, Endpoint: n.endpoint} }

func (n *node) cut() bool   { return n.deaf+n.mute > 0 }
func (n *node) sound() bool { return n.main.running() && !n.cut() }

// cutFor reports whether one direction has been cut for that long. A deafness that runs into a muteness is two cuts,
// since a renewal from the first can be answered in the second.
func (n *node) cutFor(d time.Duration) bool {
	return n.deaf > 0 && n.world.now > n.deafAt+d || n.mute > 0 && n.world.now > n.muteAt+d
}

func (n *node) reaches(other *node) bool { return n == other || n.mute+other.deaf == 0 }

func (n *node) boot() clock.Boot {
	return clock.Boot(time.Hour).Add(time.Duration(float64(n.world.now) * n.rate))
}

// start runs the process on a fresh main thread.
func (n *node) start() {
	w := n.world
	if n.grants {
		n.grantor, n.alarm = lease.NewGrantorCore(n.name, lease.Run(w.rand.Uint64()|1), n.boot()), alarm{}
		w.store.mirror(n, n.main, func(view *cluster.View) { n.grant(n.grantor.SetView(n.boot(), view)) })
	}
	if len(n.own) > 0 {
		n.join()
	}
}

// threads puts the server's loop first, so that after a freeze it runs before anything learns of a fence.
func (n *node) threads() []*thread {
	if in := n.current; in != nil {
		return []*thread{in.loop, in.renewer, n.main}
	}
	return []*thread{n.main}
}

func (n *node) crash() {
	for _, t := range n.threads() {
		t.ended = true
	}
}

func (n *node) restart() {
	if n.main.ended {
		n.world.note("%s restarts", n.name)
		n.main = n.world.newThread()
		n.start()
	}
}

func (n *node) join() {
	w, main := n.world, n.main
	main.later(w.delay(lateCommit), func() {
		w.store.when(n, main, func() {
			self, txn := w.store.view.Join(cluster.Server{
				Name: n.name, Endpoint: n.endpoint, Lease: w.plan.Lease, Mode: n.mode, Place: n.place, Segments: n.segments(), Standing: n.firstStanding(),
			})
			w.store.apply(txn)
			view := w.store.view
			main.later(w.delay(lateCommit), func() { n.current = n.incarnate(self, view) })
		})
	})
}

func (n *node) grant(effects lease.GrantorEffects) {
	w := n.world
	for _, status := range effects.Send {
		in := w.incarnations[ident.Incarnation(status.To.Port())]
		n.datagram(in.node, in.renewer, func() { in.renew(in.holder.Receive(in.node.boot(), status.Message)) })
	}
	if effects.Installed != 0 {
		w.store.when(n, n.main, func() {
			w.faults.installed(n.name, effects.Installed)
		})
	}
	n.wake(&n.alarm, n.main, n.grantor.Deadline(), func() { n.grant(n.grantor.Tick(n.boot())) })
}

// datagram carries a lease's packet.
func (n *node) datagram(to *node, receiver *thread, deliver func()) {
	w := n.world
	if !n.reaches(to) || w.mishap(0.03) {
		return
	}
	receiver.later(n.way(to)+w.delay(w.plan.Lease), deliver)
	if w.mishap(0.005) {
		receiver.later(w.between(0, 2*time.Second), deliver)
	}
}

// alarm is the time for which a core's Tick has been scheduled; zero if none is.
type alarm struct{ at clock.Boot }

// wake calls tick by the deadline on the node's clock. An early tick does no harm, so none is cancelled.
func (n *node) wake(a *alarm, on *thread, deadline clock.Boot, tick func()) {
	if deadline == 0 || a.at != 0 && a.at <= deadline {
		return
	}
	a.at = deadline
	on.later(time.Duration(float64(deadline.Sub(n.boot()))/n.rate)+time.Microsecond, func() {
		if a.at == deadline {
			a.at = 0
			tick()
		}
	})
}
