package cluster

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// The keys of live calls. They are read when needed, never mirrored.
const (
	HeadPrefix  = "head/"
	OwnedPrefix = "owned/"
)

// Head says who owns a call. It changes only with the owner, and stays for 64 s after the call is gone,
// against a repeated INVITE.
type Head struct {
	Owner ident.Incarnation `cbor:"1,keyasint"`
	Epoch ident.Epoch       `cbor:"2,keyasint"`
	Gone  bool              `cbor:"3,keyasint,omitempty"`
}

// HeadKey returns the key of a call's Head.
func HeadKey(id ident.CallID) string { return HeadPrefix + string(id) }

// StateKey returns the key of a call's stored value.
func StateKey(id ident.CallID) string { return "call/" + string(id) }

// Owned is a call's ownership record: small, so that it is quick to list. Every write of the call rewrites it and is conditional on its revision.
type Owned struct {
	ID      ident.CallID      `cbor:"1,keyasint"`
	Owner   ident.Incarnation `cbor:"2,keyasint"`
	Epoch   ident.Epoch       `cbor:"3,keyasint"`
	Summary CallSummary       `cbor:"4,keyasint"`
	// Via is the service address whose holder takes the call if its owner is lost. It is part of the key,
	// so that each survivor lists only its own share.
	Via netip.Addr `cbor:"5,keyasint"`
	// Audio is an answered call's encoded list of media.Spec, so that its audio need not wait for the claim.
	Audio []byte `cbor:"6,keyasint,omitempty"`
	// LastAlive is set from a claim until the next save: when the last owner that ran the call was known to work.
	LastAlive time.Time `cbor:"7,keyasint"`
	// Offered says that the call is being handed over, so another server may claim it while its owner lives.
	Offered bool           `cbor:"8,keyasint,omitempty"`
	Rev     store.Revision `cbor:"-"`
}

// Key returns the record's key.
func (o Owned) Key() string { return OwnedVia(o.Owner, o.Via) + string(o.ID) }

// OwnedVia returns the prefix of an incarnation's calls that go to the holder of an address.
func OwnedVia(owner ident.Incarnation, via netip.Addr) string {
	return fmt.Sprintf("%s%x/", OwnedBy(owner), via.AsSlice())
}

// OwnedBy returns the prefix of one incarnation's calls.
func OwnedBy(owner ident.Incarnation) string {
	return fmt.Sprintf("%s%016x/", OwnedPrefix, uint64(owner))
}

// CallSummary is what planning a takeover and listing calls need.
type CallSummary struct {
	Tenant    string    `cbor:"1,keyasint"`
	From      string    `cbor:"2,keyasint"`
	To        string    `cbor:"3,keyasint"`
	SIPCallID string    `cbor:"4,keyasint"` // The caller's.
	StartedAt time.Time `cbor:"5,keyasint"`
	Answered  bool      `cbor:"6,keyasint,omitempty"`
	Ended     bool      `cbor:"7,keyasint,omitempty"` // Its record is written; its ends are being cleared.
	Ends      []End     `cbor:"8,keyasint"`
}

// End says where one end of a call meets the cluster.
type End struct {
	Signal netip.Addr     `cbor:"1,keyasint"`
	Anchor netip.AddrPort `cbor:"2,keyasint"`
}

// Addresses lists the service addresses that the call's ends use, each once.
func (s CallSummary) Addresses() []netip.Addr {
	var ips []netip.Addr
	for _, end := range s.Ends {
		for _, ip := range [...]netip.Addr{end.Signal, end.Anchor.Addr()} {
			if ip.IsValid() && !slices.Contains(ips, ip) {
				ips = append(ips, ip)
			}
		}
	}
	return ips
}
