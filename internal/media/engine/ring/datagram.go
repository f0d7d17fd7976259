package ring

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// An IPv4 header without options (RFC 791), and UDP's (RFC 768):
//
//	byte 0               1     2        4    6          8     9          10         12       16
//	     version, size | TOS | length | id | fragment | TTL | protocol | checksum | source | destination
//	byte 20            22                 24       26         28
//	     source port | destination port | length | checksum | payload
const (
	ipSize      = 20
	udpSize     = 8
	headersSize = ipSize + udpSize

	plainIPv4    = 0x45
	dontFragment = 0x4000
	fragmentBits = 0x3fff
	timeToLive   = 64
)

// parse reads a whole UDP datagram from a source that the kernel would accept too. Audio has no use for
// IP options or fragments.
func parse(b []byte) (p engine.Packet, ok bool) {
	if len(b) < headersSize || b[0] != plainIPv4 || b[9] != unix.IPPROTO_UDP || binary.BigEndian.Uint16(b[6:])&fragmentBits != 0 {
		return p, false
	}
	end := ipSize + int(binary.BigEndian.Uint16(b[24:]))
	if end < headersSize || end > len(b) || end > int(binary.BigEndian.Uint16(b[2:])) {
		return p, false
	}
	if first := b[12]; first == 0 || first == 127 || first >= 224 {
		return p, false
	}
	return engine.Packet{
		Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[12:])), binary.BigEndian.Uint16(b[20:])),
		Local:  netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[16:])), binary.BigEndian.Uint16(b[22:])),
		Data:   b[headersSize:end:end],
	}, true
}

// intact checks both checksums of a datagram that parse has passed.
func intact(b []byte) bool {
	return checksum(0, b[:ipSize]) == 0 && (binary.BigEndian.Uint16(b[26:]) == 0 || udpChecksum(b) == 0)
}

// build writes a packet as an IP datagram, and returns its size.
func build(b []byte, p *engine.Packet) int {
	size := headersSize + copy(b[headersSize:], p.Data)
	b[0], b[1], b[8], b[9] = plainIPv4, engine.ExpeditedTOS, timeToLive, unix.IPPROTO_UDP
	binary.BigEndian.PutUint16(b[2:], uint16(size))
	binary.BigEndian.PutUint32(b[4:], dontFragment) // Such a datagram needs no id (RFC 6864).
	*(*[4]byte)(b[12:]), *(*[4]byte)(b[16:]) = p.Local.Addr().As4(), p.Remote.Addr().As4()
	binary.BigEndian.PutUint16(b[20:], p.Local.Port())
	binary.BigEndian.PutUint16(b[22:], p.Remote.Port())
	binary.BigEndian.PutUint16(b[24:], uint16(size-ipSize))
	b[10], b[11], b[26], b[27] = 0, 0, 0, 0
	binary.BigEndian.PutUint16(b[10:], checksum(0, b[:ipSize]))
	sum := udpChecksum(b)
	if sum == 0 {
		sum = 0xffff // Zero would mean that there is none.
	}
	binary.BigEndian.PutUint16(b[26:], sum)
	return size
}

// udpChecksum covers the pseudo-header too, whose addresses lie just before UDP's header.
func udpChecksum(b []byte) uint16 {
	length := binary.BigEndian.Uint16(b[24:])
	return checksum(unix.IPPROTO_UDP+uint64(length), b[12:ipSize+int(length)])
}

// checksum is the Internet checksum, eight bytes at a time (RFC 1071).
func checksum(sum uint64, b []byte) uint16 {
	var carry uint64
	for ; len(b) >= 8; b = b[8:] {
		sum, carry = bits.Add64(sum, binary.BigEndian.Uint64(b), carry)
	}
	var tail uint64
	for i, last := range b {
		tail |= uint64(last) << (56 - 8*i)
	}
	sum, carry = bits.Add64(sum, tail, carry)
	sum = sum>>32 + sum&0xffffffff + carry
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
