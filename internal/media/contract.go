// Package media relays audio between anchors. It knows nothing of SIP: a call's owner tells each anchor's
// holder what the anchor should do, and tells a new holder again.
package media

import (
	"errors"
	"net/netip"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/ident"
)

// Spec is everything that an anchor does. It is comparable, and enough to reopen the anchor elsewhere.
type Spec struct {
	Anchor netip.AddrPort    `cbor:"1,keyasint"` // RTP, on an even port; RTCP is on the next.
	Call   ident.CallID      `cbor:"2,keyasint"`
	Epoch  ident.Epoch       `cbor:"3,keyasint"`
	Owner  ident.Incarnation `cbor:"4,keyasint"`
	// Remote and RemoteRTCP are what the end's SDP asks for; unset until it is known.
	Remote     netip.AddrPort `cbor:"5,keyasint"`
	RemoteRTCP netip.AddrPort `cbor:"6,keyasint"`
	// SignalIP is where the end's signalling comes from. Only it and Remote's IP may be latched.
	SignalIP netip.Addr `cbor:"7,keyasint"`
	// Learnt is the last one reported, for a new holder. An anchor that knows better ignores it.
	Learnt Learnt `cbor:"8,keyasint"`
	// Peer is the anchor to which the end's audio goes; unset discards it. An anchor delivers only its Peer's audio.
	Peer netip.AddrPort `cbor:"9,keyasint"`
	// Mute sends no RTP to the end.
	Mute  bool  `cbor:"10,keyasint,omitempty"`
	Music Music `cbor:"11,keyasint"`
	SRTP  SRTP  `cbor:"12,keyasint"`
	// Planned says that the epoch came by handover, so the one before it may still be in flight.
	Planned bool `cbor:"13,keyasint,omitempty"`
}

// Music is played to the end in place of its peer's audio.
type Music struct {
	On          bool   `cbor:"1,keyasint,omitempty"`
	Name        string `cbor:"2,keyasint,omitempty"` // Empty for the built-in music.
	PayloadType uint8  `cbor:"3,keyasint,omitempty"` // 0 (PCMU) or 8 (PCMA).
}

// SRTP holds an end's SDES keys (RFC 4568): master key and salt, in base64. An empty Suite means plain RTP.
type SRTP struct {
	Suite     string `cbor:"1,keyasint,omitempty"`
	RemoteKey string `cbor:"2,keyasint,omitempty"`
	LocalKey  string `cbor:"3,keyasint,omitempty"`
}

// Learnt is what an anchor finds out from packets. The call stores it without looking inside.
type Learnt struct {
	Source netip.AddrPort `cbor:"1,keyasint"`
}

// Report tells a call's owner about an anchor: when Learnt changes, when the first packet arrives after
// an Install with a new epoch or holder, and every ReportEvery.
type Report struct {
	Anchor netip.AddrPort    `cbor:"1,keyasint"`
	Call   ident.CallID      `cbor:"2,keyasint"`
	Owner  ident.Incarnation `cbor:"3,keyasint"`
	Learnt Learnt            `cbor:"4,keyasint"`
	// Heard is false if this holder has had no RTP or RTCP from the end. Otherwise the last came Quiet ago.
	Heard bool          `cbor:"5,keyasint,omitempty"`
	Quiet time.Duration `cbor:"6,keyasint,omitempty"`
	// Packets and Lost count since the last report.
	Packets uint32        `cbor:"7,keyasint,omitempty"`
	Lost    uint32        `cbor:"8,keyasint,omitempty"`
	Jitter  time.Duration `cbor:"9,keyasint,omitempty"`
}

// ReportEvery is the time between an anchor's regular reports.
const ReportEvery = 5 * time.Second

// The refusals of a Relay.
var (
	ErrStale = errors.New("the anchor has a newer epoch")
	ErrTaken = errors.New("the anchor belongs to another call")
	ErrFull  = errors.New("no anchor is free")
)

// Relay is one incarnation's audio path. No method waits for the network.
type Relay interface {
	// SetView tells who holds each address and who is fenced.
	SetView(view *cluster.View)
	// Hold starts to serve an address.
	Hold(ip netip.Addr) error
	// Release stops sending from an address for good. What still arrives for it is passed to its next holder.
	Release(ip netip.Addr)
	// Reserve keeps Allocate from anchors that stored calls name, for a minute.
	Reserve(anchors []netip.AddrPort)
	// Allocate returns a free anchor, which is freed again if no Install follows in a minute.
	Allocate(ip netip.Addr) (netip.AddrPort, error)
	// Install opens, reopens or changes an anchor. One whose Owner has been fenced for a minute is removed.
	Install(spec Spec) error
	// Remove closes an anchor if it is the call's and has no newer epoch.
	Remove(anchor netip.AddrPort, call ident.CallID, epoch ident.Epoch)
}
