package audio

import (
	"encoding/binary"
	"time"

	"stayline/internal/lab/trace"
)

// A packet is RTP with 20 ms of PCMU, whose first samples are a stamp:
//
//	| RTP header 12 | magic 4 | call 4 | speaker 4 | counter 4 | send time 8 | silence 136 |
const (
	// PacketTime is the audio in one packet.
	PacketTime = 20 * time.Millisecond
	// EventPayloadType is the one that endpoints offer for RFC 4733 events.
	EventPayloadType = 101

	headerBytes = 12
	samples     = 160
	magic       = 0x9e5714b3
	pcmuSilence = 0xff
	sealedBytes = headerBytes + samples + tagBytes
	markerBit   = 0x80
)

// stamp says who sent a packet and when. The counter counts only packets sent, so it stands still in a pause.
type stamp struct {
	call    trace.CallID
	speaker trace.EndID
	counter uint32
	sent    trace.Time
}

func (s stamp) write(payload []byte) {
	binary.BigEndian.PutUint32(payload, magic)
	binary.BigEndian.PutUint32(payload[4:], uint32(s.call))
	binary.BigEndian.PutUint32(payload[8:], uint32(s.speaker))
	binary.BigEndian.PutUint32(payload[12:], s.counter)
	binary.BigEndian.PutUint64(payload[16:], uint64(s.sent))
}

func readStamp(payload []byte) (stamp, bool) {
	if len(payload) != samples || binary.BigEndian.Uint32(payload) != magic {
		return stamp{}, false
	}
	return stamp{
		call:    trace.CallID(binary.BigEndian.Uint32(payload[4:])),
		speaker: trace.EndID(binary.BigEndian.Uint32(payload[8:])),
		counter: binary.BigEndian.Uint32(payload[12:]),
		sent:    trace.Time(binary.BigEndian.Uint64(payload[16:])),
	}, true
}
