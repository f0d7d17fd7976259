package mixer

import (
	"math"

	"stayline/internal/media"
)

// Lengths and positions are in samples.
const (
	ringSize = 4096
	// margin is how long a packet that comes as early as any of late waits to be mixed.
	margin = frameSize
	// reviewFrames is how long every packet must have had more than that to spare before the delay is cut.
	reviewFrames = 100
	// opusRatio is that of Opus's timestamps (RFC 7587 §4.1).
	opusRatio = 48_000 / media.SampleRate
)

// voice is one end's jitter buffer. Arrival places the first packet of a stream, and timestamps place the rest. The delay grows
// when a packet is late, and shrinks when none has needed it for a while.
type voice struct {
	ring   [ringSize]int16
	played int // The position of the next frame.

	decoder decoder
	decoded [maxSamples]int16
	// credit is how much may still be decoded. It grows twice as fast as time passes, which bounds the cost of an end that floods.
	credit int

	// The newest packet, and its position and length.
	codec           media.Codec
	ssrc, timestamp uint32
	at, size        int
	cut             int // How much has been dropped to lessen the delay.

	spare, frames int // The least time that a packet has had to spare, in so many frames.
}

func newVoice() *voice { return &voice{credit: ringSize, spare: math.MaxInt} }

func (v *voice) add(f *Frame) {
	ahead := int(int32(f.Timestamp - v.timestamp))
	if f.Codec == media.Opus {
		ahead /= opusRatio
	}
	at := v.at + ahead
	switch {
	case f.Codec != v.codec || f.SSRC != v.ssrc || ahead < -ringSize || at+maxSamples > v.played+ringSize:
		at, ahead = v.played+margin, 1
		v.cut = max(v.cut, v.at+v.size-at)
	case ahead == 0:
		return
	case ahead > 0:
		at = max(at, v.played)
	}
	var samples []int16
	if at >= v.played && v.credit > 0 {
		samples = v.decoder.decode(&v.decoded, f.Codec, f.Payload)
		v.credit -= max(len(samples), frameSize/4)
	}
	if len(samples) == 0 {
		dropped.Inc()
		return
	}
	for i, sample := range samples {
		v.ring[uint(at+i)%ringSize] = sample
	}
	if v.spare = min(v.spare, at-v.played); ahead > 0 {
		v.codec, v.ssrc, v.timestamp, v.at, v.size = f.Codec, f.SSRC, f.Timestamp, at, len(samples)
	}
}

func (v *voice) takeCut() (samples int) {
	samples, v.cut = v.cut, 0
	return samples
}

func (v *voice) read(samples *[frameSize]int16) {
	if v.frames++; v.frames == reviewFrames {
		if v.spare != math.MaxInt && v.spare > margin {
			v.skip(v.spare - margin)
			v.cut += v.spare - margin
		}
		v.spare, v.frames = math.MaxInt, 0
	}
	first := copy(samples[:], v.ring[v.played%ringSize:])
	copy(samples[first:], v.ring[:])
	v.skip(frameSize)
}

func (v *voice) skip(count int) {
	from, length := v.played%ringSize, min(count, ringSize)
	clear(v.ring[from:min(from+length, ringSize)])
	clear(v.ring[:max(0, from+length-ringSize)])
	v.played, v.credit = v.played+count, min(v.credit+2*count, ringSize)
}
