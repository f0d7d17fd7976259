package keypad

import (
	"time"

	"stayline/internal/media/packet"
)

const (
	// breakTime is the silence after which a stream has paused or broken off.
	breakTime = 300 * time.Millisecond
	// steadyPackets of speech without a pause show an end that also sends while its user is silent.
	steadyPackets = 25
	// entryTime is how long after a key the rest of its entry may be lost.
	entryTime = 4 * time.Second
	// lastChance is a little before a pause ends an entry. Until then the next packet may show that nothing was lost.
	lastChance = 2500 * time.Millisecond
	// habitualJumps is the number of presses in a row that skip sequence numbers before that is taken for the end's way of counting.
	habitualJumps = 2
	comfortNoise  = 13 // RFC 3389.
)

// line is how an end sends, by which its habits are told from a loss.
type line struct {
	heard, pressed time.Duration
	hasPressed     bool
	speech         int  // Packets.
	pauses         bool // It has stopped, and gone on without a loss.
	broken         bool
	jumps          int
}

func (l *line) hear(p packet.RTP, isPress bool, ahead int16, now time.Duration) {
	l.pauses = l.pauses || p.PayloadType() == comfortNoise || l.speech > 0 && ahead <= hidingLoss && now-l.heard > breakTime
	if l.heard, l.broken = now, false; isPress {
		l.pressed, l.hasPressed = now, true
	} else {
		l.speech++
	}
}

// breaksOff reports, once for each silence, that a stream which has never paused has stopped in an entry.
func (l *line) breaksOff(now time.Duration) bool {
	if l.broken || l.pauses || l.speech < steadyPackets || !l.hasPressed || l.heard-l.pressed > entryTime {
		return false
	}
	l.broken = now-l.heard > breakTime && now-l.pressed > lastChance
	return l.broken
}

// lostBeforePress takes whether sequence numbers are missing just before the first packet of a press, and reports whether that is a loss.
func (l *line) lostBeforePress(jumps bool) bool {
	if !jumps {
		l.jumps = 0
		return false
	}
	l.jumps++
	return l.jumps <= habitualJumps
}
