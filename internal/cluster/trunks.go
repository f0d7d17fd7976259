package cluster

import (
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

const trunkPrefix = Prefix + "trunk/"

// Trunk says from which service address a carrier is reached, and what that address's holder knows of it.
type Trunk struct {
	Name string     `cbor:"1,keyasint"`
	IP   netip.Addr `cbor:"2,keyasint"`
	// Owner is 0 between a move to another address and the claim by its holder.
	Owner ident.Incarnation `cbor:"3,keyasint,omitempty"`
	Epoch ident.Epoch       `cbor:"4,keyasint,omitempty"`
	// CallID stays for the life of the registration, so that the carrier refuses an older epoch's CSeq.
	CallID string `cbor:"5,keyasint,omitempty"`
	// Contact is stored before it is registered. Retired are earlier ones that the carrier may still hold.
	Contact string      `cbor:"6,keyasint,omitempty"`
	Retired []string    `cbor:"7,keyasint,omitempty"`
	Hosts   []TrunkHost `cbor:"8,keyasint,omitempty"` // In the order that DNS prefers.
	// Registered says that the carrier accepted the last REGISTER. Problem says what is wrong, for operators.
	Registered bool           `cbor:"9,keyasint,omitempty"`
	Problem    string         `cbor:"10,keyasint,omitempty"`
	Rev        store.Revision `cbor:"-"`
}

// Key returns the trunk's key.
func (t Trunk) Key() string { return trunkPrefix + t.Name }

// Registering reports whether a trunk that registers still waits for the result of its first REGISTER from this address.
func (t Trunk) Registering() bool { return !t.Registered && t.Problem == "" }

// Down reports whether all the carrier's hosts have stopped answering its owner.
func (t Trunk) Down() bool {
	return len(t.Hosts) > 0 && !slices.ContainsFunc(t.Hosts, func(h TrunkHost) bool { return h.Health != HostDown })
}

// TrunkHost is one of a carrier's addresses.
type TrunkHost struct {
	Remote netip.AddrPort `cbor:"1,keyasint"`
	Health Health         `cbor:"2,keyasint,omitempty"`
	// Registrar marks the host that took the registration.
	Registrar bool `cbor:"3,keyasint,omitempty"`
	// Answered says that it has answered a probe, of any owner's.
	Answered bool `cbor:"4,keyasint,omitempty"`
	// Unlisted says that it has left DNS, and is kept only for the registration that it has.
	Unlisted bool `cbor:"9,keyasint,omitempty"`
}

// Health is what probes say of a host, best first.
type Health uint8

// The values of Health.
const (
	HostUp     Health = iota // It answers, or has not been asked yet.
	HostSilent               // It has never answered. Some carriers ignore probes, so it is still tried.
	HostDown                 // It answered once, and has stopped.
)
