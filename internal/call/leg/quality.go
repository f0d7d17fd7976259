package leg

import (
	"slices"

	"stayline/internal/media"
)

// Quality sums up an anchor's reports.
type Quality struct {
	// Packets, Lost and Jitter are of the audio that came from the end. Jitter is the sum over packets, in microseconds.
	Packets uint64 `cbor:"1,keyasint,omitempty"`
	Lost    uint64 `cbor:"2,keyasint,omitempty"`
	Jitter  uint64 `cbor:"3,keyasint,omitempty"`
	// Reported is of the audio that went to it.
	Reported Reported `cbor:"140,keyasint,omitzero" level:"1"`
}

// Reported sums up the end's own RTCP.
type Reported struct {
	Blocks uint64       `cbor:"1,keyasint,omitempty"`
	Lost   uint64       `cbor:"2,keyasint,omitempty"`
	Losses media.Losses `cbor:"3,keyasint,omitzero"` // As far as Lost has them.
	// RoundTrips counts those that were measured, and RoundTripSum is in microseconds.
	RoundTrips   uint64 `cbor:"4,keyasint,omitempty"`
	RoundTripSum uint64 `cbor:"5,keyasint,omitempty"`
}

// JitterMS is the mean.
func (q *Quality) JitterMS() float64 { return float64(q.Jitter/max(q.Packets, 1)) / 1000 }

// RoundTripMS is the mean.
func (r *Reported) RoundTripMS() float64 { return float64(r.RoundTripSum/max(r.RoundTrips, 1)) / 1000 }

func (q *Quality) add(r *media.Report) {
	q.Packets += uint64(r.Packets)
	q.Lost += uint64(r.Lost)
	q.Jitter += uint64(r.Packets) * uint64(r.Jitter.Microseconds())
	q.Reported.add(r.Reception)
}

func (r *Reported) add(news media.Reception) {
	r.Blocks += uint64(news.Blocks)
	for _, loss := range slices.Backward(news.Losses[:]) {
		if loss != (media.Loss{}) {
			r.Lost += uint64(r.Losses.Note(loss))
		}
	}
	if news.RoundTrip > 0 {
		r.RoundTrips++
		r.RoundTripSum += uint64(news.RoundTrip.Microseconds())
	}
}
