package relay

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/link"
)

const (
	// A good link is probed every calmProbes, and less often where each server has over 30 others to answer.
	calmProbes  = 100 * time.Millisecond
	calmPerPeer = 3 * time.Millisecond
	// A server without anchors has no audio to lose, and sends no more probes than in a cluster of twelve.
	idlePerPeer = calmProbes / 12
	// A probe or its echo holds the sender's incarnation, and then 1 if that server is starved.
	echoSize = 9
)

// prober measures the link to every other server. Probes take the same sockets and threads as audio.
type prober struct {
	mu    sync.Mutex
	peers map[ident.Incarnation]*probed
	// order has the peers of view, and meters has theirs.
	view   *cluster.View
	order  []link.Peer
	meters []*link.Meter
	next   time.Duration // Of the next round. Only the first thread uses it.
	// longest is the longest round trip, as of the last Vitals.
	longest atomic.Int64
	idle    atomic.Bool
	ways    atomic.Pointer[ways]
}

type probed struct {
	link.Meter
	starved bool
	// wayRound is the shortest round trip by way of members, while that is used; else 0.
	wayRound time.Duration
}

func (p *probed) roundTrip() time.Duration { return max(p.RoundTrip(), p.wayRound) }

// probe sends the probes that are due, and the requests for permits.
func (w *worker) probe() {
	p := &w.relay.prober
	if w.now < p.next {
		return
	}
	p.next = w.now + link.BriskProbes - tick
	w.requestPermits()
	w.askHeirs()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.follow(w.routes)
	perPeer := calmPerPeer
	if p.idle.Load() {
		perPeer = idlePerPeer
	}
	if w.relay.config.Gate.Open() {
		for i, number := range link.Round(p.meters, w.now, max(calmProbes, time.Duration(len(p.view.Servers))*perPeer)) {
			// It is as large as a full bundle, since a link may lose only those.
			w.servers.Send(p.order[i], new(w.newProbe(link.Probe, number, link.MaxPacket)))
		}
	} else {
		for _, meter := range p.meters {
			meter.Reset()
		}
	}
	w.timeWays(w.findWays())
}

// follow lists the peers anew for each view. They begin after this server, so that no peer is first for all.
func (p *prober) follow(r *routes) {
	if p.view == r.view {
		return
	}
	p.view, p.order, p.meters = r.view, p.order[:0], p.meters[:0]
	maps.DeleteFunc(p.peers, func(inc ident.Incarnation, _ *probed) bool { return !r.view.Live(inc) })
	for inc := range r.view.Servers {
		if to := r.peer(inc); to.Incarnation != 0 {
			p.order = append(p.order, to)
		}
	}
	slices.SortFunc(p.order, func(a, b link.Peer) int { return cmp.Compare(a.Incarnation-r.self, b.Incarnation-r.self) })
	for _, to := range p.order {
		if p.peers[to.Incarnation] == nil {
			p.peers[to.Incarnation] = new(probed)
		}
		p.meters = append(p.meters, &p.peers[to.Incarnation].Meter)
	}
}

func (w *worker) newProbe(kind link.Kind, number uint32, size int) link.Entry {
	data, nowhere := w.plain[:size], netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	clear(data)
	binary.BigEndian.PutUint64(data, uint64(w.routes.self))
	if w.relay.hunger.starved.Load() {
		data[echoSize-1] = 1
	}
	return link.Entry{Kind: kind, To: nowhere, From: nowhere, Call: number, Data: data}
}

// probed answers a probe, or notes an echo.
func (w *worker) probed(e *link.Entry) {
	if len(e.Data) < echoSize {
		return
	}
	from := w.routes.peer(ident.Incarnation(binary.BigEndian.Uint64(e.Data)))
	if e.Kind == link.Probe {
		switch echo := w.newProbe(link.Echo, e.Call, echoSize); {
		case from.Incarnation == 0:
		case e.Epoch == goesRound:
			echo.Epoch = goesRound
			w.toServer(from, &echo)
		default:
			w.servers.Send(from, &echo)
		}
		return
	}
	p := &w.relay.prober
	p.mu.Lock()
	defer p.mu.Unlock()
	if meter := p.peers[from.Incarnation]; meter != nil && e.Epoch == goesRound {
		took := time.Duration(uint32(w.now.Microseconds())-e.Call) * time.Microsecond
		meter.wayRound = min(took, cmp.Or(meter.wayRound, longestWayRound))
	} else if meter != nil {
		meter.Answered(e.Call, w.now)
		meter.starved = e.Data[echoSize-1] == 1
	}
}

// Vitals may be called from any goroutine.
func (r *Relay) Vitals() media.Vitals {
	vitals := media.Vitals{
		Links: map[ident.Incarnation]media.LinkQuality{}, MixersFull: r.mixers.full(), Anchors: int(r.relaying.Load()),
		Late: r.hunger.late.Load(), Starved: r.hunger.starved.Load(), Swamped: r.hunger.swamped.Load(),
	}
	r.prober.mu.Lock()
	defer r.prober.mu.Unlock()
	var longest time.Duration
	for inc, meter := range r.prober.peers {
		longest = max(longest, meter.roundTrip())
		loss, bad := meter.Judge(r.now())
		vitals.Links[inc] = media.LinkQuality{Loss: loss, RoundTrip: meter.roundTrip(), Bad: bad, Silent: meter.Silent(r.now()), PeerStarved: meter.starved}
	}
	r.prober.longest.Store(int64(longest))
	return vitals
}
