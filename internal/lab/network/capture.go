package network

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/lab/trace"
)

const captureBuffer = 16 << 20

// Frame is something that a host sent, at the kernel's time.
type Frame struct {
	At       time.Time
	Protocol string // udp, tcp (with a payload), trace.Announcement, or arp for any other ARP or neighbour advertisement.
	From     netip.AddrPort
	To       netip.AddrPort // For udp.
}

// Capture reports what the host sends, before any cut drops it, until stop is called and has returned.
func (n *Network) Capture(host Host, seen func(Frame)) (stop func(), err error) {
	return capture(host.port(), false, seen)
}

// CaptureOutgoing is Capture on a machine's own interface. It sees what has passed the machine's packet filter.
func CaptureOutgoing(name string, seen func(Frame)) (stop func(), err error) {
	return capture(name, true, seen)
}

func capture(name string, outgoing bool, seen func(Frame)) (stop func(), err error) {
	port, err := net.InterfaceByName(name)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if !outgoing {
		err = unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, captureBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, captureBuffer) // Past the system's limit, for root.
	err = errors.Join(
		err,
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 50_000}),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: networkOrder(unix.ETH_P_ALL), Ifindex: port.Index}),
	)
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	var stopped atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer unix.Close(fd)
		buffer, control := make([]byte, 128), make([]byte, unix.CmsgSpace(16))
		for !stopped.Load() {
			size, controlSize, _, from, err := unix.Recvmsg(fd, buffer, control, 0)
			link, ok := from.(*unix.SockaddrLinklayer)
			if err != nil || !ok || controlSize < len(control) {
				continue // A timeout, or the link going down, which is reported once.
			}
			if frame, ok := parseFrame(networkOrder(link.Protocol), buffer[:size]); ok && outgoing == (link.Pkttype == unix.PACKET_OUTGOING) {
				stamp := control[unix.CmsgLen(0):]
				frame.At = time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
				seen(frame)
			}
		}
	}()
	return func() { stopped.Store(true); <-done }, nil
}

// networkOrder converts in either direction.
func networkOrder(n uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, n))
}

// parseFrame reads the headers of ARP (RFC 826), of a neighbour advertisement (RFC 4861 §4.4), or of IP with UDP or TCP.
func parseFrame(etherType uint16, packet []byte) (Frame, bool) {
	const arpSize = 28
	if len(packet) < arpSize {
		return Frame{}, false
	}
	switch etherType {
	case unix.ETH_P_ARP:
		protocol := "arp"
		if [4]byte(packet[14:]) == [4]byte(packet[24:]) {
			protocol = trace.Announcement
		}
		return Frame{Protocol: protocol, From: netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[14:])), 0)}, true
	case unix.ETH_P_IP:
		headerSize := int(packet[0]&0xf) * 4
		laterFragment := binary.BigEndian.Uint16(packet[6:])&0x1fff != 0
		if laterFragment || len(packet) < headerSize+8 {
			return Frame{}, false
		}
		return parseSegment(packet[9], packet[12:20], packet[headerSize:], int(binary.BigEndian.Uint16(packet[2:]))-headerSize)
	case unix.ETH_P_IPV6:
		const headerSize, advertisement, solicited = 40, 136, 0x40
		if len(packet) < headerSize+8 {
			return Frame{}, false
		}
		body := packet[headerSize:]
		if packet[6] != unix.IPPROTO_ICMPV6 || body[0] != advertisement || len(body) < 24 {
			return parseSegment(packet[6], packet[8:headerSize], body, int(binary.BigEndian.Uint16(packet[4:])))
		}
		frame := Frame{Protocol: "arp", From: netip.AddrPortFrom(netip.AddrFrom16([16]byte(body[8:])), 0)}
		if body[4]&solicited == 0 {
			frame.Protocol = trace.Announcement
		}
		return frame, true
	}
	return Frame{}, false
}

func parseSegment(protocol byte, addresses, segment []byte, size int) (Frame, bool) {
	source, _ := netip.AddrFromSlice(addresses[:len(addresses)/2])
	destination, _ := netip.AddrFromSlice(addresses[len(addresses)/2:])
	from := netip.AddrPortFrom(source, binary.BigEndian.Uint16(segment))
	if protocol == unix.IPPROTO_TCP {
		return Frame{Protocol: "tcp", From: from}, len(segment) > 12 && size > int(segment[12]>>4)*4
	}
	return Frame{Protocol: "udp", From: from, To: netip.AddrPortFrom(destination, binary.BigEndian.Uint16(segment[2:]))}, protocol == unix.IPPROTO_UDP
}
