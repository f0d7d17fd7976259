package marks

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

// longestRoundTrip is more than any between two places on earth, so a longer measurement was a stall.
const longestRoundTrip = 500 * time.Millisecond

// allowance is what a round trip adds to a time limit: one for the exchange, one each for the loss of a question
// and of its answer, one for the loss of a copy, and one for the nudges that show those losses.
func allowance(roundTrip time.Duration) time.Duration { return 5 * min(roundTrip, longestRoundTrip) }

// farthest returns the longest round trip that the node has measured to a live server. It stands in where there is
// no connection yet to measure.
func (s *Service) farthest() (longest time.Duration) {
	for _, server := range s.view().Servers {
		if measured, known := s.shelf.roundTrips.Load(server.Endpoint); known && !server.Fenced {
			longest = max(longest, measured.(time.Duration))
		}
	}
	return longest
}

// allowForLoss keeps a lossy way between sites fast, where the kernel has BBR. Other algorithms take each loss for congestion.
func allowForLoss(network, address string, raw syscall.RawConn) error {
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	return rawconn.BetweenNodes(network, address, raw)
}
