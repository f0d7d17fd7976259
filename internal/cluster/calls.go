package cluster

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/store"
)

// Head says who owns a call, or last did.
type Head struct {
	Owner ident.Incarnation `cbor:"1,keyasint"`
	Epoch ident.Epoch       `cbor:"2,keyasint"`
	Gone  bool              `cbor:"3,keyasint,omitempty"`
}

// Owned is a call's ownership record: small, so that it is quick to list. Every write of the call rewrites it and is conditional on its serial.
type Owned struct {
	ID      ident.CallID      `cbor:"1,keyasint"`
	Owner   ident.Incarnation `cbor:"2,keyasint"`
	Epoch   ident.Epoch       `cbor:"3,keyasint"`
	Summary CallSummary       `cbor:"4,keyasint"`
	// Via is the service address whose holder takes the call if its owner is lost. Calls are indexed by it,
	// so that each survivor lists only its own share.
	Via netip.Addr `cbor:"5,keyasint"`
	// Audio is the encoded list of media.Spec of a call that is answered or has early media, so that its audio need not wait for the claim.
	Audio []byte `cbor:"6,keyasint,omitempty"`
	// LastAlive is set from a claim until the next save: when the last owner that ran the call was known to work.
	LastAlive time.Time `cbor:"7,keyasint"`
	// Offered says that the call is being handed over, so another server may claim it while its owner lives.
	Offered bool `cbor:"8,keyasint,omitempty"`
	// Serial is that of its last save or claim, and Seen the revision of the view that its owner had then.
	Serial ident.Serial   `cbor:"9,keyasint,omitempty"`
	Seen   store.Revision `cbor:"10,keyasint,omitempty"`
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
	// Others has the call as it looks to each other tenant that has a leg in it. They have no Ends.
	Others []CallSummary `cbor:"9,keyasint,omitempty"`
	// SavedAt is when its owner began the save. A stored call may have none.
	SavedAt time.Time `cbor:"10,keyasint,omitzero"`
	// Parties are the tenant's other parties in the call, such as the phone that has answered for a number.
	Parties []string `cbor:"220,keyasint,omitempty" level:"1"`
	// InRoom is set while it is in a conference room.
	InRoom *InRoom `cbor:"150,keyasint,omitempty" level:"2"`
	// SavedUnder is the epoch of the last owner that ran the call and saved it. Trials counts the heirs since then that noted that they would run it.
	SavedUnder ident.Epoch `cbor:"230,keyasint,omitempty" level:"1"`
	Trials     uint8       `cbor:"231,keyasint,omitempty" level:"1"`
	// AnsweredAt and Direction bill a call of which nothing else can be read.
	AnsweredAt time.Time `cbor:"11,keyasint,omitzero" level:"3"`
	Direction  string    `cbor:"12,keyasint,omitempty" level:"3"`
	// Written has the addresses, other than those of Ends, from which its owner has sent messages.
	Written []netip.Addr `cbor:"13,keyasint,omitempty" level:"5"`
}

// Signals reports whether an end of the call has its signalling at the address.
func (s CallSummary) Signals(ip netip.Addr) bool {
	return slices.ContainsFunc(s.Ends, func(end End) bool { return end.Signal == ip })
}

// WritesUnlisted reports whether a call's new owner may write to any connection until its first save. An end whose fixed address
// is gone has no audio until then, and only the call's value has its second flow. That owner's own heir asks every holder.
func (v *View) WritesUnlisted(s CallSummary) bool {
	return v.Level >= level.Five && slices.ContainsFunc(s.Ends, func(end End) bool {
		address, known := v.Addresses[end.Signal]
		return address.Fixed || !known
	})
}

// For returns the call as one tenant sees it, or false if that has no part in it.
func (s CallSummary) For(tenant string) (CallSummary, bool) {
	if i := slices.IndexFunc(s.Others, func(other CallSummary) bool { return other.Tenant == tenant }); i >= 0 {
		return s.Others[i], true
	}
	return s, s.Tenant == tenant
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
