// Package audio sends and hears the endpoints' RTP, and measures silence.
//
// A stream is an IP address on one of a few shared ports. Each lane is a goroutine that serves some of the ports
// on a short tick; a stream speaks on every fifth tick. Where audio arrives in a packet ring, one more lane does all
// the hearing. Delay needs no queue: whatever changes a stream's sending
// takes effect one round trip later.
package audio

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/lab/endpoint/nat"
	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

const (
	// PortsPerAddress is enough streams for an office. Few ports make large batches.
	PortsPerAddress = 16
	// FirstRingPort begins the ports of an engine with a packet ring, which uses the even ones.
	FirstRingPort = 16384
	// LastRingPort ends them.
	LastRingPort = FirstRingPort + 2*PortsPerAddress - 1

	phases         = 5
	tick           = PacketTime / phases
	streamsPerLane = 1050
	batchSize      = 64
	maxPacketBytes = 1216 // A flight of DTLS.
	// A server's frames leave once frameBatch wait. There is room for more, so that no port is locked meanwhile.
	frameBatch, frameRoom = 32, 256
	// A ring outlasts the half second of lateness that makes any run void.
	ringPacketsPerStream, leastRingPackets = 32, 1 << 14
)

// Config describes an engine.
type Config struct {
	Streams int // Expected at once; it decides the number of lanes.
	// Ports is the most streams that one IP address can have, if it must be more than PortsPerAddress.
	Ports int
	// Interface, if set, is the link on which the cluster's addresses are. Audio is then sent as whole frames.
	Interface string
	// Network, if set with Interface, holds the addresses of all streams and of no other engine's. Audio then arrives
	// in a packet ring.
	Network netip.Prefix
	// IPv6 says that some streams use it. The sockets then receive, and no ring does.
	IPv6 bool
	// Browsers makes room in the ring for DTLS.
	Browsers bool
	// RingSocket, if set, is one made for Ring, which the engine takes over.
	RingSocket *os.File
	Loss       float64 // Simulated, each way.
	Log        func(trace.Event)
}

// Ring describes the packet ring of an engine with an Interface and a Network.
func (c Config) Ring() udp.RingConfig {
	return udp.RingConfig{
		Interface: c.Interface, Network: c.Network, FirstPort: FirstRingPort, LastPort: LastRingPort,
		Packets: max(leastRingPackets, ringPacketsPerStream*c.Streams), LargeCells: c.Browsers,
	}
}

// Engine runs all the streams of one share.
type Engine struct {
	config    Config
	threshold time.Duration
	sockets   []*udp.Socket
	links     []*udp.Ethernet
	ring      *udp.Ring // Nil if the sockets receive.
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
	streams map[[16]byte]*Stream
	phases  [phases][]*Stream
	freed   map[[16]byte]time.Time // When each address last left it. It is nil offline, where no real time may count.
}

// Start opens the sockets and starts the lanes.
func Start(config Config) (*Engine, error) {
	ctx, stop := context.WithCancel(context.Background())
	e := &Engine{config: config, threshold: trace.GapThreshold, stop: stop}
	if config.Loss > 0 {
		e.threshold += PacketTime // Or each simulated loss would be an event.
	}
	if err := e.start(ctx); err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

func (e *Engine) start(ctx context.Context) error {
	if err := e.openPorts(); err != nil {
		return err
	}
	lanes := 1
	for lanes < PortsPerAddress && lanes*streamsPerLane < e.config.Streams {
		lanes *= 2
	}
	for i := range lanes {
		var ports []*port
		for j := i; j < len(e.ports); j += lanes { // In turn, as streams take them.
			ports = append(ports, e.ports[j])
		}
		l := newLane(e, ports)
		if err := l.open(); err != nil {
			return err
		}
		e.lanes.Go(func() { l.run(ctx) })
	}
	if e.ring != nil {
		e.lanes.Go(func() { newLane(e, e.ports).hearRing(ctx) })
	}
	return nil
}

func (e *Engine) openPorts() (err error) {
	c := &e.config
	count, open := max(PortsPerAddress, c.Ports), func(int) (*udp.Socket, error) { return udp.OpenSpare(udp.Everywhere(c.IPv6)) }
	if c.Interface != "" && c.Network.IsValid() && !c.IPv6 {
		count, open = PortsPerAddress, func(i int) (*udp.Socket, error) { return udp.OpenDeaf(uint16(FirstRingPort + 2*i)) }
		if c.RingSocket == nil {
			sockets, err := udp.RingSockets(c.Ring())
			if err != nil {
				return err
			}
			c.RingSocket = sockets[0]
		}
		if e.ring, err = udp.MapRing(c.RingSocket, c.Ring()); err != nil {
			return err
		}
	}
	for i := range count {
		socket, err := open(i)
		if err != nil {
			return err
		}
		e.sockets = append(e.sockets, socket)
		e.ports = append(e.ports, &port{socket: socket, number: socket.Port(), streams: map[[16]byte]*Stream{}, freed: map[[16]byte]time.Time{}})
	}
	return nil
}

// Offline returns an engine without sockets, whose streams have addresses but send and hear nothing.
func Offline() *Engine {
	const firstPort = 6000
	e := &Engine{config: Config{Log: func(trace.Event) {}}, threshold: trace.GapThreshold, stop: func() {}}
	for i := range uint16(PortsPerAddress) {
		e.ports = append(e.ports, &port{number: firstPort + 2*i, streams: map[[16]byte]*Stream{}})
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
	if e.ring != nil {
		e.ring.Close()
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
	if e.ring != nil {
		progress.Drops += e.ring.Drops()
	}
}

// ErrNoPort says that an address has a stream on every port.
var ErrNoPort = errors.New("no free audio port on this address")

// Open starts a silent stream on the next free port of host.Address. It is called from one goroutine.
func (e *Engine) Open(host *Host, owner Owner) (*Stream, error) {
	p := e.lockFreePort(host)
	if p == nil {
		return nil, ErrNoPort
	}
	defer p.mu.Unlock()
	e.opened++
	s := newStream(e, host.Address, owner)
	s.phase, s.otherPort = e.opened%phases, e.ports[(host.next+1)%len(e.ports)].number
	s.joinPort(p)
	return s, nil
}

// Rebind moves a stream to another port, as a NAT does that has lost its mapping. It reports false, and does nothing,
// unless the stream is about to go on sending, since no server could find it. It is called from Open's goroutine.
func (e *Engine) Rebind(s *Stream, host *Host) bool {
	p := e.lockFreePort(host)
	if p == nil {
		return false
	}
	defer p.mu.Unlock()
	old := s.port
	old.mu.Lock()
	defer old.mu.Unlock()
	if !s.talksOn(trace.At(time.Now().Add(time.Second))) {
		return false
	}
	s.leavePort()
	s.filter = nat.Filter{Timeout: s.owner.NATTimeout}
	s.joinPort(p)
	return true
}

// portRest outlasts a BYE's repeats, until the last of which the cluster may still send a call's audio to its port.
const portRest = 32 * time.Second

// lockFreePort returns the host's next port that has no stream and has rested, else the one that has rested longest, or nil.
func (e *Engine) lockFreePort(host *Host) *port {
	address, best := host.Address.As16(), -1
	var since time.Time
	for i := range e.ports {
		at := (host.next + 1 + i) % len(e.ports)
		p := e.ports[at]
		p.mu.Lock()
		free, freed := p.streams[address] == nil, p.freed[address]
		p.mu.Unlock()
		if free && (best < 0 || freed.Before(since)) {
			if best, since = at, freed; time.Since(freed) >= portRest {
				break
			}
		}
	}
	if best < 0 {
		return nil
	}
	host.next = best
	e.ports[best].mu.Lock() // Only this goroutine gives a port a stream.
	return e.ports[best]
}

// Host is an IP address. It takes its ports in turn.
type Host struct {
	Address netip.Addr
	next    int
}

// NewHost returns a host whose first port differs from its neighbour's.
func NewHost(address netip.Addr) *Host { return &Host{Address: address, next: int(address.As16()[15])} }
