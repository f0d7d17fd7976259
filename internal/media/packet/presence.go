package packet

import "time"

const (
	// breakTime is how long after speech an end is missed, unless it has said that silence follows.
	breakTime = time.Second
	// signTime is twice the usual time between two RTCP reports (RFC 3550 §6.2).
	signTime = 10 * time.Second
	// A payload below leastSpeech bytes is a keep-alive, or a codec's mark for silence.
	leastSpeech, typeComfortNoise = 4, 13
)

// Presence tells an end that is silent from one that is cut off, before its next packet shows which it was. Times are monotonic.
type Presence struct {
	heard     time.Duration // 0 until it has sent RTP.
	explained bool          // It has said that silence follows, or has given a sign since it spoke.
	signs     bool          // It gives signs while it is silent.
	longest   time.Duration // Between two of them.
}

// Hear takes each of the end's RTP packets.
func (p *Presence) Hear(data RTP, now time.Duration) {
	silent := data.PayloadType() == typeComfortNoise || len(data.Payload()) < leastSpeech
	if silent && p.explained {
		p.Sign(now)
	}
	p.heard, p.explained = now, silent
}

// Sign takes the time of the end's last packet of any kind, such as RTCP.
func (p *Presence) Sign(at time.Duration) {
	if p.heard != 0 && at > p.heard {
		p.heard, p.explained, p.signs, p.longest = at, true, true, max(p.longest, at-p.heard)
	}
}

// Unproved returns for how long nothing has come from an end, if that is longer than it has paused between signs, or else 0.
// It may be silent or cut off.
func (p *Presence) Unproved(now time.Duration) time.Duration {
	if silence := now - p.heard; p.heard != 0 && silence > p.longest+breakTime {
		return silence
	}
	return 0
}

// Missed returns for how long nothing has come from an end from which something was due, or else 0.
func (p *Presence) Missed(now time.Duration) time.Duration {
	silence := now - p.heard
	if p.heard != 0 && (!p.explained && silence > breakTime || p.signs && silence > max(signTime, 2*p.longest)) {
		return silence
	}
	return 0
}
