package mixer

import (
	"github.com/pion/opus"
	"github.com/zaf/g711"

	"stayline/internal/media"
	"stayline/internal/media/playback"
)

// maxSamples is the most in one packet: 120 ms, which is Opus's limit (RFC 6716 §3.2.5).
const maxSamples = 6 * frameSize

// decoder reads one end's packets.
type decoder struct{ opus *opus.Decoder }

// decode returns no samples for a packet that is not valid.
func (d *decoder) decode(buffer *[maxSamples]int16, codec media.Codec, payload []byte) []int16 {
	law := g711.DecodeUlawFrame
	switch codec {
	case media.PCMU:
	case media.PCMA:
		law = g711.DecodeAlawFrame
	case media.Opus:
		return d.decodeOpus(buffer, payload)
	default:
		return nil
	}
	samples := buffer[:min(len(payload), maxSamples)]
	for i := range samples {
		samples[i] = law(payload[i])
	}
	return samples
}

func (d *decoder) decodeOpus(buffer *[maxSamples]int16, payload []byte) []int16 {
	defer func() { // One end's packet must not cost the other seats their frame.
		if recover() != nil {
			d.opus = nil
		}
	}()
	if d.opus == nil {
		made, _ := opus.NewDecoderWithOutput(media.SampleRate, 1) // Both are valid.
		d.opus = &made
	}
	count, err := d.opus.DecodeToInt16(payload, buffer[:])
	if err != nil {
		return nil
	}
	return buffer[:count]
}

// output is one stream that a mix makes.
type output struct {
	speaks media.MixChannels
	hears  media.MixChannels
	codec  media.Codec

	encoder playback.Encoder
	samples [frameSize]int16
	frame   uint32
	payload []byte
}

// encode returns the load of that.
func (o *output) encode(samples [frameSize]int16, codec media.Codec) (load int) {
	o.samples = samples
	if o.payload = o.encoder.Append(o.payload[:0], codec, o.samples[:]); codec == media.Opus {
		return encoderLoad
	}
	return 0
}
