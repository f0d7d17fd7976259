package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"stayline/internal/lab/trace"
)

// result is what the ends that were talking at the fault heard from then on.
type result struct {
	silences []time.Duration // Each end's longest, in order.
	unended  int             // Ends whose audio never came back.
	stale    uint64
	labLate  time.Duration
}

func (r result) String() string {
	ms := func(share float64) int64 { return r.silences[int(share*float64(len(r.silences)-1))].Milliseconds() }
	return fmt.Sprintf("calls %d  silence ms: median %d, p99 %d, worst %d  ends never resumed %d  stale packets %d  lab late %d ms",
		len(r.silences)/2, ms(0.5), ms(0.99), ms(1), r.unended, r.stale, r.labLate.Milliseconds())
}

func summarize(log io.Reader, fault time.Time) (r result, err error) {
	const undisturbed, longGap = 20 * time.Millisecond, time.Second
	at := trace.At(fault)
	gaps, talking := map[trace.EndID][]*trace.Gap{}, map[trace.EndID]bool{}
	for event, err := range trace.Read(log) {
		switch {
		case err != nil:
			return r, err
		case event.Gap != nil && event.Gap.To > at:
			gaps[event.Gap.End] = append(gaps[event.Gap.End], event.Gap)
		case event.End != nil && event.End.Answered != 0 && event.End.Answered < at && event.End.Ended > at:
			talking[event.End.ID] = true
			r.stale += event.End.Audio.Stale
		case event.Progress != nil && event.At > at:
			r.labLate = max(r.labLate, event.Progress.AudioLate)
		}
	}
	for end := range talking {
		longest := undisturbed
		for _, gap := range gaps[end] {
			longest = max(longest, gap.Silence)
			if gap.Open && gap.Silence > longGap {
				r.unended++
			}
		}
		r.silences = append(r.silences, longest)
	}
	if len(r.silences) == 0 {
		return r, errors.New("no call was up at the fault")
	}
	slices.Sort(r.silences)
	return r, nil
}
