// Package sip holds what every user of SIP shares: flows, and parsing into sipgo's message types.
package sip

import (
	"bytes"
	"net/netip"
	"strconv"
	"strings"

	"stayline/internal/base/ident"
)

// Transport is the protocol under SIP.
type Transport uint8

// The transports.
const (
	UDP Transport = iota
	TCP
	TLS
	// WSS is secure WebSocket (RFC 7118). Only phones open it, and only from level 2 on.
	WSS
)

// String returns the transport as Via writes it.
func (t Transport) String() string { return [...]string{"UDP", "TCP", "TLS", "WSS"}[t] }

// Reliable reports whether messages go on a connection, and so are never repeated.
func (t Transport) Reliable() bool { return t != UDP }

// Secure reports whether messages go under TLS.
func (t Transport) Secure() bool { return t == TLS || t == WSS }

// Host is a URI's host, with its port if it has one. Without one, the transport chooses its SRV records (RFC 3263 §4.2).
type Host struct {
	Name      string
	Transport Transport
}

// HostAt takes 0 for the port of a URI that has none.
func HostAt(name string, port int, transport Transport) Host {
	if port != 0 {
		name += ":" + strconv.Itoa(port)
	}
	return Host{name, transport}
}

// Flow is the path between a service address and an end (RFC 5626 §3.1), as seen on the wire.
type Flow struct {
	Transport Transport      `cbor:"1,keyasint,omitempty"`
	Local     netip.AddrPort `cbor:"2,keyasint"`
	Remote    netip.AddrPort `cbor:"3,keyasint"`
	// Connection tells a connection that an end opened from any later one between the same ports, which a NAT
	// may give to another phone. It is random, and 0 for UDP and for connections that we open.
	Connection uint64 `cbor:"4,keyasint,omitempty"`
}

// Ports returns the flow without its connection.
func (f Flow) Ports() Flow {
	f.Connection = 0
	return f
}

// Packet is one message to send.
type Packet struct {
	Flow Flow   `cbor:"1,keyasint"`
	Data []byte `cbor:"2,keyasint"`
	// Dial is the host name to connect to and verify when the flow has no connection. It is empty for
	// phones, which are reached only over connections that they opened.
	Dial string `cbor:"3,keyasint,omitempty"`
	// Call is for the sender's own use: it comes back with a packet that found no connection.
	Call ident.CallID `cbor:"4,keyasint,omitempty"`
	// Spare says that the sender has another flow to the end, and so wants a stalled connection given up soon.
	Spare bool `cbor:"5,keyasint,omitempty"`
	// Tagged is the call that the dialog's tag names, as will the end's messages, if the leg has since joined another.
	Tagged ident.CallID `cbor:"6,keyasint,omitempty"`
	// Untaken is set on a packet that comes back because no connection took it, as opposed to one whose connection broke.
	Untaken bool `cbor:"-"`
}

// ReplyShare divides a queue's room for the answers to messages that no call has, since anybody can draw those.
const ReplyShare = 4

// Room returns the length at which the packet is dropped from a queue that holds so many.
func (p Packet) Room(most int) int {
	if p.Call == "" && (p.Tagged != "" || bytes.HasPrefix(p.Data, []byte("SIP/2.0 "))) {
		return most / ReplyShare
	}
	return most
}

// ParseTransport reads, in either case, the name of a transport that we can dial. Anything but TCP and TLS is UDP, the default.
func ParseTransport(name string) Transport {
	switch strings.ToUpper(name) {
	case "TCP":
		return TCP
	case "TLS":
		return TLS
	}
	return UDP
}

// Sequence is where a TCP connection stands, seen from the service address. With it a server that never
// had the connection can make the phone notice that it is gone. The zero value means unknown.
type Sequence struct {
	Send    uint32 `cbor:"1,keyasint,omitempty"`
	Receive uint32 `cbor:"2,keyasint,omitempty"`
}

// DefaultPort returns the port that applies when a URI names none (RFC 3261 §19.1.2).
func (t Transport) DefaultPort() uint16 {
	if t == TLS {
		return 5061
	}
	return 5060
}

// Literal reads a host that is an IP address, with or without a port, and so needs no lookup.
func (t Transport) Literal(host string) (netip.AddrPort, bool) {
	if remote, err := netip.ParseAddrPort(host); err == nil {
		return netip.AddrPortFrom(remote.Addr().Unmap().WithZone(""), remote.Port()), true
	}
	ip := AddressOf(host)
	return netip.AddrPortFrom(ip, t.DefaultPort()), ip.IsValid()
}
