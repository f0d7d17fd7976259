package relay

import (
	"time"

	"stayline/internal/media/packet"
)

// A cut can also lose only the audio that goes to a carrier, which nothing shows but that carrier's RTCP. Some carriers
// never say what they have received, so a report counts only if another of the same trunk has.
const (
	// leastUnreceived packets are 2 s of audio, which no round trip explains.
	leastUnreceived = 100
	// Any end's receipt shows for confirmedFor that the way to its host is open.
	confirmedFor = 2 * time.Second
)

// receipts follows what an end's RTCP says of the audio that it is sent.
type receipts struct {
	sent        uint32 // RTP packets since confirmedAt.
	position    uint32 // The sum of the last report blocks' highest sequence numbers.
	confirmedAt time.Duration
	advanced    bool // One report has shown more than another.
	denied      bool // The last showed none of leastUnreceived packets.
	unreceived  bool // For the next report.
}

// note takes the end's RTCP. A report has no block for a stream of which nothing has come (RFC 3550 §6.4), or repeats the last.
func (r *receipts) note(p packet.RTCP, now time.Duration) {
	if !p.IsReport() {
		return
	}
	var position uint32
	for block := range p.Blocks() {
		position += block.Highest()
	}
	if position == 0 || position == r.position {
		r.denied = r.sent >= leastUnreceived
		return
	}
	*r = receipts{position: position, confirmedAt: now, advanced: r.position != 0}
}
