// Package link carries the endpoints' SIP: over shared UDP sockets or a TCP or TLS connection each, with simulated
// delay, loss and NAT. Everything but Network's Start and Close runs on the share's loop.
package link

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/lab/endpoint/nat"
	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

const (
	// PortsPerAddress is the most UDP phones that can share an IP address.
	PortsPerAddress = 4

	maxMessageBytes = 16 << 10
	inputBacklog    = 1 << 16
)

// Network is one share's access to the cluster.
type Network struct {
	loop    *loop.Real
	loss    float64
	sockets []*udp.Socket // The shared ones first.
	ports   map[netip.AddrPort]*Port
	out     *udp.Batch
	turns   *turns

	ctx     context.Context
	stop    context.CancelFunc
	readers sync.WaitGroup
	drops   atomic.Uint64
}

// NewNetwork opens the shared sockets.
func NewNetwork(l *loop.Real, loss float64, ipv6 bool) (*Network, error) {
	n := &Network{loop: l, loss: loss, ports: map[netip.AddrPort]*Port{}, out: udp.NewBatch(1, maxMessageBytes), turns: newTurns()}
	n.ctx, n.stop = context.WithCancel(context.Background())
	for range 2 * PortsPerAddress { // The second half is for NATs that change a port.
		socket, err := udp.Open(netip.AddrPortFrom(udp.Everywhere(ipv6), 0))
		if err != nil {
			n.Close()
			return nil, err
		}
		n.sockets = append(n.sockets, socket)
	}
	return n, nil
}

// Start begins to receive. No port is added after it.
func (n *Network) Start() error {
	poller, err := udp.NewPoller(n.sockets)
	if err == nil {
		n.readers.Go(func() { n.read(poller) })
	}
	return err
}

// Close ends all sockets and connections. The loop has stopped by then.
func (n *Network) Close() {
	n.stop()
	n.readers.Wait()
	for _, socket := range n.sockets {
		socket.Close()
	}
}

// Drops counts the messages that the lab itself lost.
func (n *Network) Drops() uint64 {
	drops := n.drops.Load()
	for _, socket := range n.sockets {
		drops += socket.Drops()
	}
	return drops
}

func (n *Network) read(poller *udp.Poller) {
	in := udp.NewBatch(32, maxMessageBytes)
	poller.Serve(n.ctx, func(i int) {
		socket := n.sockets[i]
		for _, packet := range in.Read(socket) {
			if port := n.ports[netip.AddrPortFrom(packet.To, socket.Port())]; port != nil {
				packet.Data = bytes.Clone(packet.Data)
				n.offer(func() { port.arrive(packet) })
			}
		}
	})
}

func (n *Network) offer(f func()) {
	if !n.loop.Offer(f, inputBacklog) {
		n.drops.Add(1)
	}
}

// Conditions are those of the way between an endpoint and the cluster.
type Conditions struct {
	RTT        time.Duration
	NATTimeout time.Duration // 0 for no NAT.
	Lossless   bool
}

// Port is a UDP address.
type Port struct {
	// Receive gets each datagram that passes the NAT.
	Receive func(data []byte, from netip.AddrPort)

	network *Network
	socket  *udp.Socket
	address netip.Addr
	loss    float64
	filter  nat.Filter
	delay   Delay
}

// Shared returns the port with the given index, below twice PortsPerAddress, on an address.
func (n *Network) Shared(address netip.Addr, index int, conditions Conditions) *Port {
	return n.addPort(n.sockets[index], address, conditions)
}

// SharedPort returns the number of a shared port. Indexes wrap round.
func (n *Network) SharedPort(index int) uint16 { return n.sockets[index%PortsPerAddress].Port() }

// Bind returns a port with a socket of its own. Port 0 takes a free one.
func (n *Network) Bind(address netip.AddrPort, conditions Conditions) (*Port, error) {
	open := udp.Open
	if address.Port() == 0 {
		open = func(netip.AddrPort) (*udp.Socket, error) { return udp.OpenSpare(address.Addr()) }
	}
	socket, err := open(address)
	if err != nil {
		return nil, err
	}
	n.sockets = append(n.sockets, socket)
	return n.addPort(socket, address.Addr(), conditions), nil
}

func (n *Network) addPort(socket *udp.Socket, address netip.Addr, conditions Conditions) *Port {
	p := &Port{
		network: n, socket: socket, address: address,
		filter: nat.Filter{Timeout: conditions.NATTimeout}, delay: Delay{Loop: n.loop, By: conditions.RTT},
	}
	if !conditions.Lossless {
		p.loss = n.loss
	}
	n.ports[p.Local()] = p
	return p
}

// Local is the address that the cluster sees.
func (p *Port) Local() netip.AddrPort { return netip.AddrPortFrom(p.address, p.socket.Port()) }

// Send sends a datagram.
func (p *Port) Send(data []byte, to netip.AddrPort) {
	p.filter.Sent(to, trace.At(time.Now()))
	if rand.Float64() >= p.loss {
		p.delay.Do(0, func() { p.network.out.Add(p.socket, data, p.address, to) })
	}
}

func (p *Port) arrive(packet udp.Packet) {
	if rand.Float64() >= p.loss && p.filter.Admits(packet.From, packet.At) {
		p.Receive(packet.Data, packet.From)
	}
}

// Delay runs functions later and in order, which timers alone do not promise.
type Delay struct {
	Loop loop.Loop
	By   time.Duration

	queue []func()
	last  time.Time
}

// Do runs f after the delay and extra, and after everything given before it.
func (d *Delay) Do(extra time.Duration, f func()) {
	if d.By+extra == 0 && len(d.queue) == 0 {
		f()
		return
	}
	now := d.Loop.Now()
	if due := now.Add(d.By + extra); due.After(d.last) {
		d.last = due
	}
	d.queue = append(d.queue, f)
	d.Loop.After(d.last.Sub(now), func() {
		next := d.queue[0]
		d.queue[0], d.queue = nil, d.queue[1:]
		next()
	})
}
