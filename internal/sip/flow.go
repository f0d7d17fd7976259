// Package sip holds what every user of SIP shares: flows, and parsing into sipgo's message types.
package sip

import "net/netip"

// Transport is the protocol under SIP.
type Transport uint8

// The transports.
const (
	UDP Transport = iota
	TCP
	TLS
)

// String returns the transport as Via writes it.
func (t Transport) String() string { return [...]string{"UDP", "TCP", "TLS"}[t] }

// Flow is the path between a service address and an end (RFC 5626 §3.1), as seen on the wire.
type Flow struct {
	Transport Transport      `cbor:"1,keyasint,omitempty"`
	Local     netip.AddrPort `cbor:"2,keyasint"`
	Remote    netip.AddrPort `cbor:"3,keyasint"`
}

// Packet is one message to send.
type Packet struct {
	Flow Flow   `cbor:"1,keyasint"`
	Data []byte `cbor:"2,keyasint"`
	// Dial is the host name to connect to and verify when the flow has no connection. It is empty for
	// phones, which are reached only over connections that they opened.
	Dial string `cbor:"3,keyasint,omitempty"`
}
