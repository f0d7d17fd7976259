package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Everywhere returns the address that opens a socket for every local one of IPv4, or of both families.
func Everywhere(ipv6 bool) netip.Addr {
	if ipv6 {
		return netip.IPv6Unspecified()
	}
	return netip.IPv4Unspecified()
}

func (s *slot) peer4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&s.peer))
}

func (s *slot) source() netip.Addr {
	if s.peer.Family == unix.AF_INET6 {
		return netip.AddrFrom16(s.peer.Addr).Unmap()
	}
	return netip.AddrFrom4(s.peer4().Addr)
}

// aim sets both addresses of a packet, and returns the size of its control message.
func (s *slot) aim(from, to netip.Addr) int {
	message := (*unix.Cmsghdr)(unsafe.Pointer(&s.control))
	body, size := unsafe.Add(unsafe.Pointer(message), unix.CmsgLen(0)), unix.SizeofInet4Pktinfo
	if to.Is6() || from.Is6() {
		s.peer, size = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: to.As16()}, unix.SizeofInet6Pktinfo
		message.Level, message.Type, *(*unix.Inet6Pktinfo)(body) = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: from.As16()}
	} else {
		s.peer.Family, s.peer4().Addr = unix.AF_INET, to.As4()
		message.Level, message.Type, *(*unix.Inet4Pktinfo)(body) = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: from.As4()}
	}
	message.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}
