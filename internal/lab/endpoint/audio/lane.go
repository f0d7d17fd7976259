package audio

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/pion/rtp"

	"stayline/internal/base/priority"
	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

// lane holds the buffers of one goroutine.
type lane struct {
	engine          *Engine
	ports           []*port
	poller          *udp.Poller   // Nil with a ring.
	link            *udp.Ethernet // Nil without Config.Interface.
	in, out         *udp.Batch
	packet, scratch []byte
	header          rtp.Header
	sent, received  uint64
	listeners       []*Stream
	warmth          byte // Keeps the compiler from dropping the reads of warm.
}

func newLane(e *Engine, ports []*port) *lane {
	return &lane{
		engine: e, ports: ports, in: udp.NewBatch(batchSize, maxPacketBytes), out: udp.NewBatch(batchSize, maxPacketBytes),
		packet: bytes.Repeat([]byte{pcmuSilence}, headerBytes+samples), scratch: make([]byte, maxPacketBytes),
	}
}

// open prepares the lane for run.
func (l *lane) open() (err error) {
	e := l.engine
	if e.config.Interface != "" {
		if l.link, err = udp.OpenEthernet(e.config.Interface, frameRoom, sealedBytes); err != nil {
			return err
		}
		e.links = append(e.links, l.link)
	}
	if e.ring == nil {
		var sockets []*udp.Socket
		for _, p := range l.ports {
			sockets = append(sockets, p.socket)
		}
		l.poller, err = udp.NewPoller(sockets)
	}
	return err
}

// keepTime calls round on every tick, with the number that are due, and round returns how many it has made up for.
// Lateness counts to the end of a round, when the last packet has left. A lane goes ahead of the nodes and of its own process,
// since real phones do not slow down with a busy server, and a run in which they do is void.
func (l *lane) keepTime(ctx context.Context, round func(due int) int) {
	defer priority.AddProcessors(1)()
	priority.Raise()
	for due := time.Now().Add(rand.N(tick)); ctx.Err() == nil; {
		for rest := time.Until(due); rest > 0; rest = time.Until(due) {
			priority.Wait(nil, rest)
		}
		ticks := round(1 + int(time.Since(due)/tick))
		if late := int64(time.Since(due)); late > l.engine.late.Load() {
			l.engine.late.Store(late)
		}
		l.engine.sent.Add(l.sent)
		l.engine.received.Add(l.received)
		l.sent, l.received = 0, 0
		due = due.Add(time.Duration(ticks) * tick)
	}
}

// run speaks for the lane's ports, and hears for them unless a ring does.
func (l *lane) run(ctx context.Context) {
	if l.poller != nil {
		defer l.poller.Close()
	}
	phase := 0
	l.keepTime(ctx, func(due int) int {
		ticks := min(due, phases) // Larger batches are what lets a late lane catch up.
		if l.poller != nil {
			l.hearSockets()
		}
		if l.link != nil {
			l.link.Refresh()
			defer l.link.Flush(1)
		}
		for _, p := range l.ports {
			l.speak(p, phase, ticks)
		}
		phase = (phase + ticks) % phases
		return ticks
	})
}

func (l *lane) hearSockets() {
	for _, i := range l.poller.Ready() {
		for more := true; more; {
			packets := l.in.Read(l.ports[i].socket)
			l.hear(l.ports[i], packets)
			more = len(packets) == batchSize
		}
	}
}

// hearRing sorts the ring's packets by port, which keeps each stream's in order.
func (l *lane) hearRing(ctx context.Context) {
	var waiting [PortsPerAddress][]udp.Packet
	arrived := func(packet udp.Packet, port uint16) {
		if offset := port - FirstRingPort; offset%2 == 0 {
			waiting[offset/2] = append(waiting[offset/2], packet)
		}
	}
	l.keepTime(ctx, func(due int) int {
		for more := true; more; {
			more = l.engine.ring.Read(PortsPerAddress*batchSize, arrived)
			for i, packets := range waiting {
				l.hear(l.ports[i], packets)
				waiting[i] = packets[:0]
			}
		}
		return due
	})
}

func (l *lane) hear(p *port, packets []udp.Packet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.listeners = l.listeners[:0]
	for i := range packets {
		l.listeners = append(l.listeners, p.streams[packets[i].To.As16()])
	}
	l.warm(l.listeners)
	for i, s := range l.listeners {
		if s != nil && !l.loses() {
			s.receive(l, &packets[i])
		}
	}
	l.received += uint64(len(packets))
}

func (l *lane) speak(p *port, phase, ticks int) {
	spoke := false
	p.mu.Lock()
	for i := range ticks {
		streams := p.phases[(phase+i)%phases]
		if len(streams) == 0 { // Most ports are idle where each stream has its own.
			continue
		}
		spoke = true
		l.warm(streams)
		now := trace.At(time.Now())
		for _, s := range streams {
			s.speak(l, now)
		}
	}
	p.mu.Unlock()
	l.out.Flush(p.socket)
	if spoke && l.link != nil {
		l.link.Flush(frameBatch)
	}
}

// warm reads a byte of each cache line of the streams. None is in the cache 20 ms after its last packet, and here the
// processor waits for many at once.
func (l *lane) warm(streams []*Stream) {
	const lineBytes = 64
	var sum byte
	for _, s := range streams {
		if s != nil {
			memory := (*[unsafe.Sizeof(*s)]byte)(unsafe.Pointer(s))
			for i := 0; i < len(memory); i += lineBytes {
				sum += memory[i]
			}
		}
	}
	l.warmth = sum
}

func (l *lane) loses() bool { return l.engine.config.Loss > 0 && rand.Float64() < l.engine.config.Loss }
