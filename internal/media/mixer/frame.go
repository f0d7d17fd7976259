package mixer

import (
	"encoding/binary"

	"stayline/internal/media"
)

// Frame is what an anchor sends to its mixer, or gets from it. One from an anchor may have no payload, and then only keeps the seat.
//
//	byte 0    16       17      18     19      20     24          28
//	     id | speaks | hears | play | codec | SSRC | timestamp | payload
type Frame struct {
	ID            media.MixID
	Speaks, Hears media.MixChannels
	// Play is the codec that the end wants, and Codec that of the payload.
	Play, Codec media.Codec
	// SSRC and Timestamp are those of the end's RTP. A mixer's Timestamp counts its frames.
	SSRC, Timestamp uint32
	Payload         []byte
}

// HeaderSize is what comes before the payload.
const HeaderSize = 28

// AppendTo encodes the frame.
func (f *Frame) AppendTo(b []byte) []byte {
	b = append(append(b, f.ID[:]...), byte(f.Speaks), byte(f.Hears), byte(f.Play), byte(f.Codec))
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, f.SSRC), f.Timestamp), f.Payload...)
}

// Parse returns a frame that shares the memory.
func Parse(b []byte) (_ Frame, ok bool) {
	if len(b) < HeaderSize {
		return Frame{}, false
	}
	return Frame{
		ID: media.MixID(b), Speaks: media.MixChannels(b[16]), Hears: media.MixChannels(b[17]), Play: media.Codec(b[18]), Codec: media.Codec(b[19]),
		SSRC: binary.BigEndian.Uint32(b[20:]), Timestamp: binary.BigEndian.Uint32(b[24:]), Payload: b[HeaderSize:],
	}, true
}
