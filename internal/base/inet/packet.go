package inet

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Header is the part of an IP header that a sender chooses.
type Header struct {
	From, To netip.Addr
	// Protocol is TCP, UDP, ICMP or ICMPv6.
	Protocol, HopLimit byte
}

// Packet returns a whole IP packet. It fills in the checksum of the payload.
func (h Header) Packet(payload []byte) []byte {
	be, addresses := binary.BigEndian, slices.Concat(h.From.AsSlice(), h.To.AsSlice())
	sum, sumAt := checksum(uint32(h.Protocol)+uint32(len(payload)), slices.Concat(addresses, payload)), 2
	switch h.Protocol {
	case unix.IPPROTO_TCP:
		sumAt = 16
	case unix.IPPROTO_UDP:
		sum, sumAt = cmp.Or(sum, 0xffff), 6
	case unix.IPPROTO_ICMP: // It alone has no pseudo-header.
		sum = checksum(0, payload)
	}
	be.PutUint16(payload[sumAt:], sum)
	if h.To.Is6() {
		return slices.Concat(be.AppendUint16([]byte{0x60, 0, 0, 0}, uint16(len(payload))), []byte{h.Protocol, h.HopLimit}, addresses, payload)
	}
	header := slices.Concat(be.AppendUint16([]byte{0x45, 0}, uint16(20+len(payload))), []byte{4: h.HopLimit, h.Protocol, 0, 0}, addresses)
	be.PutUint16(header[10:], checksum(0, header))
	return append(header, payload...)
}

// LeastMTU is what every path carries over IPv6.
const LeastMTU = 1280

// Fragments cuts an IPv6 packet to fit LeastMTU (RFC 8200 §4.5).
func Fragments(packet []byte) (fragments [][]byte) {
	const headerSize, room = 40, LeastMTU - 48
	be, id, offset := binary.BigEndian, rand.Uint32(), 0
	for piece := range slices.Chunk(packet[headerSize:], room) {
		place := uint16(offset)
		if offset += len(piece); headerSize+offset < len(packet) {
			place |= 1 // More follow.
		}
		header := be.AppendUint32(be.AppendUint16(append(packet[:headerSize:headerSize], packet[6], 0), place), id)
		be.PutUint16(header[4:], uint16(8+len(piece)))
		header[6] = unix.IPPROTO_FRAGMENT
		fragments = append(fragments, append(header, piece...))
	}
	return fragments
}

// checksum is the Internet's (RFC 1071), of a sum so far and more bytes.
func checksum(sum uint32, data []byte) uint16 {
	for i, b := range data {
		sum += uint32(b) << (8 - i%2*8)
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
