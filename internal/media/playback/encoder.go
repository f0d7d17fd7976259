package playback

import (
	"context"
	"slices"
	"sync"

	"github.com/pion/opus"
	"github.com/zaf/g711"
	"golang.org/x/sync/semaphore"

	"stayline/internal/media"
	"stayline/internal/media/music"
)

// encoder makes one listener's payloads.
type encoder struct {
	codec  media.Codec
	budget *semaphore.Weighted
	Encoder
}

// encode returns the clip's frames from first to before end.
func (e *encoder) encode(ctx context.Context, c *clip, first, end int) [][]byte {
	block := make([][]byte, 0, end-first)
	if e.codec == media.Opus {
		if c.opus != nil {
			return c.opus[first:end]
		}
		if e.budget.Acquire(ctx, 1) != nil {
			return nil
		}
		defer e.budget.Release(1)
	}
	for frame := first; frame < end; frame++ {
		var samples [frameSize]int16
		if c.samples != nil {
			copy(samples[:], c.samples[frame*frameSize:])
		} else {
			for i, code := range c.muLaw[frame*frameSize : min((frame+1)*frameSize, len(c.muLaw))] {
				samples[i] = g711.DecodeUlawFrame(code)
			}
		}
		block = append(block, e.Append(nil, e.codec, samples[:]))
	}
	return block
}

// Encoder makes the payloads of one stream. The zero Encoder is ready.
type Encoder struct{ opus *opus.Encoder }

// Append encodes 20 ms of samples. It appends nothing for a listener without a codec.
func (e *Encoder) Append(out []byte, codec media.Codec, samples []int16) []byte {
	switch codec {
	case media.PCMU:
		return music.Encode(slices.Grow(out, frameSize), samples, g711.EncodeUlawFrame)
	case media.PCMA:
		return music.Encode(slices.Grow(out, frameSize), samples, g711.EncodeAlawFrame)
	case media.Opus:
		if e.opus == nil {
			e.opus, _ = opus.NewEncoder(opus.WithApplication(opus.ApplicationVoIP), opus.WithBitrate(opusBitrate)) // Both are valid.
		}
		var buffer [maxOpusFrame]byte
		if size, err := e.opus.EncodeSILK(samples, opus.BandwidthNarrowband, buffer[:]); err == nil {
			return append(out, buffer[:size]...)
		}
	case media.NoCodec:
	}
	return out
}

// maxOpusFrame is from RFC 6716 §3.2.1.
const opusBitrate, maxOpusFrame = 20_000, 1276

var silences = sync.OnceValue(func() (all [media.Opus + 1][]byte) {
	for codec := range all {
		all[codec] = new(Encoder).Append(nil, media.Codec(codec), make([]int16, frameSize))
	}
	return all
})

// Silence returns the payload of 20 ms without sound, or nil if there is no codec. The caller does not change it.
func Silence(codec media.Codec) []byte { return silences()[min(codec, media.Opus)] }
