// Package ident holds the identifiers that must not be mixed up.
package ident

import "net/netip"

// NodeName names one process of the cluster. It stays the same across restarts.
type NodeName string

// Incarnation is one run of a server, with one lease. Numbers rise from 1 and are never reused.
type Incarnation uint64

// Epoch counts the owners of one call, trunk or service address, from 1.
type Epoch uint32

// MaxEpoch bounds the epochs of calls and trunks, which keeps a CSeq below 2^31 (RFC 3261 §8.1.1.5).
const MaxEpoch Epoch = 1<<15 - 1

// Sequence returns the nth CSeq or SDP version of the epoch. A later epoch is always ahead.
func (e Epoch) Sequence(n uint16) uint32 { return uint32(e)<<16 | uint32(n) }

// CallID names a call in the store and in its record: 24 hexadecimal digits derived from its first INVITE.
type CallID string

// Endpoint is where other nodes reach a node: an IP address and the first of PortCount ports.
type Endpoint struct{ netip.AddrPort }

// Service is one of the things that a node serves to the others, as an offset from its first port.
type Service uint16

// The services of a node, in port order.
const (
	StoreClient Service = iota // TCP, members
	StorePeer                  // TCP, members
	MemberProbe                // TCP, members: disk proofs and copies of call records
	Grantor                    // UDP, members
	PeerLink                   // TCP, servers: signalling and control
	MediaLink                  // UDP, servers: audio
	Admin                      // TCP, every node
	PortCount
)

// Marks is TCP, for servers: the state of other servers' connections. It shares its number with a UDP port.
const Marks = MediaLink

// For returns the address of one of the node's services.
func (e Endpoint) For(s Service) netip.AddrPort {
	return netip.AddrPortFrom(e.Addr(), e.Port()+uint16(s))
}
