package network

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Frame is something that a host sent, at the kernel's time.
type Frame struct {
	At       time.Time
	Protocol string // udp, tcp (with a payload) or arp.
	From     netip.AddrPort
	To       netip.AddrPort // For udp.
}

// Capture reports what the host sends, before any cut drops it, until stop is called and has returned.
func (n *Network) Capture(host Host, seen func(Frame)) (stop func(), err error) {
	port, err := net.InterfaceByName(host.port())
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	all := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<20),
		unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 50_000}),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: all, Ifindex: port.Index}),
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
			size, controlSize, _, _, err := unix.Recvmsg(fd, buffer, control, 0)
			if err != nil || controlSize < len(control) {
				continue // A timeout, or the link going down, which is reported once.
			}
			if frame, ok := parseFrame(buffer[:size]); ok {
				stamp := control[unix.CmsgLen(0):]
				frame.At = time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
				seen(frame)
			}
		}
	}()
	return func() { stopped.Store(true); <-done }, nil
}

// parseFrame reads the headers of Ethernet, and of ARP (RFC 826) or IPv4 with UDP or TCP.
func parseFrame(frame []byte) (Frame, bool) {
	const ethernetSize, arpSize = 14, 28
	if len(frame) < ethernetSize+arpSize {
		return Frame{}, false
	}
	packet := frame[ethernetSize:]
	switch binary.BigEndian.Uint16(frame[12:]) {
	case unix.ETH_P_ARP:
		return Frame{Protocol: "arp", From: netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[14:])), 0)}, true
	case unix.ETH_P_IP:
		headerSize := int(packet[0]&0xf) * 4
		laterFragment := binary.BigEndian.Uint16(packet[6:])&0x1fff != 0
		if laterFragment || len(packet) < headerSize+8 {
			return Frame{}, false
		}
		segment, size := packet[headerSize:], int(binary.BigEndian.Uint16(packet[2:]))-headerSize
		from := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[12:])), binary.BigEndian.Uint16(segment))
		if packet[9] == unix.IPPROTO_TCP {
			return Frame{Protocol: "tcp", From: from}, len(segment) > 12 && size > int(segment[12]>>4)*4
		}
		to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[16:])), binary.BigEndian.Uint16(segment[2:]))
		return Frame{Protocol: "udp", From: from, To: to}, packet[9] == unix.IPPROTO_UDP
	}
	return Frame{}, false
}
