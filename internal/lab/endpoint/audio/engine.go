// Package audio sends and hears the endpoints' RTP, and measures silence.
//
// A stream is an IP address on one of a few shared sockets. Each lane is a goroutine that serves some of the sockets
// on a short tick; a stream speaks on every tenth tick. Delay needs no queue: whatever changes a stream's sending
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
	// PortsPerAddress is the most streams that one IP address can have.
	PortsPerAddress = 16

	phases         = 10
	tick           = PacketTime / phases
	streamsPerLane = 800
	batchSize      = 64
	maxPacketBytes = 512
)

// Config describes an engine.
type Config struct {
	Streams int     // Expected at once; it decides the number of lanes.
	Loss    float64 // Simulated, each way.
	Log     func(trace.Event)
}

// Engine runs all the streams of one share.
type Engine struct {
	config    Config
	threshold time.Duration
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
	for range PortsPerAddress {
		socket, err := udp.Open(udp.AnyAddress)
		if err != nil {
			e.Close()
			return nil, err
		}
		e.ports = append(e.ports, &port{socket: socket, streams: map[[4]byte]*Stream{}})
	}
	lanes := 1
	for lanes < PortsPerAddress && lanes*streamsPerLane < config.Streams {
		lanes *= 2
	}
	for i := range lanes {
		l := &lane{
			engine: e, ports: e.ports[i*PortsPerAddress/lanes : (i+1)*PortsPerAddress/lanes],
			in: udp.NewBatch(batchSize, maxPacketBytes), out: udp.NewBatch(batchSize, maxPacketBytes),
			packet: bytes.Repeat([]byte{pcmuSilence}, headerBytes+samples), scratch: make([]byte, maxPacketBytes),
		}
		e.lanes.Go(func() { l.run(ctx) })
	}
	return e, nil
}

// Close stops all streams.
func (e *Engine) Close() {
	e.stop()
	e.lanes.Wait()
	for _, p := range e.ports {
		p.socket.Close()
	}
}

// Report adds the engine's figures, and starts a new period for its lateness.
func (e *Engine) Report(progress *trace.Progress) {
	progress.Sent, progress.Received = e.sent.Load(), e.received.Load()
	progress.AudioLate = time.Duration(e.late.Swap(0))
	for _, p := range e.ports {
		progress.Drops += p.socket.Drops()
	}
}

// ErrNoPort says that an address has PortsPerAddress streams already.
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
		s.otherPort = e.ports[(index+1)%len(e.ports)].socket.Port()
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
	in, out         *udp.Batch
	packet, scratch []byte
	header          rtp.Header
	sent, received  uint64
}

func (l *lane) run(ctx context.Context) {
	due := time.Now().Add(rand.N(tick))
	for phase := 0; ctx.Err() == nil; phase = (phase + 1) % phases {
		time.Sleep(time.Until(due))
		if late := int64(time.Since(due)); late > l.engine.late.Load() {
			l.engine.late.Store(late)
		}
		for _, p := range l.ports {
			l.hear(p)
			l.speak(p, phase)
		}
		l.engine.sent.Add(l.sent)
		l.engine.received.Add(l.received)
		l.sent, l.received = 0, 0
		due = due.Add(tick)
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

func (l *lane) speak(p *port, phase int) {
	p.mu.Lock()
	now := trace.At(time.Now())
	for _, s := range p.phases[phase] {
		s.speak(l, now)
	}
	p.mu.Unlock()
	l.out.Flush(p.socket)
}

func (l *lane) loses() bool { return l.engine.config.Loss > 0 && rand.Float64() < l.engine.config.Loss }
