package relay

import "time"

const (
	// ringAfter gives the callee's own early media, or a prompt answer, time to come first.
	ringAfter = 300 * time.Millisecond
	// longestPause is longer than any in a ringing tone, during which a callee may send nothing.
	longestPause = 5 * time.Second
	// shortestTone is for baresip, which drops a whole stream that follows only a few packets of another.
	shortestTone = 200 * time.Millisecond
)

// ringing decides when a ringing tone sounds. It gives way to the callee's own audio (RFC 3960 §3.2).
type ringing struct {
	from        time.Duration // When it may first sound; 0 while none is ordered.
	until       time.Duration // It sounds until then, whatever is ordered or arrives.
	sounding    bool
	payloadType uint8
}

func (r *ringing) order(rings bool, payloadType uint8, now time.Duration) {
	if !rings {
		r.from = 0
		return
	}
	if r.payloadType = payloadType; r.from == 0 {
		r.from, r.sounding = now+ringAfter, false
	}
}

// sounds reports whether the end gets the tone now, given when it last got its peer's RTP.
func (r *ringing) sounds(peerHeard, now time.Duration) bool {
	due := r.from != 0 && now >= r.from && (peerHeard < r.from-ringAfter/2 || now-peerHeard > longestPause)
	if due && !r.sounding {
		r.until = now + shortestTone
	}
	r.sounding = due || r.insists(now)
	return r.sounding
}

// rings is ringing.sounds for a peer whose audio comes directly or through a mixer.
func (a *anchor) rings(now time.Duration) bool {
	heard := a.order.at
	if a.seat != nil {
		heard = max(heard, a.seat.voicedAt)
	}
	return a.ringing.sounds(heard, now)
}

func (r *ringing) insists(now time.Duration) bool { return now < r.until }
