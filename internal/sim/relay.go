package sim

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

const (
	// An address has few anchors, so that a new call often draws one that a call being taken over needs.
	firstAnchor, anchorsPerAddress = 10000, 64
	reservation                    = time.Minute
	packetTime                     = 20 * time.Millisecond
	listenEvery                    = 5 * packetTime
	// quickSave is the most that a report's hop and two writes take when none is held up. The first may be under way.
	quickSave = 5 * time.Millisecond
)

// relay is a media.Relay that moves no packets. The world asks it where a packet would go.
type relay struct {
	in       *incarnation
	view     *cluster.View
	anchors  map[netip.AddrPort]*anchor
	reserved map[netip.AddrPort]time.Duration // Until when.
	// bridgedAt has, by an end's port, when its anchor was last joined to another.
	bridgedAt map[netip.AddrPort]time.Duration
	allocated map[netip.AddrPort]bool
	promised  map[netip.AddrPort]ident.CallID // Allocated, and not yet installed.
	opened    []*anchor                       // All, for the judge.
	deafAt    time.Duration                   // When it was last cut off from the ends.
}

type anchor struct {
	media.Spec
	answering
	heard    bool
	packets  uint32 // Since its last report, roughly.
	heardAt  time.Duration
	beganAt  time.Duration
	reportAt time.Duration
	greeted  bool // The first packet under this epoch has been reported.
	flowing  bool // By its last report.
	// servedAt is when it last heard the end, with a report's way to the store open for as long as a write then took.
	// That way has been open since servedFrom.
	servedAt, servedFrom time.Duration
	countedAt            time.Duration // When its first packet after a gap can have been saved.
	removed              bool          // By its owner.
	awaitedAt            time.Duration
	silenced             bool          // By its last report.
	unreceivedAt         time.Duration // Since when its end has got nothing from it.
}

func newRelay(in *incarnation) *relay {
	r := &relay{in: in, anchors: map[netip.AddrPort]*anchor{}, reserved: map[netip.AddrPort]time.Duration{}, bridgedAt: map[netip.AddrPort]time.Duration{}}
	r.allocated, r.promised = map[netip.AddrPort]bool{}, map[netip.AddrPort]ident.CallID{}
	in.renewer.every(listenEvery, r.listen)
	return r
}

func (r *relay) SetView(view *cluster.View) { r.view = view }

func (r *relay) Hold(netip.Addr) error { return nil }

func (r *relay) Release(ip netip.Addr, _ ident.Incarnation) {
	for _, at := range slices.SortedFunc(maps.Keys(r.anchors), netip.AddrPort.Compare) {
		if at.Addr() == ip {
			r.cutChunk(r.anchors[at])
			delete(r.anchors, at)
		}
	}
}

// Amend has nothing to change, since no anchor here outlasts its address.
func (r *relay) Amend(media.Spec) {}

func (r *relay) Reserve(anchors []netip.AddrPort) {
	for _, at := range anchors {
		r.reserved[at] = r.in.world.now + reservation
	}
}

func (r *relay) isFree(at netip.AddrPort) bool {
	return r.anchors[at] == nil && r.reserved[at] <= r.in.world.now
}

func (r *relay) FreePercent(ip netip.Addr) int {
	free := 0
	for i := range anchorsPerAddress {
		if r.isFree(netip.AddrPortFrom(ip, uint16(firstAnchor+2*i))) {
			free++
		}
	}
	return 100 * free / anchorsPerAddress
}

func (r *relay) Allocate(ip netip.Addr, call ident.CallID) (netip.AddrPort, error) {
	w := r.in.world
	if !r.in.held[ip] {
		return netip.AddrPort{}, media.ErrNotHeld
	}
	for _, i := range w.rand.Perm(anchorsPerAddress) {
		if at := netip.AddrPortFrom(ip, uint16(firstAnchor+2*i)); r.isFree(at) {
			r.Reserve([]netip.AddrPort{at})
			r.allocated[at], r.promised[at] = true, call
			return at, nil
		}
	}
	return netip.AddrPort{}, media.ErrFull
}

func (r *relay) Install(spec media.Spec) error {
	r.in.world.judge.obeyed(r.in)
	r.in.world.judge.installs(r.in, spec)
	r.in.act(true, func() {})
	a := r.anchors[spec.Anchor]
	switch {
	case !r.in.held[spec.Anchor.Addr()] && r.in.standingUntil[spec.Anchor.Addr()] == 0:
		return media.ErrNotHeld
	case a == nil:
		a = &anchor{reportAt: r.in.world.now + media.ReportEvery}
		r.anchors[spec.Anchor], r.opened = a, append(r.opened, a)
	case a.Call != spec.Call:
		return media.ErrTaken
	case a.Outranks(&spec):
		return media.ErrStale
	}
	r.in.world.note("%s installs %v -> %v for %v epoch %d mute=%v music=%v", r.in, spec.Anchor, spec.Peer, spec.Remote, spec.Epoch, spec.Mute, spec.Music.On)
	if spec.Peer.IsValid() && !spec.Mute {
		r.bridgedAt[spec.Remote] = r.in.world.now
	}
	delete(r.promised, spec.Anchor)
	if spec.Awaited != a.Awaited {
		a.awaitedAt = r.in.world.now
	}
	r.follow(a, &spec)
	a.Spec, a.greeted = spec, a.greeted && a.Epoch == spec.Epoch && a.Owner == spec.Owner
	return nil
}

func (r *relay) Remove(at netip.AddrPort, call ident.CallID, epoch ident.Epoch) {
	if r.promised[at] == call {
		delete(r.promised, at)
	}
	if a := r.anchors[at]; a != nil && a.Call == call && a.Epoch <= epoch {
		r.in.world.note("%s removes %v", r.in, at)
		r.cutChunk(a)
		delete(r.anchors, at)
		a.removed = true
		r.Reserve([]netip.AddrPort{at}) // A freed port rests.
	}
}

func (r *relay) Ask(at netip.AddrPort) {
	if a := r.anchors[at]; a != nil {
		r.hear(a)
		r.report(a)
	}
}

// listen makes the reports that the ends' packets would cause.
func (r *relay) listen() {
	now := r.in.world.now
	for _, at := range slices.SortedFunc(maps.Keys(r.anchors), netip.AddrPort.Compare) {
		a := r.anchors[at]
		sending := r.hear(a)
		r.tape(a)
		if a.unreceivedAt = cmp.Or(a.unreceivedAt, now); !a.Awaited || !sending || !r.in.world.faults.hostCut.loses(audioOut, r.in.node, a.Remote) {
			a.unreceivedAt = 0
		}
		if !r.in.held[at.Addr()] { // A standby reports nothing.
			continue
		}
		// The relay's sweep notices a stop anywhere between the two bounds.
		stopped := a.flowing && now-a.heardAt >= media.StoppedAfter+time.Duration(at.Port()/2%5)*listenEvery
		if r.attend(a, sending) || now >= a.reportAt || sending && !a.greeted || stopped || r.silenced(a) > 0 && !a.silenced {
			a.greeted = a.greeted || sending
			r.report(a)
		}
	}
}

// hear reports whether an end's packets are reaching the anchor.
func (r *relay) hear(a *anchor) bool {
	w := r.in.world
	source, sending := w.street.senderTo(a.Anchor)
	if slices.Contains(w.faults.unhearing, r.in.node) {
		sending, r.deafAt = false, w.now
	}
	if sending = sending && !w.faults.hostCut.loses(audioIn, r.in.node, source) && w.routes[a.Anchor.Addr()] == r.in && slices.Contains([]netip.Addr{a.Remote.Addr(), a.SignalIP}, source.Addr()); sending {
		first := !a.heard || w.now-a.heardAt > 2*listenEvery
		if !a.heard {
			a.beganAt = w.now
		}
		a.heard, a.heardAt, a.Learnt.Source, a.packets = true, w.now, source, a.packets+1
		switch {
		case !r.canSave(a):
			a.servedFrom = w.now
		case first:
			r.countFirst(a, w.now)
		case w.now < a.countedAt:
		case w.now-a.servedFrom >= lateCommit || !w.slowSince(a.servedFrom) && w.now-a.servedFrom > listenEvery:
			a.servedAt = w.now
		}
	}
	return sending
}

// silenced takes every stop of a carrier's audio for one that may be a cut, since no end here suppresses silence.
func (r *relay) silenced(a *anchor) time.Duration {
	last := max(a.awaitedAt, a.heardAt)
	if !a.Awaited || r.in.world.now-last < media.SilencedAfter {
		return 0
	}
	for _, other := range r.anchors {
		if other.Remote.Addr() == a.Remote.Addr() && other.Anchor.Addr() == a.Anchor.Addr() {
			last = max(last, other.heardAt)
		}
	}
	if r.in.world.now-last < media.SilencedAfter {
		return 0
	}
	return r.in.world.now - last
}

// canSave reports whether the way from the anchor to the store is open.
func (r *relay) canSave(a *anchor) bool {
	w := r.in.world
	return r.in.serving() && r.in.held[a.Anchor.Addr()] && w.incarnations[a.Owner].serving() && w.store.hasMajority()
}

// countFirst counts the first packet after a time without any, unless its way closes before a write can have been made.
// The survivors then have the same as from an end that never sent it.
func (r *relay) countFirst(a *anchor, at time.Duration) {
	w := r.in.world
	// No write is made in an election, nor until its client tries again.
	if a.countedAt = max(at, w.store.stalled+storeRetry, w.store.ledgerStalled+storeRetry) + quickSave; w.now < a.countedAt {
		w.after(a.countedAt-w.now, func() { r.countFirst(a, at) })
	} else if r.canSave(a) {
		a.servedAt = max(a.servedAt, a.heardAt)
	}
}

func (r *relay) report(a *anchor) {
	in, now := r.in, r.in.world.now
	report := media.Report{Anchor: a.Anchor, Call: a.Call, Owner: a.Owner, Learnt: a.Learnt, At: in.loop.Now(), Heard: a.heard}
	if a.heard {
		report.Quiet, report.Began, report.Packets, a.packets = now-a.heardAt, now-a.beganAt, a.packets, 0
	}
	report.Trunk, report.Silenced = a.Trunk, r.silenced(a)
	a.silenced, report.Unreceived = report.Silenced > 0, a.unreceivedAt != 0 && now-a.unreceivedAt >= media.ReportEvery
	r.complete(a, &report)
	a.reportAt, a.flowing = now+media.ReportEvery, report.Flowing()
	in.loop.Post(func() { in.server.Report(report) })
}

func (in *incarnation) serving() bool {
	return in.loop.running() && in.open() && !in.node.cut()
}

// forwarding returns the anchor if its holder would pass a packet on now.
func (in *incarnation) forwarding(at netip.AddrPort) *anchor {
	if in == nil || !in.renewer.running() || !in.open() || !in.relays(at.Addr()) {
		return nil
	}
	return in.relay.anchors[at]
}

// destination returns where audio that source sends to an anchor comes out, if anywhere.
func (w *world) destination(source, at netip.AddrPort) netip.AddrPort {
	entry := w.routes[at.Addr()]
	near := entry.forwarding(at)
	if near == nil || w.faults.hostCut.loses(audioIn, entry.node, source) || near.Holds || near.Remote.Addr() != source.Addr() && (near.Remote.IsValid() || near.SignalIP != source.Addr()) {
		return netip.AddrPort{}
	}
	exit := w.incarnations[entry.relayer(near.Peer.Addr())]
	far := exit.forwarding(near.Peer)
	if far == nil || !entry.passesAudio(exit.node) || exit.relay.view.Fenced(entry.self.Incarnation) ||
		far.Peer != at && far.PeerOnward != at || far.Call != near.Call || far.Mute || far.Music.On || far.prompting(w.now) || near.Epoch < far.Epoch && !far.Planned && !far.Unclaimed {
		return netip.AddrPort{}
	}
	if far.Unsaved && exit.relay.view.Fenced(far.Owner) || w.faults.hostCut.loses(audioOut, exit.node, far.Remote) {
		return netip.AddrPort{}
	}
	return cmp.Or(far.Remote, far.Learnt.Source)
}
