// Package music makes the RTP packets of music on hold.
package music

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"stayline/internal/media/packet"
)

const (
	// FrameTime is the audio in one packet.
	FrameTime = 20 * time.Millisecond
	rate      = 8000
	frameSize = int(rate * FrameTime / time.Second)
	// keepAliveFrames is RTCP's usual interval (RFC 3550 §6.2).
	keepAliveFrames = int64(5 * time.Second / FrameTime)
)

// The payload types of G.711 (RFC 3551 §6).
const (
	PCMU = 0
	PCMA = 8
)

// Player is one listener's music, as an RTP stream of its own. The stream of the listener's peer is
// left as it is, so that neither's sequence numbers step back, and no counter has to be stored.
type Player struct {
	ssrc      uint32
	sequence  uint16
	timestamp uint32 // Of frame 0.

	samples   []int16
	position  int
	begins    bool
	quietFrom int64 // The frame from which the next keep-alive is timed.
}

// NewPlayer starts a stream. It serves every hold of one listener, since some phones accept only a few SSRCs.
func NewPlayer() *Player {
	return &Player{ssrc: rand.Uint32(), sequence: uint16(rand.N(1 << 15)), timestamp: rand.Uint32()}
}

// Cue plays 8 kHz samples from their start, in a loop. Without any it plays the built-in music.
func (p *Player) Cue(samples []int16) {
	if len(samples) == 0 {
		samples = BuiltIn()
	}
	p.samples, p.position, p.begins = samples, 0, true
}

// Next writes the next packet into buffer. Frame counts FrameTimes on the caller's clock. It returns nil
// for a payload type other than G.711's.
func (p *Player) Next(buffer []byte, frame int64, payloadType uint8) packet.RTP {
	if payloadType != PCMU && payloadType != PCMA {
		return nil
	}
	encode, second := muLaw, payloadType
	if payloadType == PCMA {
		encode = aLaw
	}
	if p.begins {
		second, p.begins = second|0x80, false // The marker (RFC 3551 §4.1).
	}
	p.sequence++
	out := binary.BigEndian.AppendUint16(append(buffer[:0], 0x80, second), p.sequence)
	out = binary.BigEndian.AppendUint32(out, p.timestamp+uint32(frame)*uint32(frameSize))
	out = binary.BigEndian.AppendUint32(out, p.ssrc)
	for range frameSize {
		out = append(out, encode(p.samples[p.position]))
		if p.position++; p.position == len(p.samples) {
			p.position = 0
		}
	}
	return out
}

// KeepAlive stands in for Next where that has no packet, since an end may hang up if nothing comes for long.
// It writes an empty RTCP report into buffer (RFC 6263 §4.3), or returns nil if none is due.
func (p *Player) KeepAlive(buffer []byte, frame int64) packet.RTCP {
	const receiverReport, description, cname = 201, 202, 1
	if p.begins {
		p.begins, p.quietFrom = false, frame
	}
	if frame < p.quietFrom+keepAliveFrames {
		return nil
	}
	p.quietFrom = frame
	out := binary.BigEndian.AppendUint32(append(buffer[:0], 0x80, receiverReport, 0, 1), p.ssrc)
	out = binary.BigEndian.AppendUint32(append(out, 0x81, description, 0, 3), p.ssrc)
	return append(append(out, cname, 5), "music\x00"...)
}
