package relay

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/priority"
	"stayline/internal/media/link"
	"stayline/internal/media/mixer"
	"stayline/internal/media/music"
)

// maxCatchUp is how many frames a mixer that was held up still makes. An end's jitter buffer has no use for older ones.
const maxCatchUp = 3

var missedFrames = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stayline_mixer_missed_frames_total", Help: "Frames of 20 ms that a mixing thread left out because it was late.",
})

// mixers are the threads that mix for the addresses that this server relays. Each sleeps while it has no seat.
type mixers []*mixThread

type mixThread struct {
	*mixer.Mixer
	awake atomic.Bool
	wake  chan struct{}

	mu          sync.Mutex
	handedUntil map[netip.Addr]time.Duration
}

func newMixers() mixers {
	all := make(mixers, min(maxThreads, max(1, priority.Cores/2)))
	for i := range all {
		all[i] = &mixThread{Mixer: mixer.New(), wake: make(chan struct{}, 1), handedUntil: map[netip.Addr]time.Duration{}}
	}
	return all
}

func (t *mixThread) hear(e *link.Entry) {
	if t.Hear(e.From, e.To.Addr(), e.Data); !t.awake.Load() {
		select {
		case t.wake <- struct{}{}:
		default:
		}
	}
}

func (m mixers) full() bool {
	return slices.ContainsFunc(m, func(t *mixThread) bool { return t.Load() >= mixer.Budget })
}

func (r *Relay) runMixers(ctx context.Context) {
	var group sync.WaitGroup
	for _, t := range r.mixers {
		group.Go(func() {
			defer t.Reset()
			worker := sync.OnceValue(func() *worker { return newWorker(r) })
			for {
				select {
				case <-ctx.Done():
					return
				case <-t.wake:
					t.mix(ctx, worker())
				}
			}
		})
	}
	group.Wait()
}

// mix makes frames until no seat is left. They are numbered from a random start, by which an anchor notices another mixer.
func (t *mixThread) mix(ctx context.Context, w *worker) {
	t.awake.Store(true)
	defer t.awake.Store(false)
	defer priority.AddProcessors(1)()
	defer w.escort.Leave()
	start, first := w.relay.now(), rand.Uint32()
	send := func(from netip.Addr, to netip.AddrPort, f *mixer.Frame) { t.send(w, from, to, f) }
	for next := time.Duration(0); ctx.Err() == nil && (next == 0 || t.Load() > 0); {
		w.escort.Follow()
		w.begin()
		due := (w.now - start) / music.FrameTime
		if due < next {
			priority.Wait(nil, start+next*music.FrameTime-w.now)
			continue
		}
		if missed := due - next - maxCatchUp; missed > 0 {
			missedFrames.Add(float64(missed))
			next += missed
		}
		w.relay.contain(func() { t.Tick(first+uint32(next), send) })
		w.finish(false)
		next++
	}
}

// send sends only for an address that this server relays now, or has just been handed. So a mix has one mixer as an address has one holder.
func (t *mixThread) send(w *worker, from netip.Addr, to netip.AddrPort, f *mixer.Frame) {
	if p := w.routes.place(from); p != nil && w.mayRelay(p) && (p.held || t.isHanded(from, w.now)) {
		w.seatEntry = link.Entry{Kind: link.Mixed, From: netip.AddrPortFrom(from, to.Port()), To: to, FromEpoch: p.epoch, Data: f.AppendTo(w.seatFrame[:0])}
		w.step(&w.seatEntry, &lot{})
	}
}

func (t *mixThread) isHanded(ip netip.Addr, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now < t.handedUntil[ip]
}

func (t *mixThread) hand(ip netip.Addr, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handedUntil[ip] = now + maxCatchUp*music.FrameTime
}

// toMixer is step for a Voice. A holder stops mixing as it releases an address, and passes the voices to the heir. That need
// not wait for the store, since it gets them only from servers which know that the last mixer has stopped.
func (w *worker) toMixer(e *link.Entry, p *place) (settled bool) {
	switch {
	case len(e.Data) < mixer.HeaderSize:
	case p.yields(w.now):
		heir := w.routes.heir(p)
		if heir.Incarnation == 0 || e.ToEpoch > p.released {
			return false
		}
		e.ToEpoch = p.released + 1
		w.toServer(heir, e)
	case !p.held && !p.confirmed && e.ToEpoch <= p.epoch:
		return w.passOn(e, p)
	case p.foreign, w.leftBehind(e):
		olderEpoch.Inc()
	default:
		t := w.relay.mixers[int(e.Data[0])%len(w.relay.mixers)] // It begins with its mix's id.
		if t.hear(e); !p.held {
			t.hand(e.To.Addr(), w.now)
		}
	}
	return true
}
