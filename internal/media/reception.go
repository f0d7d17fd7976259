package media

import (
	"slices"
	"time"
)

// Reception is what an end's RTCP has said, since its anchor's last Report, of the audio that it gets.
type Reception struct {
	// Blocks counts its report blocks.
	Blocks uint32 `cbor:"1,keyasint,omitempty"`
	Losses Losses `cbor:"2,keyasint,omitzero"`
	// RoundTrip is the latest between the anchor and the end; 0 if none was measured.
	RoundTrip time.Duration `cbor:"3,keyasint,omitempty"`
}

// Losses are an end's running counts for its last few streams, newest first. Since they run on, what a lost Report or a
// lost holder had is made up by the end's next report.
type Losses [4]Loss

// Loss is the number of packets that an end has missed of one stream.
type Loss struct {
	SSRC uint32 `cbor:"1,keyasint,omitempty"`
	Lost uint32 `cbor:"2,keyasint,omitempty"`
}

// Note takes a stream's count, and returns how far that has risen. It falls when late packets come, or the end counts afresh.
func (l *Losses) Note(next Loss) (more uint32) {
	i := slices.IndexFunc(l[:], func(known Loss) bool { return known.SSRC == next.SSRC })
	switch {
	case i >= 0:
		more = next.Lost - min(next.Lost, l[i].Lost)
	case next.Lost == 0:
		return 0
	default:
		i, more = len(l)-1, next.Lost
	}
	copy(l[1:], l[:i])
	l[0] = next
	return more
}
