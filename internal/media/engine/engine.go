// Package engine is the narrow interface between the relay and the ways to move UDP packets.
// An engine decides nothing: it hands over what arrived, and sends what it is given.
package engine

import "net/netip"

const (
	// BatchSize is the most packets that one Receive returns.
	BatchSize = 64
	// MaxPayload is the most that one IPv4 packet carries over UDP within an MTU of 1500.
	MaxPayload = 1500 - 20 - 8
)

// Packet is a UDP datagram between one of our ports and another machine's.
type Packet struct {
	Local, Remote netip.AddrPort
	Data          []byte
	// Arrived is when the kernel got it, in Unix nanoseconds; 0 if the engine cannot tell cheaply.
	Arrived int64
	// Surplus says that too many newer ones wait at its port for it to be relayed.
	Surplus bool
}

// Engine serves the audio ports of service addresses. Its methods may be called from any goroutine.
type Engine interface {
	// Hold prepares an address, which need not be on an interface yet. Forget undoes it.
	Hold(ip netip.Addr) error
	Forget(ip netip.Addr)
	// Open serves an even port, if it is not served already, and the odd one above it. Shut undoes it.
	Open(anchor netip.AddrPort) error
	Shut(anchor netip.AddrPort)
	// Lanes share out what arrives. One stream's packets keep to one lane.
	Lanes() []Lane
	// NewSender returns a sender for one goroutine. It asks allowed just before each system call,
	// and drops what it may not send.
	NewSender(allowed func() bool) Sender
	// Close must follow the last use of every lane and sender.
	Close()
}

// Lane is a queue of arrivals, read by one goroutine at a time.
type Lane interface {
	// Receive never blocks. The packets are the caller's to read and change until the next call.
	// Drained says that nothing else had arrived when the call began.
	Receive() (packets []Packet, drained bool)
	// FD polls readable when packets wait.
	FD() int
}

// Sender never blocks: what the kernel has no room for is dropped.
type Sender interface {
	// Send does not keep the packet's Data, but may hold a copy until Flush.
	Send(Packet)
	Flush()
}

// AsLanes converts a slice for Engine.Lanes.
func AsLanes[T Lane](own []T) []Lane {
	lanes := make([]Lane, len(own))
	for i, l := range own {
		lanes[i] = l
	}
	return lanes
}
