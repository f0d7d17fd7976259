package tape

import (
	"bytes"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// A peer's packets are missed from the first of these times after the last, and until the second.
const peerOverdue, peerGone = 60 * time.Millisecond, 10 * time.Second

// mixed follows an end that hears its peer through a mixer. That sends silence for speech which was lost, so only the
// peer's own packets tell the two apart. Such silence is left out, and is filled in later if they show no loss.
type mixed struct {
	peerAt   time.Time // Zero if the peer has said that silence follows.
	sequence uint16    // Of its last packet.
	skipped  uint16    // Is taken from the frames' numbers.
	last     []byte    // The last frame.
}

// Beside takes a packet of the peer that the end hears through a mixer.
func (c *Conversation) Beside(p packet.RTP) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := &c.mixed
	if m.missesPeer() && p.Sequence() != m.sequence+1 {
		m.skipped--
	}
	if m.peerAt, m.sequence = time.Now(), p.Sequence(); p.PayloadType() == typeComfortNoise || len(p.Payload()) < wordless {
		m.peerAt = time.Time{}
	}
}

func (m *mixed) missesPeer() bool {
	silence := time.Since(m.peerAt)
	return silence > peerOverdue && silence < peerGone
}

// Mixed is Heard for a mixer's frame.
func (c *Conversation) Mixed(p packet.RTP) {
	c.mu.Lock()
	m, frame := &c.mixed, p.Payload()
	silent := len(frame) > 0 && bytes.Count(frame, frame[:1]) == len(frame)
	if kind := p.PayloadType(); kind != media.TypePCMU && kind != media.TypePCMA {
		silent, m.last = bytes.Equal(frame, m.last), append(m.last[:0], frame...)
	}
	if silent = silent && m.missesPeer(); silent {
		m.skipped++
	} else if m.skipped != 0 {
		p = append(packet.NewRTP(nil, p.PayloadType(), false, p.Sequence()-m.skipped, p.Timestamp(), p.SSRC()), frame...)
	}
	if c.mu.Unlock(); !silent {
		c.Heard(p)
	}
}

// Lacks says that a mixer's frames may have lacked some party's speech for so long. That is listed if the recording stops so.
func (c *Conversation) Lacks(since time.Duration) {
	now := time.Since(c.zero)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lacking = span{int64((now - since) / sampleTime), int64(now / sampleTime)}
}

// Lacked says that a mixer's frames lacked some party's speech, from so long ago until so long ago.
func (c *Conversation) Lacked(from, until time.Duration) {
	now := time.Since(c.zero)
	next := span{int64((now - from) / sampleTime), int64((now - until) / sampleTime)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := len(c.lacked) - 1; last >= 0 && next.from <= c.lacked[last].until {
		c.lacked[last] = c.lacked[last].with(next)
	} else {
		c.lacked = append(c.lacked, next)
	}
}
