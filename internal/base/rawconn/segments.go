package rawconn

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A tunnel between two nodes may have a smaller MTU than their links, and lose the ICMP that says so. Each full segment is then lost
// for good, and the kernel's own probing, where it is on, starts later than a node gives up (journal/switches-and-clouds.md).
const (
	ethernetMTU = 1500
	// safeSegment makes a packet of 1,280 bytes, which every tunnel carries because IPv6 needs it.
	safeSegment = 1280 - 20 - 20
)

// shortSegments is the process's own, since a process is one node.
var shortSegments atomic.Bool

// SetOwnAddress tells FitSegments from where this node talks to the others. Loopback and a link with jumbo frames keep their
// segments, since short ones would take several times as many packets there.
func SetOwnAddress(ip netip.Addr) error {
	links, err := net.Interfaces()
	shortSegments.Store(slices.ContainsFunc(links, func(link net.Interface) bool {
		addresses, _ := link.Addrs() // A link that has just gone has none.
		return link.MTU <= ethernetMTU && slices.ContainsFunc(addresses, func(address net.Addr) bool {
			prefix, err := netip.ParsePrefix(address.String())
			return err == nil && prefix.Addr() == ip
		})
	}))
	return err
}

// FitSegments is a Control that lets a connection, in both directions, pass a tunnel. A listener's connections inherit that.
func FitSegments(_, _ string, raw syscall.RawConn) error {
	if !shortSegments.Load() {
		return nil
	}
	return Control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, safeSegment) })
}
