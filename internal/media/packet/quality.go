package packet

import "time"

// Quality measures the loss and jitter of what one end sends (RFC 3550 §A.3 and §A.8).
type Quality struct {
	started     bool
	ssrc        uint32
	highest     uint16
	payloadType uint8
	timestamp   uint32
	arrival     time.Duration

	received, expected uint32 // Since the last Take.
	jitter             time.Duration
}

// A sequence number outside these bounds starts the stream afresh (RFC 3550 §A.1).
const maxDropout, maxMisorder = 3000, 100

// Add counts a packet that arrived at a monotonic time. A clock rate of 0 means 8000.
func (q *Quality) Add(p RTP, arrival time.Duration, clockRate uint32) {
	q.received++
	ahead := int16(p.Sequence() - q.highest)
	switch {
	case !q.started || p.SSRC() != q.ssrc || ahead > maxDropout || ahead < -maxMisorder:
		q.expected++
	case ahead <= 0:
		return
	default:
		q.expected += uint32(ahead)
		// The packets of one DTMF event share a timestamp, and a talkspurt's first may start a new clock.
		marked := p[1]&0x80 != 0
		if p.PayloadType() == q.payloadType && p.Timestamp() != q.timestamp && !marked {
			if clockRate == 0 {
				clockRate = 8000
			}
			sent := time.Duration(int32(p.Timestamp()-q.timestamp)) * time.Second / time.Duration(clockRate)
			q.jitter += (min((arrival-q.arrival-sent).Abs(), time.Second) - q.jitter) / 16
		}
	}
	q.started, q.ssrc, q.highest = true, p.SSRC(), p.Sequence()
	q.payloadType, q.timestamp, q.arrival = p.PayloadType(), p.Timestamp(), arrival
}

// Take returns the counts since the last Take, and the present jitter.
func (q *Quality) Take() (received, lost uint32, jitter time.Duration) {
	received, lost = q.received, max(q.expected, q.received)-q.received
	q.received, q.expected = 0, 0
	return received, lost, q.jitter
}

// Newest names the last packet, if there was any.
func (q *Quality) Newest() (ssrc uint32, sequence uint16, heard bool) {
	return q.ssrc, q.highest, q.started
}

// PayloadType returns that of the last packet.
func (q *Quality) PayloadType() uint8 { return q.payloadType }
