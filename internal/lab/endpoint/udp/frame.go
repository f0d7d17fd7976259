package udp

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A frame is | Ethernet 14 | IPv4 20 | UDP 8 | payload |.
const (
	ipBytes, udpBytes = 20, 8

	ipAt      = 14
	udpAt     = ipAt + ipBytes
	payloadAt = udpAt + udpBytes
)

// ethernetType returns an EtherType as the kernel's structures hold it.
func ethernetType(value uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, value))
}

// startFrame writes the fields that are the same in every frame between two Ethernet addresses.
func startFrame(frame, from, to []byte) {
	const version4, dontFragment, timeToLive = 0x45, 0x40, 64
	copy(frame, to)
	copy(frame[6:], from)
	binary.BigEndian.PutUint16(frame[12:], unix.ETH_P_IP)
	frame[ipAt], frame[ipAt+6], frame[ipAt+8], frame[ipAt+9] = version4, dontFragment, timeToLive, unix.IPPROTO_UDP
}

// finishFrame writes the rest, without a UDP checksum (RFC 768), and returns the frame's length.
func finishFrame(frame, payload []byte, from, to netip.AddrPort) int {
	length := payloadAt + copy(frame[payloadAt:], payload)
	ip, udp := frame[ipAt:udpAt], frame[udpAt:]
	binary.BigEndian.PutUint16(ip[2:], uint16(length-ipAt))
	*(*[4]byte)(ip[12:]), *(*[4]byte)(ip[16:]) = from.Addr().As4(), to.Addr().As4()
	binary.BigEndian.PutUint16(ip[10:], 0)
	binary.BigEndian.PutUint16(ip[10:], checksum(ip, 0))
	binary.BigEndian.PutUint16(udp, from.Port())
	binary.BigEndian.PutUint16(udp[2:], to.Port())
	binary.BigEndian.PutUint16(udp[4:], uint16(length-udpAt))
	return length
}

// parseDatagram reads an unfragmented IPv4 packet of UDP, and refuses what the kernel would. If checked is set, the
// kernel has vouched for the UDP checksum.
func parseDatagram(ip []byte, checked bool) (packet Packet, port uint16, ok bool) {
	if len(ip) < ipBytes+udpBytes || ip[0]>>4 != 4 {
		return Packet{}, 0, false
	}
	header, total := int(ip[0]&0xf)*4, int(binary.BigEndian.Uint16(ip[2:]))
	if header < ipBytes || total < header+udpBytes || total > len(ip) || checksum(ip[:header], 0) != 0 {
		return Packet{}, 0, false
	}
	udp := ip[header:total]
	length := int(binary.BigEndian.Uint16(udp[4:]))
	if length < udpBytes || length > len(udp) {
		return Packet{}, 0, false
	}
	if !checked && binary.BigEndian.Uint16(udp[6:]) != 0 {
		pseudoHeader := uint64(binary.BigEndian.Uint32(ip[12:])) + uint64(binary.BigEndian.Uint32(ip[16:])) + unix.IPPROTO_UDP + uint64(length)
		if checksum(udp[:length], pseudoHeader) != 0 {
			return Packet{}, 0, false
		}
	}
	return Packet{
		Data: udp[udpBytes:length],
		From: netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[12:])), binary.BigEndian.Uint16(udp)),
		To:   netip.AddrFrom4([4]byte(ip[16:])),
	}, binary.BigEndian.Uint16(udp[2:]), true
}

// checksum is that of RFC 1071, begun with sum and taken eight bytes at a time.
func checksum(data []byte, sum uint64) uint16 {
	var carry uint64
	for ; len(data) >= 8; data = data[8:] {
		sum, carry = bits.Add64(sum, binary.BigEndian.Uint64(data), carry)
	}
	sum = sum>>32 + sum&0xffffffff + carry
	for i, b := range data {
		sum += uint64(b) << (8 * (1 - i%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
