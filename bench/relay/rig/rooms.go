package rig

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"

	"stayline/internal/media"
)

// In a room the first end talks, and the others send silence, which costs the mixer as much.
var silence = bytes.Repeat([]byte{0xff}, len(filler))

func (w workload) seat(ends []End) {
	for i := range ends {
		if e := &ends[i]; w.room > 0 {
			e.Chair, e.payloadType, e.payloadSize, e.cycle = new(i-i%w.room), media.TypePCMU, len(filler), 0
		}
	}
}

func (j Job) seat(e End, spec *media.Spec) {
	if e.Chair != nil {
		spec.Peer, spec.Codecs = netip.AddrPort{}, media.Codecs{Play: media.PCMU}
		spec.Keys.On = true
		spec.Mix = media.Mix{ID: media.NewMixID(fmt.Sprint(*e.Chair)), At: j.Ends[*e.Chair].Anchor.Addr(), Speaks: media.Floor, Hears: media.Floor}
	}
}

// checkMix reports whether a payload is all that the seat should hear, and whether it is that or silence.
func checkMix(payload []byte, seat, chair int) (whole, ok bool) {
	if bytes.Equal(payload, silence) {
		return seat == chair, true
	}
	number := bytes.ReplaceAll(binary.BigEndian.AppendUint32(nil, uint32(chair)), []byte{0x7f}, []byte{0xff}) // Both codes are zero.
	ok = seat != chair && len(payload) == len(filler) && bytes.HasPrefix(payload, number) && bytes.HasPrefix(filler, payload[stampSize:])
	return ok, ok
}
