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

// vetting deals with a neighbour behind the end's NAT who sweeps the audio ports. He has all the time that
// the call rings to come first, but doing so gives him away.
type vetting struct {
	first, connected time.Duration // Of the first packet, and of Connect; 0 for not yet.
	// wary says that a packet came early. From then on a new source has to keep up a stream.
	wary bool
	// doubted says that the source came early.
	doubted    bool
	challenger netip.AddrPort
	stream     stream // The challenger's.
}

// Connect says that the end now has something to hear. Only the first call counts.
func (l *Latch) Connect(now time.Duration) {
	v := &l.vetting
	if v.connected != 0 {
		return
	}
	v.connected = now
	if v.wary = v.first != 0 && now-v.first > earlyBy && l.fit(l.source) == 0; !v.wary {
		return
	}
	l.former, l.sourceRTCP = stream{}, netip.AddrPort{}
	if v.doubted = l.stream.run >= steadyRun; !v.doubted {
		l.source, l.stream = netip.AddrPort{}, stream{}
	}
}

// doubts reports whether the source still gives way to any other that passes.
func (v *vetting) doubts(now time.Duration) bool { return v.doubted && now-v.connected < doubtTime }

// passes notes a packet from a source that has nothing but its address to speak for it.
func (v *vetting) passes(from netip.AddrPort, p packet.RTP) bool {
	if !v.wary {
		return true
	}
	if from != v.challenger {
		v.challenger, v.stream = from, stream{}
	}
	v.stream = v.stream.after(p)
	return v.stream.run >= steadyRun
}
