package secure

import "time"

// The servers take strict turns at a stream's samples, so any k+1 packets in a row reach k+1 of them. A datagram costs far
// more than a note in it, so a holder's streams keep in step, and the samples of one moment share a few datagrams.
const (
	// turnTime is the usual time between packets.
	turnTime = 20 * time.Millisecond
	// mostAhead is the lead that jitter may give a stream. One that has more goes on round until it is in step again.
	mostAhead = 2
)

// NextTurns says which of so many servers get a sample of the packet that was last accepted: count of them from first on,
// round the end. A stream that is out of step takes two turns, since it may leave none out.
func (r *Receiver) NextTurns(servers int, now time.Duration) (first, count int) {
	s, due := &r.streams.latest, int(now/turnTime)%servers
	first, count = due, 1
	if s.nextTurn != 0 {
		first = s.nextTurn % servers
	}
	if ahead := (first - due + servers) % servers; ahead > mostAhead {
		count = 2
	}
	s.nextTurn = first + count
	return first, count
}
