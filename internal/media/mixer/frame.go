package mixer

import (
	"encoding/binary"

	"stayline/internal/media"
)

// Frame is what an anchor sends to its mixer, or gets from it. One from an anchor may have no payload, and then only keeps the seat.
//
//	byte 0    16       17      18     19      20     24          28
//	     id | speaks | hears | play | codec | SSRC | timestamp | payload
//
// The flags Records and Sifted are the highest bits of hears, and Missed is that of the codec.
type Frame struct {
	ID            media.MixID
	Speaks, Hears media.MixChannels
	// Play is the codec that the end wants, and Codec that of the payload.
	Play, Codec media.Codec
	// SSRC and Timestamp are those of the end's RTP, or else its anchor's Account. A mixer's Timestamp counts its frames,
	// and its SSRC has the Lack.
	SSRC, Timestamp uint32
	// An anchor that Records is sent a second frame with each that has Unrecorded speech. That one is Sifted of it, and is not played.
	Records, Sifted bool
	// Missed says, beside an Account, that the end's silence is not explained. It needs level 4.
	Missed  bool
	Payload []byte
}

const recordsFlag, siftedFlag, missedFlag = 0x80, 0x40, 0x80

// Lack returns the last stretch in which a mixer's frames lacked some party's speech, as their Timestamps. Several frames repeat it.
// One that reaches to the frame itself is still open, and is void if the next frames have none.
func (f *Frame) Lack() (from, until uint32) {
	return f.Timestamp - f.SSRC>>16, f.Timestamp - f.SSRC&0xffff
}

func (f *Frame) setLack(lack stretch, now int) {
	if !lack.empty() {
		f.SSRC = uint32(now-lack.from)<<16 | uint32(now-lack.until)
	}
}

// HeaderSize is what comes before the payload.
const HeaderSize = 28

// AppendTo encodes the frame.
func (f *Frame) AppendTo(b []byte) []byte {
	hears := byte(f.Hears)
	if f.Records {
		hears |= recordsFlag
	}
	if f.Sifted {
		hears |= siftedFlag
	}
	codec := byte(f.Codec)
	if f.Missed {
		codec |= missedFlag
	}
	b = append(append(b, f.ID[:]...), byte(f.Speaks), hears, byte(f.Play), codec)
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, f.SSRC), f.Timestamp), f.Payload...)
}

// Parse returns a frame that shares the memory.
func Parse(b []byte) (_ Frame, ok bool) {
	if len(b) < HeaderSize {
		return Frame{}, false
	}
	return Frame{
		ID: media.MixID(b), Speaks: media.MixChannels(b[16]), Hears: media.MixChannels(b[17] &^ (recordsFlag | siftedFlag)),
		Records: b[17]&recordsFlag != 0, Sifted: b[17]&siftedFlag != 0, Play: media.Codec(b[18]), Codec: media.Codec(b[19] &^ missedFlag),
		Missed: b[19]&missedFlag != 0, SSRC: binary.BigEndian.Uint32(b[20:]), Timestamp: binary.BigEndian.Uint32(b[24:]), Payload: b[HeaderSize:],
	}, true
}
