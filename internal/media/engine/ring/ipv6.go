package ring

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
)

// An IPv6 header (RFC 8200), which UDP's follows at once:
//
//	byte 0                     4        6             7           8        24            40
//	     version, class, flow | length | next header | hop limit | source | destination |
const (
	ip6Size      = 40
	headers6Size = ip6Size + udpSize
)

func isIPv6(datagram []byte) bool { return len(datagram) > 0 && datagram[0]>>4 == 6 }

// layout returns where a datagram's two addresses begin, and where UDP's header follows them.
func layout(datagram []byte) (addressesAt, udpAt int) {
	if isIPv6(datagram) {
		return 8, ip6Size
	}
	return 12, ipSize
}

func parse6(b []byte) (p engine.Packet, ok bool) {
	be := binary.BigEndian
	if len(b) < headers6Size || b[6] != unix.IPPROTO_UDP {
		return p, false
	}
	from, to, end := netip.AddrFrom16([16]byte(b[8:])), netip.AddrFrom16([16]byte(b[24:])), ip6Size+int(be.Uint16(b[44:]))
	if end < headers6Size || end > len(b) || end > ip6Size+int(be.Uint16(b[4:])) || !from.IsGlobalUnicast() || from.Is4In6() {
		return p, false
	}
	return engine.Packet{Remote: netip.AddrPortFrom(from, be.Uint16(b[40:])), Local: netip.AddrPortFrom(to, be.Uint16(b[42:])), Data: b[headers6Size:end:end]}, true
}

func build6(b []byte, p *engine.Packet) int {
	be, length := binary.BigEndian, uint32(udpSize+len(p.Data))
	be.PutUint32(b, 6<<28|engine.ExpeditedTOS<<20)
	be.PutUint32(b[4:], length<<16|unix.IPPROTO_UDP<<8|timeToLive)
	*(*[16]byte)(b[8:]), *(*[16]byte)(b[24:]) = p.Local.Addr().As16(), p.Remote.Addr().As16()
	be.PutUint32(b[40:], uint32(p.Local.Port())<<16|uint32(p.Remote.Port()))
	be.PutUint32(b[44:], length<<16|uint32(^checksum(unix.IPPROTO_UDP+uint64(length), b[8:ip6Size])))
	return headers6Size + copy(b[headers6Size:], p.Data)
}
