package rawconn

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// leastRTO is what TCP waits beyond a round trip before it repeats a segment, in place of its own 200 ms.
const leastRTO = 20 * time.Millisecond

// BetweenNodes is a Control for TCP between nodes, which it marks as signalling. A lost packet then costs about a round trip, and
// several in a row do not double that. Kernels before Linux 6.15 lack the first option. They are slower under loss, and no less right.
func BetweenNodes(network, address string, raw syscall.RawConn) error {
	if err := FitSegments(network, address, raw); err != nil {
		return err
	}
	return Control(raw, func(fd int) error {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastRTO.Microseconds()))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		MarkSignalling(fd)
		return nil
	})
}
