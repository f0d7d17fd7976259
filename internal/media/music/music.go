// Package music makes the RTP packets that an anchor itself sends: music on hold, tones and prompts.
package music

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/media"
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

// Player is all that one listener is played, as an RTP stream of its own. The stream of the listener's peer is
// left as it is, so that neither's sequence numbers step back, and no counter has to be stored.
type Player struct {
	dynamic   media.Codec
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
	return &Player{ssrc: rand.Uint32(), sequence: uint16(rand.N(1 << 15)), timestamp: rand.Uint32(), begins: true}
}

// Cue plays 8 kHz samples from their start, in a loop. Without any it plays the built-in music.
func (p *Player) Cue(samples []int16) {
	if len(samples) == 0 {
		samples = BuiltIn()
	}
	p.samples, p.position, p.begins = samples, 0, true
}

// SetDynamic says which law of G.711 a dynamic payload type stands for, if any.
func (p *Player) SetDynamic(law media.Codec) { p.dynamic = law }

// Next writes the next packet into buffer. Frame counts FrameTimes on the caller's clock. It returns nil
// before the first Cue, and for a payload type other than G.711's.
func (p *Player) Next(buffer []byte, frame int64, payloadType uint8) packet.RTP {
	codecs := media.Codecs{Play: p.dynamic, G711: payloadType}
	codec := codecs.Of(payloadType)
	if codec == media.NoCodec || len(p.samples) == 0 {
		return nil
	}
	law := g711.EncodeUlawFrame
	if codec == media.PCMA {
		law = g711.EncodeAlawFrame
	}
	out := p.header(buffer, frame, payloadType, rate)
	for left := frameSize; left > 0; p.position %= len(p.samples) {
		part := p.samples[p.position:min(p.position+left, len(p.samples))]
		out, left, p.position = Encode(out, part, law), left-len(part), p.position+len(part)
	}
	return out
}

// Carry is Next for a payload in the codec that the end is played, such as a prompt's. It returns nil without one.
func (p *Player) Carry(buffer []byte, frame int64, codecs *media.Codecs, payload []byte) packet.RTP {
	switch {
	case payload == nil:
		return nil
	case codecs.Play == media.Opus:
		return append(p.header(buffer, frame, codecs.Opus, media.Opus.ClockRate()), payload...)
	case codecs.Play == media.PCMA:
		return append(p.header(buffer, frame, cmp.Or(codecs.G711, media.TypePCMA), rate), payload...)
	}
	return append(p.header(buffer, frame, cmp.Or(codecs.G711, media.TypePCMU), rate), payload...)
}

// Key writes the header of a packet of the key that was pressed at a frame (RFC 4733 §2.5.1.2).
func (p *Player) Key(buffer []byte, frame int64, codecs *media.Codecs, first bool) packet.RTP {
	p.begins = first
	return p.header(buffer, frame, codecs.Keypad[0], codecs.Play.ClockRate())
}

func (p *Player) header(buffer []byte, frame int64, payloadType uint8, clockRate uint32) packet.RTP {
	marked := p.begins // RFC 3551 §4.1.
	p.sequence, p.begins = p.sequence+1, false
	return packet.NewRTP(buffer, payloadType, marked, p.sequence, p.timestamp+uint32(frame)*(clockRate/uint32(time.Second/FrameTime)), p.ssrc)
}

// Encode appends samples in one of G.711's laws.
func Encode(out []byte, samples []int16, law func(int16) byte) []byte {
	for _, sample := range samples {
		out = append(out, law(sample))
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

// Samples returns what was last cued. The caller does not change it.
func (p *Player) Samples() []int16 { return p.samples }
