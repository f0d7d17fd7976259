package transport

import (
	"encoding/binary"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

const (
	// Each hint undoes one doubling of the peer's timer, which has at most 15.
	hints     = 16
	hintEvery = 20 * time.Millisecond
)

// hasten has a peer that is backing off repeat at once the bytes that were lost with the last holder. No segment can ask
// for that. But an ICMP message can tell it that they were lost to an outage, and not to congestion (RFC 6069).
// To a TCP that lacks this, it is a soft error (RFC 1122 §4.2.3.9).
func hasten(c *stream) {
	start := c.wire.start
	hint := unreachable(start.Local, start.Remote, start.Next.Receive)
	for range hints {
		if info, running := c.watch.state(); !running || info.Bytes_received > 0 || !c.site.open() {
			return
		}
		c.site.t.resets.send(start.Remote.Addr(), hint)
		clock.Pause(c.site.ctx, hintEvery)
	}
}

// unreachable returns an IPv4 packet which says that the peer's segment at an offset did not reach its host (RFC 792).
func unreachable(local, peer netip.AddrPort, offset uint32) []byte {
	const destinationUnreachable, ofHost, checksumAt = 3, 1, 2
	be := binary.BigEndian
	message := append([]byte{destinationUnreachable, ofHost, 7: 0}, ipHeader(peer.Addr(), local.Addr(), unix.IPPROTO_TCP, headerSize)...)
	message = be.AppendUint32(be.AppendUint16(be.AppendUint16(message, peer.Port()), local.Port()), offset)
	be.PutUint16(message[checksumAt:], checksum(0, message))
	return append(ipHeader(local.Addr(), peer.Addr(), unix.IPPROTO_ICMP, len(message)), message...)
}
