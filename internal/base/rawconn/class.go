package rawconn

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// signalling is the process's own, since a process is one node.
var signalling atomic.Uint32

// SetSignallingDSCP chooses the code point that MarkSignalling gives from now on.
func SetSignallingDSCP(dscp uint8) { signalling.Store(uint32(dscp)) }

// MarkSignalling lets a network with QoS put a socket's packets ahead of bulk traffic. A listener's connections inherit it.
// Linux derives a new SO_PRIORITY from the mark, so any other priority must be set afterwards.
func MarkSignalling(fd int) { mark(fd, signalling.Load()) }

// bulkDSCP is AF21, which RFC 4594 gives to transactions. Common switches put CS5 in audio's queue.
const bulkDSCP = 18

// MarkBulk is for a connection that may fill a link. It never ranks above signalling.
func MarkBulk(fd int) {
	mark(fd, min(signalling.Load(), bulkDSCP))
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, 0) // Linux would put AF21 behind unmarked traffic.
}

func mark(fd int, dscp uint32) {
	class := int(dscp) << 2
	// A socket of one family refuses the other's option.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS, class)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, class)
}
