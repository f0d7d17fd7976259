package relay

import (
	"net/netip"
	"time"

	"stayline/internal/media/link"
)

// A feature server steps out of the audio path by giving each of its two legs the other's anchor as its address. Each
// anchor is then the other's end. Their packets never leave the cluster, and each takes them only if it names the sender.

// No stream has directBurst packets in directPeriod. A packet in a ring of such anchors soon does, and is dropped.
const directBurst, directPeriod = 50, 100 * time.Millisecond

// allowance counts an anchor's packets to another.
type allowance struct {
	since time.Duration
	used  int
}

func (a *allowance) take(now time.Duration) bool {
	if now-a.since >= directPeriod {
		*a = allowance{since: now}
	}
	a.used++
	return a.used <= directBurst
}

// names reports whether the port is one of the anchor that is this one's end.
func (a *anchor) names(port netip.AddrPort) bool {
	return a.orders.direct && (port == a.spec.Remote || port == a.spec.RemoteRTCP)
}

// heardFromOutside is when the end's last packet came, unless that shows nothing of the network.
func (a *anchor) heardFromOutside() (at time.Duration, counts bool) {
	if a.orders.direct {
		return 0, false
	}
	return a.heard, true
}

// turnInward makes w.out an Arrival at the anchor that the end's SDP names. It also still goes to a source outside,
// since a phone behind NAT may share a private address with a server.
func (a *anchor) turnInward(w *worker) {
	to := a.spec.Remote
	if w.out.Local != a.at {
		to = a.spec.RemoteRTCP
	}
	if a.allowance.take(w.now) {
		w.inward = link.Entry{Kind: link.Arrival, From: w.out.Local, To: to, Data: w.out.Data}
	} else {
		toOwnPort.Inc()
	}
}
