package agent

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/pion/rtp"

	"stayline/audit/history"
	"stayline/audit/message"
	"stayline/audit/sound"
)

// A press by RFC 4733 lasts for pressFrames, and its last packet is then sent twice more (§2.5.1.4).
const (
	eventType    = 101
	pressFrames  = 4
	pressPackets = pressFrames + 2
)

// press is a key that is being sent in place of audio.
type press struct {
	key   byte
	began uint32
	sent  int
	done  chan struct{}
}

// next turns a packet of audio into the press's next one.
func (p *press) next(packet rtp.Packet) rtp.Packet {
	const volume, end = 10, 0x80
	if p.sent++; p.sent == 1 {
		p.began, packet.Marker = packet.Timestamp, true
	}
	event := []byte{byte(strings.IndexByte("0123456789*#", p.key)), volume}
	if p.sent >= pressFrames {
		event[1] |= end
	}
	packet.PayloadType, packet.Timestamp = eventType, p.began
	packet.Payload = binary.BigEndian.AppendUint16(event, uint16(min(p.sent, pressFrames)*sound.Frame))
	return packet
}

// Press sends a key, and returns when that is done. Every third leg does so by INFO.
func (l *Leg) Press(key byte) {
	if l.ID%3 == 0 {
		l.ask("INFO", func(m *message.Message) {
			m.Set("Content-Type", "application/dtmf-relay").Body = fmt.Sprintf("Signal=%c\r\nDuration=80\r\n", key)
		})
		return
	}
	p := &press{key: key, done: make(chan struct{})}
	l.agent.mu.Lock()
	l.pressed = p
	l.agent.mu.Unlock()
	select {
	case <-p.done:
	case <-l.ended:
	}
}

// Hum has the leg send a tone from now on, in place of its marks.
func (l *Leg) Hum(tone history.Tone) {
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	l.seen.Tone = tone
}

// Heard returns the tones that the leg has heard since it was last asked.
func (l *Leg) Heard() history.Tones { return history.Tones(l.tones.Swap(0)) }
