package call

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/call/leg"
)

const (
	// longestCut is how long calls wait for a server that reaches no end. Its few ends may instead all have gone.
	longestCut = 10 * time.Minute
	// acknowledgeEvery gives each 200 that we cannot hear two ACKs in its time.
	acknowledgeEvery = 12 * time.Second
)

// cut is a time in which the holder of an end's address reaches no end, and nobody replaces it, as when all servers lose
// their uplink. Unreached dates it, but only when it is over.
type cut struct {
	// since and seenAt are the call's first and last step in it.
	since, seenAt time.Time
	legs          []LegID // Those that were cut off at seenAt.
}

// allowForCut comes before the timers of every step. While an end is cut off, and once more afterwards, all that waits for
// it begins its time anew. So nothing runs out that could not have been answered.
func (s faults) allowForCut() {
	was := s.cut
	s.cut = cut{}
	for _, l := range s.Legs {
		if s.isCutOff(l) {
			s.cut = cut{since: cmp.Or(was.since, s.Now), seenAt: s.Now, legs: append(s.cut.legs, l.ID)}
		}
	}
	began, last := cmp.Or(was.since, s.cut.since), cmp.Or(was.seenAt, s.Now)
	if began.IsZero() || s.Now.Sub(began) > longestCut {
		return
	}
	for _, l := range s.Legs {
		if slices.Contains(s.cut.legs, l.ID) || slices.Contains(was.legs, l.ID) {
			s.waitFor(l, last)
		}
		if slices.Contains(s.cut.legs, l.ID) && s.Now.Sub(began)/acknowledgeEvery > last.Sub(began)/acknowledgeEvery {
			s.On(l).Recovery().AcknowledgeUnseen()
		}
	}
	if forgotten := began.Add(callerWaits - cutOffNoticed); s.Now.After(forgotten) && !last.After(forgotten) && !s.outlastsOutages() {
		s.outlastCaller()
	}
}

func (s faults) isCutOff(l *leg.Leg) bool {
	holder := s.View.Servers[s.View.Addresses[l.Path.Flow.Local.Addr()].Holder]
	return holder.CutOff() && !holder.Fenced
}

// waitFor leaves out a callee that has yet to respond. Its call is better served by the next that can be tried.
func (s faults) waitFor(l *leg.Leg, since time.Time) {
	if l.Calling() && !isProceeding(l) {
		return
	}
	if l.Unconfirmed() {
		l.In.Outages += s.Now.Sub(since)
	}
	s.On(l).Recovery().WaitOutCut()
}
