package interop

import (
	"slices"
	"sync"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/recording"
)

const frameTime = 20 * time.Millisecond

// lulls are the times in which a phone sent nothing, as when its machine stalled. A recording takes those for silence.
type lulls [][2]time.Time

// watchLulls returns a function that stops watching, and gives them.
func (p *phone) watchLulls() func() lulls {
	var seen lulls
	var last time.Time
	stop, err := p.site.net.Capture(p.host, func(frame network.Frame) {
		if frame.Protocol != "udp" || frame.To.Port() == p.Server.Port() {
			return
		}
		if !last.IsZero() && frame.At.Sub(last) > 3*frameTime {
			seen = append(seen, [2]time.Time{last, frame.At})
		}
		last = frame.At
	})
	nettest.Must(p.t, err)
	stop = sync.OnceFunc(stop)
	p.t.Cleanup(stop)
	return func() lulls { stop(); return seen }
}

// near sums those that could lie at a time in the file, which may place a packet a second from its arrival.
func (all lulls) near(at time.Time) (sum time.Duration) {
	for _, lull := range all {
		if lull[0].Sub(at) < time.Second && at.Sub(lull[1]) < time.Second {
			sum += lull[1].Sub(lull[0])
		}
	}
	return sum
}

// requireHolesListed holds each silence of a channel, between two times, to a listed gap or a lull. The phones never stop their tones.
func (s *site) requireHolesListed(made recording.CallRecording, channel string, frames [][]byte, from, until time.Time, excuses lulls) {
	s.t.Helper()
	const leastListed = 100 * time.Millisecond
	var unlisted time.Duration
	for i, frame := range frames {
		offset := time.Duration(i) * frameTime
		at, listed := made.At.Add(offset), slices.ContainsFunc(made.Gaps, func(gap recording.ListedGap) bool {
			return (gap.Channel == channel || gap.Channel == "both") && gap.OffsetMS < (offset+frameTime).Milliseconds() && offset.Milliseconds() < gap.OffsetMS+gap.LengthMS
		})
		if unlisted += frameTime; listed || at.Before(from) || at.After(until) || slices.Max(frame) != 0 {
			unlisted = 0
		}
		if unlisted > leastListed+excuses.near(at) {
			s.t.Errorf("the %s's channel has a hole at %v that is not listed", channel, offset-unlisted+frameTime)
			return
		}
	}
}
