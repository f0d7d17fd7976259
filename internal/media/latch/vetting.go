package latch

import (
	"net/netip"
	"time"

	"stayline/internal/media/packet"
)

const (
	// earlyBy is how far an end's own first packets may run ahead of the signalling that connects it.
	earlyBy = 300 * time.Millisecond
	// steadyRun is the number of packets in sequence that tell a stream from a probe.
	steadyRun = 5
	// doubtTime is how long after the call connects the end may still displace an early stream.
	doubtTime = 10 * time.Second
)

// vetting follows the sources that want the latch. A neighbour behind the end's NAT who sweeps the audio ports
// has all the time that the call rings to come first, but doing so gives him away.
type vetting struct {
	first, connected time.Duration // Of the first packet, and of Connect; 0 for not yet.
	// wary says that a packet came early. From then on even a first source has to keep up a stream.
	wary bool
	// doubted says that the source came early.
	doubted bool
	// waiting are the unnamed sources that are not weighed yet. They are kept apart, so that they crowd nobody out.
	challengers, waiting challengers
}

// challengers are several, so that stray packets do not keep the end from becoming steady.
type challengers [3]challenger

// challenger is a source other than the latched one.
type challenger struct {
	from         netip.AddrPort
	stream       stream
	began, heard time.Duration
	// rival says that it was there when the latched source began, and so is not that source's successor.
	rival bool
}

// Connect says that the end now has something to hear. Only the first call counts.
func (l *Latch) Connect(now time.Duration) {
	v := &l.vetting
	if v.connected != 0 {
		return
	}
	v.connected = now
	if v.wary = v.first != 0 && now-v.first > earlyBy && l.source != l.remote; !v.wary {
		return
	}
	l.former, l.displaced, l.sourceRTCP = stream{}, netip.AddrPort{}, netip.AddrPort{}
	if v.doubted = l.stream.steady(); !v.doubted {
		l.source, l.stream = netip.AddrPort{}, stream{}
	}
}

// doubts reports whether the source still gives way to any other steady stream.
func (v *vetting) doubts(now time.Duration) bool { return v.doubted && now-v.connected < doubtTime }

// note counts a challenger's packet. A new challenger replaces the one that has been silent longest.
func (list *challengers) note(from netip.AddrPort, p packet.RTP, rival bool, now time.Duration) *challenger {
	c := &list[0]
	for i := range list {
		if other := &list[i]; other.from == from || c.from != from && other.heard < c.heard {
			c = other
		}
	}
	if c.from != from || c.stream.ssrc != p.SSRC() {
		*c = challenger{from: from, began: now, rival: rival}
	}
	c.stream, c.heard = c.stream.after(p), now
	return c
}

// forgetSilent forgets the challengers that have stopped. One that starts again is nobody's rival.
func (v *vetting) forgetSilent(now time.Duration) {
	for i, c := range v.challengers {
		if now-c.heard >= settleTime {
			v.challengers[i] = challenger{}
		}
	}
}
