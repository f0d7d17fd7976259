package audio

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pion/rtp"

	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

// lane holds the buffers of one goroutine.
type lane struct {
	engine          *Engine
	ports           []*port
	poller          *udp.Poller
	link            *udp.Ethernet // Nil without Config.Interface.
	in, out         *udp.Batch
	packet, scratch []byte
	header          rtp.Header
	sent, received  uint64
}

func (l *lane) run(ctx context.Context) {
	defer l.poller.Close()
	due := time.Now().Add(rand.N(tick))
	for phase := 0; ctx.Err() == nil; {
		time.Sleep(time.Until(due))
		late := time.Since(due)
		if int64(late) > l.engine.late.Load() {
			l.engine.late.Store(int64(late))
		}
		// A late lane takes several ticks at once, since larger batches are what lets it catch up.
		ticks := min(phases, 1+int(late/tick))
		for _, i := range l.poller.Ready(0) {
			l.hear(l.ports[i])
		}
		if l.link != nil {
			l.link.Refresh()
		}
		for _, p := range l.ports {
			l.speak(p, phase, ticks)
		}
		if l.link != nil {
			l.link.Flush()
		}
		l.engine.sent.Add(l.sent)
		l.engine.received.Add(l.received)
		l.sent, l.received = 0, 0
		due, phase = due.Add(time.Duration(ticks)*tick), (phase+ticks)%phases
	}
}

func (l *lane) hear(p *port) {
	for more := true; more; {
		packets := l.in.Read(p.socket)
		p.mu.Lock()
		for i := range packets {
			if s := p.streams[packets[i].To.As4()]; s != nil && !l.loses() {
				s.receive(l, &packets[i])
			}
		}
		p.mu.Unlock()
		l.received += uint64(len(packets))
		more = len(packets) == batchSize
	}
}

func (l *lane) speak(p *port, phase, ticks int) {
	var now trace.Time
	p.mu.Lock()
	for i := range ticks {
		for _, s := range p.phases[(phase+i)%phases] {
			if now == 0 { // Most ports are idle where each stream has its own.
				now = trace.At(time.Now())
			}
			s.speak(l, now)
		}
	}
	p.mu.Unlock()
	l.out.Flush(p.socket)
}

func (l *lane) loses() bool { return l.engine.config.Loss > 0 && rand.Float64() < l.engine.config.Loss }
