package relay

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/ident"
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
	next  time.Duration // Of the next round. Only the first thread uses it.
	// longest is the longest round trip, as of the last Vitals.
	longest atomic.Int64
	idle    atomic.Bool
	ways    atomic.Pointer[ways]
}

type probed struct {
	link.Meter
	starved bool
}

// probe sends the probes that are due, and the requests for permits.
func (w *worker) probe() {
	p := &w.relay.prober
	if w.now < p.next {
		return
	}
	p.next = w.now + link.BriskProbes - tick
	w.requestPermits()
	p.mu.Lock()
	defer p.mu.Unlock()
	servers, open := w.routes.view.Servers, w.relay.config.Gate.Open()
	maps.DeleteFunc(p.peers, func(inc ident.Incarnation, _ *probed) bool { return !w.routes.view.Live(inc) })
	perPeer := calmPerPeer
	if p.idle.Load() {
		perPeer = idlePerPeer
	}
	for inc := range servers {
		to := w.routes.peer(inc)
		if to.Incarnation == 0 {
			continue
		}
		if p.peers[inc] == nil {
			p.peers[inc] = new(probed)
		}
		if meter := p.peers[inc]; !open {
			meter.Reset()
		} else if number, due := meter.Probe(w.now, max(calmProbes, time.Duration(len(servers))*perPeer)); due {
			// It is as large as a full bundle, since a link may lose only those.
			w.sendProbe(to, link.Probe, number, link.MaxPacket)
		}
	}
	w.findWays()
}

func (w *worker) sendProbe(to link.Peer, kind link.Kind, number uint32, size int) {
	data, nowhere := w.plain[:size], netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	clear(data)
	binary.BigEndian.PutUint64(data, uint64(w.routes.self))
	if w.relay.hunger.starved.Load() {
		data[echoSize-1] = 1
	}
	w.servers.Send(to, &link.Entry{Kind: kind, To: nowhere, From: nowhere, Call: number, Data: data})
}

// probed answers a probe, or notes an echo.
func (w *worker) probed(e *link.Entry) {
	if len(e.Data) < echoSize {
		return
	}
	from := w.routes.peer(ident.Incarnation(binary.BigEndian.Uint64(e.Data)))
	if e.Kind == link.Probe {
		if from.Incarnation != 0 {
			w.sendProbe(from, link.Echo, e.Call, echoSize)
		}
		return
	}
	p := &w.relay.prober
	p.mu.Lock()
	defer p.mu.Unlock()
	if meter := p.peers[from.Incarnation]; meter != nil {
		meter.Answered(e.Call, w.now)
		meter.starved = e.Data[echoSize-1] == 1
	}
}

// Vitals may be called from any goroutine.
func (r *Relay) Vitals() media.Vitals {
	vitals := media.Vitals{Links: map[ident.Incarnation]media.LinkQuality{}, Late: r.hunger.late.Load(), Starved: r.hunger.starved.Load(), MixersFull: r.mixers.full()}
	r.prober.mu.Lock()
	defer r.prober.mu.Unlock()
	var longest time.Duration
	for inc, meter := range r.prober.peers {
		longest = max(longest, meter.RoundTrip())
		loss, bad := meter.Judge(r.now())
		vitals.Links[inc] = media.LinkQuality{Loss: loss, RoundTrip: meter.RoundTrip(), Bad: bad, Silent: meter.Silent(r.now()), PeerStarved: meter.starved}
	}
	r.prober.longest.Store(int64(longest))
	return vitals
}
