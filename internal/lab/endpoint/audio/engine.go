// Package audio sends and hears the endpoints' RTP, and measures silence.
//
// A stream is an IP address on one of a few shared sockets. Each lane is a goroutine that serves some of the sockets
// on a short tick; a stream speaks on every fifth tick. Delay needs no queue: whatever changes a stream's sending
// takes effect one round trip later.
package audio

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

const (
	// PortsPerAddress is enough streams for an office. Few ports make large batches.
	PortsPerAddress = 16

	phases         = 5
	tick           = PacketTime / phases
	streamsPerLane = 400
	batchSize      = 64
	maxPacketBytes = 512
)

// Config describes an engine.
type Config struct {
	Streams int // Expected at once; it decides the number of lanes.
	// Ports is the most streams that one IP address can have, if it must be more than PortsPerAddress.
	Ports int
	Loss  float64 // Simulated, each way.
	Log   func(trace.Event)
}

// Engine runs all the streams of one share.
type Engine struct {
	config    Config
	threshold time.Duration
	sockets   []*udp.Socket
	ports     []*port
	opened    int // Only Open uses it.
	stop      context.CancelFunc
	lanes     sync.WaitGroup

	sent, received atomic.Uint64
	late           atomic.Int64
}

// port is a shared socket.
type port struct {
	socket *udp.Socket
	number uint16

	mu      sync.Mutex // Also guards these streams.
	streams map[[4]byte]*Stream
	phases  [phases][]*Stream
}

// Start opens the sockets and starts the lanes.
func Start(config Config) (*Engine, error) {
	ctx, stop := context.WithCancel(context.Background())
	e := &Engine{config: config, threshold: trace.GapThreshold, stop: stop}
	if config.Loss > 0 {
		e.threshold += PacketTime // Or each simulated loss would be an event.
	}
	for range max(PortsPerAddress, config.Ports) {
		socket, err := udp.Open(udp.AnyAddress)
		if err != nil {
			e.Close()
			return nil, err
		}
		e.sockets = append(e.sockets, socket)
		e.ports = append(e.ports, &port{socket: socket, number: socket.Port(), streams: map[[4]byte]*Stream{}})
	}
	lanes := 1
	for lanes < PortsPerAddress && lanes*streamsPerLane < config.Streams {
		lanes *= 2
	}
	for i := range lanes {
		var ports []*port
		var sockets []*udp.Socket
		for j := i; j < len(e.ports); j += lanes { // In turn, as streams take them.
			ports, sockets = append(ports, e.ports[j]), append(sockets, e.ports[j].socket)
		}
		poller, err := udp.NewPoller(sockets)
		if err != nil {
			e.Close()
			return nil, err
		}
		l := &lane{
			engine: e, ports: ports, poller: poller,
			in: udp.NewBatch(batchSize, maxPacketBytes), out: udp.NewBatch(batchSize, maxPacketBytes),
			packet: bytes.Repeat([]byte{pcmuSilence}, headerBytes+samples), scratch: make([]byte, maxPacketBytes),
		}
		e.lanes.Go(func() { l.run(ctx) })
	}
	return e, nil
}

// Offline returns an engine without sockets, whose streams have addresses but send and hear nothing.
func Offline() *Engine {
	const firstPort = 4000
	e := &Engine{config: Config{Log: func(trace.Event) {}}, threshold: trace.GapThreshold, stop: func() {}}
	for i := range uint16(PortsPerAddress) {
		e.ports = append(e.ports, &port{number: firstPort + 2*i, streams: map[[4]byte]*Stream{}})
	}
	return e
}

// Close stops all streams.
func (e *Engine) Close() {
	e.stop()
	e.lanes.Wait()
	for _, socket := range e.sockets {
		socket.Close()
	}
}

// Report adds the engine's figures, and starts a new period for its lateness.
func (e *Engine) Report(progress *trace.Progress) {
	progress.Sent, progress.Received = e.sent.Load(), e.received.Load()
	progress.AudioLate = time.Duration(e.late.Swap(0))
	for _, socket := range e.sockets {
		progress.Drops += socket.Drops()
	}
}

// ErrNoPort says that an address has a stream on every port.
var ErrNoPort = errors.New("no free audio port on this address")

// Open starts a silent stream on the next free port of host.Address. It is called from one goroutine.
func (e *Engine) Open(host *Host, owner Owner) (*Stream, error) {
	for range e.ports {
		host.next++
		index := host.next % len(e.ports)
		p := e.ports[index]
		p.mu.Lock()
		if p.streams[host.Address.As4()] != nil {
			p.mu.Unlock()
			continue
		}
		e.opened++
		s := newStream(e, p, host.Address, owner)
		s.phase = e.opened % phases
		s.otherPort = e.ports[(index+1)%len(e.ports)].number
		p.streams[host.Address.As4()] = s
		p.phases[s.phase] = append(p.phases[s.phase], s)
		p.mu.Unlock()
		return s, nil
	}
	return nil, ErrNoPort
}

// Host is an IP address. It takes its ports in turn, so that a freed one rests.
type Host struct {
	Address netip.Addr
	next    int
}

// NewHost returns a host whose first port differs from its neighbour's.
func NewHost(address netip.Addr) *Host { return &Host{Address: address, next: int(address.As4()[3])} }

// lane holds the buffers of one goroutine.
type lane struct {
	engine          *Engine
	ports           []*port
	poller          *udp.Poller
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
		for _, p := range l.ports {
			l.speak(p, phase, ticks)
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
