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
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

const (
	// PortsPerAddress is enough streams for an office. Few ports make large batches.
	PortsPerAddress = 16

	phases         = 5
	tick           = PacketTime / phases
	streamsPerLane = 600
	batchSize      = 64
	maxPacketBytes = 512
)

// Config describes an engine.
type Config struct {
	Streams int // Expected at once; it decides the number of lanes.
	// Ports is the most streams that one IP address can have, if it must be more than PortsPerAddress.
	Ports int
	// Interface, if set, is the link on which the cluster's addresses are. Audio is then sent as whole frames.
	Interface string
	Loss      float64 // Simulated, each way.
	Log       func(trace.Event)
}

// Engine runs all the streams of one share.
type Engine struct {
	config    Config
	threshold time.Duration
	sockets   []*udp.Socket
	links     []*udp.Ethernet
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
		link, err := e.openLink()
		if err != nil {
			e.Close()
			return nil, err
		}
		poller, err := udp.NewPoller(sockets)
		if err != nil {
			e.Close()
			return nil, err
		}
		l := &lane{
			engine: e, ports: ports, poller: poller, link: link,
			in: udp.NewBatch(batchSize, maxPacketBytes), out: udp.NewBatch(batchSize, maxPacketBytes),
			packet: bytes.Repeat([]byte{pcmuSilence}, headerBytes+samples), scratch: make([]byte, maxPacketBytes),
		}
		e.lanes.Go(func() { l.run(ctx) })
	}
	return e, nil
}

func (e *Engine) openLink() (*udp.Ethernet, error) {
	if e.config.Interface == "" {
		return nil, nil
	}
	link, err := udp.OpenEthernet(e.config.Interface, batchSize, maxPacketBytes)
	if err == nil {
		e.links = append(e.links, link)
	}
	return link, err
}

// Offline returns an engine without sockets, whose streams have addresses but send and hear nothing.
func Offline() *Engine {
	const firstPort = 6000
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
	for _, link := range e.links {
		link.Close()
	}
}

// Report adds the engine's figures, and starts a new period for its lateness.
func (e *Engine) Report(progress *trace.Progress) {
	progress.Sent, progress.Received = e.sent.Load(), e.received.Load()
	progress.AudioLate = time.Duration(e.late.Swap(0))
	for _, socket := range e.sockets {
		progress.Drops += socket.Drops()
	}
	for _, link := range e.links {
		progress.Drops += link.Drops()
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
