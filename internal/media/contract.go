// Package media relays audio between anchors. It knows nothing of SIP: a call's owner tells each anchor's
// holder what the anchor should do, and tells a new holder again.
package media

import (
	"errors"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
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
	// Direct says that Remote is on a service address. If an anchor there names this one in turn, each is the other's end.
	Direct bool `cbor:"140,keyasint,omitempty" level:"1"`
	// SignalIP is where the end's signalling comes from, and Aliases are further addresses of a host that its SDP names.
	// These and Remote's IP are latched before any other.
	SignalIP netip.Addr             `cbor:"7,keyasint"`
	Aliases  [MaxAliases]netip.Addr `cbor:"141,keyasint,omitzero" level:"1"`
	// Learnt is the last one reported, for a new holder. An anchor that knows better ignores it.
	Learnt Learnt `cbor:"8,keyasint"`
	// Peer is the anchor to which the end's audio goes; unset discards it. An anchor delivers only its Peer's audio.
	Peer netip.AddrPort `cbor:"9,keyasint"`
	// PeerOnward is an anchor that has been offered to the peer's end in place of Peer, or that it has just left. Its audio is delivered too.
	PeerOnward netip.AddrPort `cbor:"22,keyasint,omitzero"`
	// Mute sends no RTP to the end.
	Mute  bool  `cbor:"10,keyasint,omitempty"`
	Music Music `cbor:"11,keyasint"`
	SRTP  SRTP  `cbor:"12,keyasint"`
	// Planned says that the epoch came by handover, so the one before it may still be in flight.
	Planned bool `cbor:"13,keyasint,omitempty"`
	// ClockRate is that of the end's RTP timestamps, for jitter; 0 means 8000.
	ClockRate uint32 `cbor:"14,keyasint,omitempty"`
	// Unclaimed is set by a survivor that has yet to claim the call. It never replaces a claimed Spec of its epoch.
	Unclaimed bool `cbor:"16,keyasint,omitempty"`
	// Unsaved says that no stored call names the anchor yet. No heir would mute it, so it sends nothing once Owner is fenced.
	Unsaved bool `cbor:"21,keyasint,omitempty"`
	// Carrier says that the end is on a trunk, and so shares its addresses with no stranger.
	Carrier bool `cbor:"17,keyasint,omitempty"`
	// Resumes counts the times that one of the end's Breaks has ended. After each it may start a new stream.
	Resumes uint32 `cbor:"18,keyasint,omitempty"`
	// Holds passes on none of the end's RTP. The peer's music shuts it out as well, but that order may come later.
	Holds bool `cbor:"20,keyasint,omitempty"`
	// Sending goes with SRTP. Every grant in it has been saved.
	Sending Sending `cbor:"19,keyasint,omitzero"`

	WebRTC WebRTC `cbor:"142,keyasint,omitzero" level:"2"`

	// Codecs is set wherever one of the next three is. With it, an end that has no peer and no music is sent silence.
	Codecs Codecs `cbor:"150,keyasint,omitzero" level:"2"`
	Prompt Prompt `cbor:"151,keyasint,omitzero" level:"2"`
	Keys   Keys   `cbor:"152,keyasint,omitzero" level:"2"`
	Tap    Tap    `cbor:"153,keyasint,omitzero" level:"2"`
	// Mix needs Codecs too.
	Mix Mix `cbor:"154,keyasint,omitzero" level:"2"`

	Track Track `cbor:"80,keyasint,omitzero" level:"2"`

	// Fax says that the end sends and takes T.38 over UDPTL, in place of RTP.
	Fax bool `cbor:"160,keyasint,omitempty" level:"2"`

	Translated Translated `cbor:"210,keyasint,omitempty" level:"3"`

	// Trunk is a carrier's, and Awaited says that it is in the call and should be sending.
	Trunk   string `cbor:"230,keyasint,omitempty" level:"4"`
	Awaited bool   `cbor:"231,keyasint,omitempty" level:"4"`

	// Absent says that the end does not answer its signalling. It may have given the call up, and its port to another, so
	// it is sent nothing once it has not been heard for AbsentAfter.
	Absent bool `cbor:"240,keyasint,omitempty" level:"5"`
}

// AbsentAfter is twice the usual time between an end's RTCP reports.
const AbsentAfter = 10 * time.Second

// Translated says how readily a stream is taken for an end's although its signalling does not have that IP address, as behind
// a NAT with several.
type Translated uint8

// The values are stored.
const (
	Untranslated Translated = iota // Never.
	FromSamePort                   // At once from the port in its SDP. From another, once the end has had time to speak.
	FromAnyPort                    // At once.
)

// MaxAliases bounds a Spec's Aliases.
const MaxAliases = 3

// Breaks is a set of reasons for which audio does not pass both ways between an end and a peer.
type Breaks uint8

// The reasons. The values are stored.
const (
	Muted Breaks = 1 << iota
	Waiting
	Alone
	// NotSending is what the end's own description says, of which a Spec has nothing.
	NotSending
)

// Breaks returns those that the Spec shows.
func (s *Spec) Breaks() (b Breaks) {
	if s.Mute {
		b |= Muted
	}
	if s.Music.On {
		b |= Waiting
	}
	if !s.Peer.IsValid() {
		b |= Alone
	}
	return b
}

// EndIn reports whether any of the breaks is missing from the later ones.
func (b Breaks) EndIn(later Breaks) bool { return b&^later != 0 }

// OnlyRelays reports whether the anchor does nothing but pass audio on.
func (s *Spec) OnlyRelays() bool {
	return !s.Music.On && !s.WebRTC.On() && s.Codecs == (Codecs{}) && s.Track == (Track{})
}

// Outranks reports whether the Spec must stay when another of the same call comes after it.
func (s *Spec) Outranks(later *Spec) bool {
	return s.Epoch > later.Epoch || s.Epoch == later.Epoch && later.Unclaimed && !s.Unclaimed
}

// Bridges reports whether the anchor joins an end to a peer.
func (s *Spec) Bridges() bool { return (s.Remote.IsValid() || s.WebRTC.On()) && s.Peer.IsValid() }

// Music is played to the end in place of its peer's audio.
type Music struct {
	On          bool   `cbor:"1,keyasint,omitempty"`
	Name        string `cbor:"2,keyasint,omitempty"` // Empty for the built-in music.
	PayloadType uint8  `cbor:"3,keyasint,omitempty"` // 0 (PCMU), 8 (PCMA), that of Dynamic, or Silence.
	// Dynamic is set for an end that has G.711 only under a dynamic payload type.
	Dynamic Codec `cbor:"210,keyasint,omitempty" level:"3"`
	// Tone is played in place of the music. Without On, it is played only while the peer sends nothing.
	Tone Tone `cbor:"140,keyasint,omitempty" level:"1"`
}

// Tone is a kind of ringing tone.
type Tone uint8

// The tones. The values are stored.
const (
	NoTone Tone = iota
	NorthAmerican
	British
	European
)

// Silence is the Music.PayloadType of an end that has neither PCMU nor PCMA.
const Silence = 127

// SRTP holds an end's keys as SDES writes them (RFC 4568): master key and salt, in base64. An empty Suite means plain RTP.
type SRTP struct {
	Suite     string `cbor:"1,keyasint,omitempty"`
	RemoteKey string `cbor:"2,keyasint,omitempty"`
	LocalKey  string `cbor:"3,keyasint,omitempty"`
}

// Learnt is what an anchor finds out from packets. The call stores it without looking inside.
type Learnt struct {
	// Source and SSRC are those of the end's RTP, found while its SDP asked for Remote.
	Source netip.AddrPort `cbor:"1,keyasint"`
	SSRC   uint32         `cbor:"2,keyasint,omitempty"`
	Remote netip.AddrPort `cbor:"3,keyasint"`
	// Received holds the rollover counter of the end's SRTP. Stored calls may still have a field 5.
	Received Position `cbor:"4,keyasint,omitzero"`
	Claim    Claim    `cbor:"6,keyasint,omitzero"`
	// Pauses says that the end is a carrier that suppresses silence, so that no heir takes its next pause for a cut.
	Pauses bool `cbor:"230,keyasint,omitempty" level:"4"`
}

// Claim says how firmly a phone's source holds the latch. The zero Claim is that of one that has settled.
type Claim struct {
	// Resumes is that of the Spec for which the rest holds.
	Resumes uint32 `cbor:"1,keyasint,omitempty"`
	// Loose says that it has yet to go on for a second, and Doubted that it began long before the call connected.
	Loose   bool `cbor:"2,keyasint,omitempty"`
	Doubted bool `cbor:"3,keyasint,omitempty"`
	// Former is an SSRC, and Displaced a source, that may win the latch back.
	Former    uint32         `cbor:"4,keyasint,omitempty"`
	Displaced netip.AddrPort `cbor:"5,keyasint,omitzero"`
}

// Position is a recent packet of an SRTP stream. Its Index is the rollover counter and the sequence
// number (RFC 3711 §3.3.1), near enough to the present one to tell which rollover a new packet is in.
type Position struct {
	SSRC  uint32 `cbor:"1,keyasint,omitempty"`
	Index uint64 `cbor:"2,keyasint,omitempty"`
	// Key is a digest of the key under which it was received; 0 where that is not known.
	Key    uint32 `cbor:"3,keyasint,omitempty"`
	Stamps Stamps `cbor:"4,keyasint,omitzero"`
	// RTCP is the stream's highest SRTCP index.
	RTCP uint32 `cbor:"5,keyasint,omitempty"`
}

// Stamps is what the RTP timestamps of an SRTP stream have shown, by which one that uses its indexes anew is told from a replay.
type Stamps struct {
	Known  bool   `cbor:"1,keyasint,omitempty"`
	Newest uint32 `cbor:"2,keyasint,omitempty"`
	// Erratic says that they have jumped, and so prove nothing.
	Erratic bool `cbor:"3,keyasint,omitempty"`
	// The indexes below Spent were used before the last restart, with timestamps up to Floor.
	Spent uint64 `cbor:"4,keyasint,omitempty"`
	Floor uint32 `cbor:"5,keyasint,omitempty"`
}

// Report tells a call's owner about an anchor: when Learnt changes, when its SRTP sender has news, when the first packet arrives after
// an Install with a new epoch, owner or holder, when it is asked, and every ReportEvery. After one that is
// Flowing, the next comes as soon as the audio has stopped.
type Report struct {
	Anchor netip.AddrPort    `cbor:"1,keyasint"`
	Call   ident.CallID      `cbor:"2,keyasint"`
	Owner  ident.Incarnation `cbor:"3,keyasint"`
	Learnt Learnt            `cbor:"4,keyasint"`
	Sent   Sent              `cbor:"20,keyasint,omitzero"`
	// At is when the report was made.
	At time.Time `cbor:"10,keyasint,omitzero"`
	// Heard is false if this holder has had no RTP or RTCP from the end. Otherwise the last came Quiet before At.
	Heard bool          `cbor:"5,keyasint,omitempty"`
	Quiet time.Duration `cbor:"6,keyasint,omitempty"`
	// Began is how long before At the first came.
	Began time.Duration `cbor:"11,keyasint,omitempty"`
	// Listened is how long before At the time began in which the holder would have had any packet, and which outlasted
	// the last. The relay leaves it to its server.
	Listened time.Duration `cbor:"100,keyasint,omitempty" level:"1"`
	// Packets and Lost count since the last report.
	Packets uint32        `cbor:"7,keyasint,omitempty"`
	Lost    uint32        `cbor:"8,keyasint,omitempty"`
	Jitter  time.Duration `cbor:"9,keyasint,omitempty"`
	// PayloadType is that of the last of those packets.
	PayloadType uint8     `cbor:"21,keyasint,omitempty"`
	Reception   Reception `cbor:"140,keyasint,omitzero" level:"1"`
	// SinceKey is how long before At a key was last down, if the anchor collects keys and has had one.
	SinceKey time.Duration `cbor:"210,keyasint,omitempty" level:"3"`
	// Unfound is for how long there has been audio for the end, and no address at which to send it.
	Unfound time.Duration `cbor:"230,keyasint,omitempty" level:"4"`
	// Silenced is for how long nothing has come to the address from the host of an Awaited end, if that looks like a cut.
	Silenced time.Duration `cbor:"231,keyasint,omitempty" level:"4"`
	// Unreceived says that an Awaited end's RTCP shows none of the audio that it has lately been sent.
	Unreceived bool `cbor:"232,keyasint,omitempty" level:"4"`
	// Parting says that the address has left, so that only what the report says of the end's packets still holds.
	Parting bool `cbor:"239,keyasint,omitempty" level:"4"`
	// Trunk is the Spec's, for the anchor's own server.
	Trunk string `cbor:"-"`

	// The rest are reported at once, and then every RepeatEvery until a Spec shows that the call has acted on them.

	// Played is the Number of the Spec's Prompt once that has ended, else 0.
	Played uint32 `cbor:"150,keyasint,omitempty" level:"2"`
	// Unplayed says that a file in that Prompt could not be had.
	Unplayed bool `cbor:"153,keyasint,omitempty" level:"3"`
	// Keyed is for Keys.Take. It is nil if the Spec's Keys have all that there is.
	Keyed *Keyed `cbor:"151,keyasint,omitempty" level:"2"`
	// Taped is in every report while the Spec has a Tap. It is news once it is Done or has Lost some audio.
	Taped *Taped `cbor:"152,keyasint,omitempty" level:"2"`
	// Handshake is for a Spec with WebRTC.
	Handshake *Handshake `cbor:"141,keyasint,omitempty" level:"2"`
}

// Pressing reports whether it has something that the call must act on, and so is repeated.
func (r *Report) Pressing() bool {
	return r.Played != 0 || r.Handshake != nil || r.Keyed != nil || r.Taped != nil && (r.Taped.Done || r.Taped.Lost > 0)
}

// Flowing reports whether the end's audio was still coming.
func (r *Report) Flowing() bool { return r.Heard && r.Quiet < StoppedAfter }

const (
	// ReportEvery is the time between an anchor's regular reports.
	ReportEvery = 5 * time.Second
	// StoppedAfter is a silence that a few lost or late packets do not explain.
	StoppedAfter = 200 * time.Millisecond
	// StopNoticed is the longest time from an end's last packet to the report that it has stopped.
	StopNoticed = 700 * time.Millisecond
	// SilencedAfter is the shortest silence of a carrier's host that looks like a cut.
	SilencedAfter = 2 * time.Second
	// RepeatEvery is the time between the reports of something that a call has yet to act on.
	RepeatEvery = StopNoticed - StoppedAfter
)

// The refusals of a Relay.
var (
	ErrStale = errors.New("the anchor has a newer epoch")
	ErrTaken = errors.New("the anchor belongs to another call")
	ErrFull  = errors.New("no anchor is free")
	// ErrNotHeld refuses an anchor on an address before Hold or after Release.
	ErrNotHeld = errors.New("the address is not held here")
)

// Relay is one incarnation's audio path. No method waits for the network.
type Relay interface {
	// SetView tells who holds each address and who is fenced.
	SetView(view *cluster.View)
	// Hold starts to serve an address.
	Hold(ip netip.Addr) error
	// Release ends the holding of an address, and passes what arrives for it to the heir, if there is one.
	// For a second at most, its anchors relay on what the heir cannot relay yet.
	Release(ip netip.Addr, heir ident.Incarnation)
	// Reserve keeps Allocate from anchors that stored calls name, for a minute.
	Reserve(anchors []netip.AddrPort)
	// Allocate returns a free anchor, which is freed again if no Install follows in a minute.
	Allocate(ip netip.Addr, call ident.CallID) (netip.AddrPort, error)
	// Install opens, reopens or changes an anchor. One whose Owner has been fenced for a minute is removed.
	Install(spec Spec) error
	// Amend is Install for an address that has been released, while its anchors relay on. The heir needs the order too.
	Amend(spec Spec)
	// Bridging reports whether any anchor on a held address joins an end to a peer.
	Bridging() bool
	// Ask has an open anchor make a Report at once.
	Ask(anchor netip.AddrPort)
	// Remove frees an anchor, installed or only allocated, if it is the call's and has no newer epoch.
	Remove(anchor netip.AddrPort, call ident.CallID, epoch ident.Epoch)
}
