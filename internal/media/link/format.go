// Package link carries audio between servers. The packets that a few milliseconds bring for a server travel in
// bundles, each encrypted and authenticated with AES-GCM under a key of the sending incarnation:
//
//	byte 0         1        9          17      21        29               -16
//	     version | sender | receiver | stream | counter | entries, zeros | tag
//	                                 |<---- nonce ---->|
//
// An entry is:
//
//	byte 0              1    7      13     17           21           25         29       31
//	     detour, kind | to | from | call | call epoch | from epoch | to epoch | length | packet
//
// A wide entry is for IPv6, and so needs level 2. It has the top bit of its first byte set, and 18 bytes each for to and from.
// A Brief has only the first byte, to, one byte of length, and its data.
package link

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"net/netip"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/media/engine"
)

const (
	version         = 2
	nonceAt         = 17
	counterAt       = 21
	headerSize      = 29
	tagSize         = 16
	entryHeaderSize = 31
	briefHeaderSize = 8
	wideFlag        = 0x80
	wideExtra       = 12 // For each address.

	// MaxPacket is the largest packet that fits a bundle, unless its entry is wide.
	MaxPacket = engine.MaxPayload - headerSize - entryHeaderSize - tagSize
)

// Kind says how far an entry's packet has come.
type Kind uint8

// The kinds.
const (
	// Audio is plain RTP or RTCP that the anchor From accepted, for the end of the anchor To.
	Audio Kind = iota + 1
	// Arrival is a datagram as it came from the address From to the port To, not yet looked at.
	Arrival
	// Probe asks for an Echo with the same number in Call. They measure the link, and have no anchors.
	Probe
	Echo
	// Request asks an address's heir whether its last holder may go on relaying for the anchor To, whose Spec has the digest
	// Call. Permit says yes. Both need level 2.
	Request
	Permit
	// Note tells how far the SRTP of the anchor To's end has been accepted. Query asks for such notes. Both need level 2.
	Note
	Query
	// Voice is a mixer.Frame from the anchor From for the mixer at To's address, and Mixed is one that goes the other way. Both need level 2.
	Voice
	Mixed
	// Brief is a Note in less than half the bytes. It needs level 4.
	Brief
)

// IsSound reports whether entries of the kind are on their way between ends, and not for a relay itself.
func (k Kind) IsSound() bool { return k < Probe || k == Voice || k == Mixed }

// Detour says whether an entry may go back to the last holder of its address. It is the high half of a byte.
type Detour uint8

// The detours.
const (
	// Unknown leaves it to the view of the server that has the entry.
	Unknown Detour = iota
	// Allowed says that ToEpoch began with a planned move.
	Allowed
	// Spent says that the entry has been to the last holder.
	Spent
)

// Entry is one packet on its way through the cluster.
type Entry struct {
	Kind     Kind
	Detour   Detour
	To, From netip.AddrPort
	// For Audio: a digest of the call's id, and the epochs of the call and of From's address.
	Call             uint32
	Epoch, FromEpoch ident.Epoch
	// ToEpoch is that of To's address, as the last server to pass the entry on knew it; 0 if none has.
	ToEpoch ident.Epoch
	Data    []byte
}

func (e *Entry) wide() bool { return e.To.Addr().Is6() || e.From.Addr().Is6() }

func (e *Entry) first() byte { return byte(e.Detour)<<4 | byte(e.Kind) }

func (e *Entry) size() int {
	switch wide := e.wide(); {
	case e.Kind == Brief && wide:
		return briefHeaderSize + wideExtra + len(e.Data)
	case e.Kind == Brief:
		return briefHeaderSize + len(e.Data)
	case wide:
		return entryHeaderSize + 2*wideExtra + len(e.Data)
	}
	return entryHeaderSize + len(e.Data)
}

func (e *Entry) appendTo(b []byte) []byte {
	if e.Kind == Brief {
		return e.appendBrief(b)
	}
	if first := e.first(); e.wide() {
		b = appendWide(appendWide(append(b, first|wideFlag), e.To), e.From)
	} else {
		b = appendAddrPort(appendAddrPort(append(b, first), e.To), e.From)
	}
	b = binary.BigEndian.AppendUint32(b, e.Call)
	b = binary.BigEndian.AppendUint32(b, uint32(e.Epoch))
	b = binary.BigEndian.AppendUint32(b, uint32(e.FromEpoch))
	b = binary.BigEndian.AppendUint32(b, uint32(e.ToEpoch))
	b = binary.BigEndian.AppendUint16(b, uint16(len(e.Data)))
	return append(b, e.Data...)
}

func (e *Entry) appendBrief(b []byte) []byte {
	if e.wide() {
		b = appendWide(append(b, e.first()|wideFlag), e.To)
	} else {
		b = appendAddrPort(append(b, e.first()), e.To)
	}
	return append(append(b, byte(len(e.Data))), e.Data...)
}

// readBrief returns a size of 0 if b is cut short.
func readBrief(b []byte) (e Entry, size int) {
	begin := briefHeaderSize + int(b[0]/wideFlag)*wideExtra
	if len(b) < begin || len(b) < begin+int(b[begin-1]) {
		return e, 0
	}
	size = begin + int(b[begin-1])
	if e = (Entry{Kind: Brief, Detour: Detour(b[0] &^ wideFlag >> 4), To: readAddrPort(b[1:]), Data: b[begin:size:size]}); begin > briefHeaderSize {
		e.To = readWide(b[1:])
	}
	return e, size
}

// appendEntries decodes a bundle's entries, which share its memory.
func appendEntries(entries []Entry, b []byte) []Entry {
	for len(b) > 0 && b[0] != 0 {
		if Kind(b[0]&0x0f) == Brief {
			e, size := readBrief(b)
			if size == 0 {
				break
			}
			entries, b = append(entries, e), b[size:]
			continue
		}
		extra := int(b[0]/wideFlag) * 2 * wideExtra
		if len(b) < extra+entryHeaderSize {
			break
		}
		rest := b[extra:] // Here the fields after the addresses are in their usual places.
		end := entryHeaderSize + int(binary.BigEndian.Uint16(rest[29:]))
		if end > len(rest) {
			break
		}
		entries = append(entries, Entry{
			Kind: Kind(b[0] & 0x0f), Detour: Detour(b[0] &^ wideFlag >> 4), To: readAddrPort(b[1:]), From: readAddrPort(b[7:]),
			Call:      binary.BigEndian.Uint32(rest[13:]),
			Epoch:     ident.Epoch(binary.BigEndian.Uint32(rest[17:])),
			FromEpoch: ident.Epoch(binary.BigEndian.Uint32(rest[21:])),
			ToEpoch:   ident.Epoch(binary.BigEndian.Uint32(rest[25:])),
			Data:      rest[entryHeaderSize:end:end],
		})
		if e := &entries[len(entries)-1]; extra > 0 {
			e.To, e.From = readWide(b[1:]), readWide(b[7+wideExtra:])
		}
		b = rest[end:]
	}
	return entries
}

func appendAddrPort(b []byte, at netip.AddrPort) []byte {
	ip := at.Addr().As4()
	return binary.BigEndian.AppendUint16(append(b, ip[:]...), at.Port())
}

func readAddrPort(b []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b)), binary.BigEndian.Uint16(b[4:]))
}

func appendWide(b []byte, at netip.AddrPort) []byte {
	ip := at.Addr().As16()
	return binary.BigEndian.AppendUint16(append(b, ip[:]...), at.Port())
}

func readWide(b []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(b)).Unmap(), binary.BigEndian.Uint16(b[16:]))
}

func cipherOf(secret keys.Secret, sender ident.Incarnation) cipher.AEAD {
	return secret.Cipher(fmt.Sprintf("media link from %d", sender))
}
