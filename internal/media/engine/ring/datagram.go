package ring

import (
	"cmp"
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
	if isIPv6(b) {
		return parse6(b)
	}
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

// AudioIn returns a reader of IP packets that passes those for a range of UDP ports. It checks no checksum.
func AudioIn(firstPort, lastPort uint16) func([]byte) (engine.Packet, bool) {
	return func(b []byte) (engine.Packet, bool) {
		p, ok := parse(b)
		return p, ok && firstPort <= p.Local.Port() && p.Local.Port() <= lastPort
	}
}

// intact checks both checksums of a datagram that parse has passed.
func intact(b []byte) bool {
	if isIPv6(b) {
		return udpChecksum(b) == 0
	}
	return checksum(0, b[:ipSize]) == 0 && (binary.BigEndian.Uint16(b[26:]) == 0 || udpChecksum(b) == 0)
}

// build writes a packet as an IP datagram, and returns its size. UDP's checksum covers only the pseudo-header,
// for the network card or the kernel to finish.
func build(b []byte, p *engine.Packet) int {
	if p.Local.Addr().Is6() {
		return build6(b, p)
	}
	size := uint32(headersSize + len(p.Data))
	from, to := engine.Word(p.Local.Addr()), engine.Word(p.Remote.Addr())
	first := uint32(plainIPv4<<24|engine.ExpeditedTOS<<16) | size
	const third = timeToLive<<24 | unix.IPPROTO_UDP<<16
	addresses := uint64(from) + uint64(to)
	header := [...]uint32{
		first,
		dontFragment, // Such a datagram needs no id (RFC 6864).
		third | uint32(^fold(uint64(first)+dontFragment+third+addresses)),
		from,
		to,
		uint32(p.Local.Port())<<16 | uint32(p.Remote.Port()),
		(size-ipSize)<<16 | uint32(fold(addresses+unix.IPPROTO_UDP+uint64(size-ipSize))),
	}
	for i, word := range header {
		binary.BigEndian.PutUint32(b[4*i:], word)
	}
	return headersSize + copy(b[headersSize:], p.Data)
}

// finish completes the UDP checksum of what build wrote.
func finish(b []byte) {
	_, udpAt := layout(b)
	sum := checksum(0, b[udpAt:])
	binary.BigEndian.PutUint16(b[udpAt+6:], cmp.Or(sum, 0xffff)) // Zero would mean that there is none.
}

// udpChecksum covers the pseudo-header too, whose addresses lie just before UDP's header.
func udpChecksum(b []byte) uint16 {
	addressesAt, udpAt := layout(b)
	length := binary.BigEndian.Uint16(b[udpAt+4:])
	return checksum(unix.IPPROTO_UDP+uint64(length), b[addressesAt:udpAt+int(length)])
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
	return ^fold(sum>>32 + sum&0xffffffff + carry)
}

// fold adds a number's 16-bit words in ones' complement.
func fold(sum uint64) uint16 {
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}
