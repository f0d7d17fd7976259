package link

import (
	"slices"
	"time"
)

const (
	// BriskProbes is the time between probes while any is missing.
	BriskProbes = 20 * time.Millisecond
	// A probe is missing when it is missingAfter later than the round trip, and lost after lostAfter unless its answer comes later still.
	missingAfter = 90 * time.Millisecond
	lostAfter    = 400 * time.Millisecond
	// A link is bad once it has lost badShare of its round trips, and at least badCount, over some slices of time
	// of which each had a loss. A short outage is in too few slices, and 1% of loss each way gives such a count
	// once in years. It is good again after goodRun answers in a row.
	sliceTime, sliceCount = 500 * time.Millisecond, 3
	badShare, badCount    = 0.2, 14
	goodRun               = 20
	// A link is silent once its last silentCount probes or more are overdue, the first of them by silentAfter.
	silentCount, silentAfter = 3, 180 * time.Millisecond
)

// Meter judges a link by which probes are answered. Times are monotonic. The zero Meter has a good link.
type Meter struct {
	probes []probe // The latest, oldest first.
	next   uint32
	bad    bool
	trip   time.Duration // The shortest of the latest round trips.
}

type probe struct {
	sent     time.Duration
	answered bool
	took     time.Duration
}

// need is how much brisk probes would tell of a link.
type need uint8

// The needs, the greatest first.
const (
	inDoubt need = iota // A probe is missing, or the link is bad and may be mending.
	dead                // It is bad, and answers nothing.
	sound
)

func (m *Meter) need(now time.Duration) need {
	switch {
	case m.bad && m.Silent(now):
		return dead
	case m.bad || slices.ContainsFunc(m.probes, func(p probe) bool { return !p.answered && now-p.sent > missingAfter+m.RoundTrip() }):
		return inDoubt
	}
	return sound
}

// probe returns the number of the probe to send now, if one is due. They go every calm time, but for the few that
// show whether a link has fallen silent.
func (m *Meter) probe(now, calm time.Duration) (number uint32, due bool) {
	m.probes = slices.DeleteFunc(m.probes, func(p probe) bool { return now-p.sent >= lostAfter+sliceCount*sliceTime })
	if overdue, longest := m.overdue(now); overdue < silentCount && longest > missingAfter {
		calm = 0
	}
	if len(m.probes) > 0 && now-m.probes[len(m.probes)-1].sent < calm {
		return 0, false
	}
	m.probes, m.next = append(m.probes, probe{sent: now}), m.next+1
	return m.next, true
}

// Answered notes the answer to a probe.
func (m *Meter) Answered(number uint32, now time.Duration) {
	if age := m.next - number; age < uint32(len(m.probes)) {
		answered := &m.probes[len(m.probes)-1-int(age)]
		answered.answered, answered.took = true, max(0, now-answered.sent)
		m.trip = answered.took
		for _, p := range m.probes {
			if p.answered {
				m.trip = min(m.trip, p.took)
			}
		}
	}
}

// RoundTrip returns the shortest of the latest round trips. A link that has fallen silent keeps its last.
func (m *Meter) RoundTrip() time.Duration { return min(m.trip, lostAfter) }

// Silent reports whether the link has just now stopped answering. That is known sooner than that it is bad, and proves less.
func (m *Meter) Silent(now time.Duration) bool {
	overdue, longest := m.overdue(now)
	return overdue >= silentCount && longest >= silentAfter
}

// overdue counts the probes since the last that was answered, and says how late the first of them is.
func (m *Meter) overdue(now time.Duration) (overdue int, longest time.Duration) {
	for _, p := range slices.Backward(m.probes) {
		if p.answered {
			break
		}
		if longest = now - p.sent - m.RoundTrip(); longest > BriskProbes {
			overdue++
		}
	}
	return overdue, longest
}

// Reset forgets what has been measured, as after a time in which this server could not send.
func (m *Meter) Reset() { m.probes, m.bad = m.probes[:0], false }

// Judge returns the share of lost probes, and whether the link is bad.
func (m *Meter) Judge(now time.Duration) (loss float64, bad bool) {
	var lostIn [sliceCount]int
	sent, lost, run := 0, 0, 0
	for _, p := range m.probes {
		age := now - p.sent - lostAfter
		switch {
		case p.answered:
			run++
		case now-p.sent > missingAfter+m.RoundTrip():
			run = 0
		}
		if age >= 0 && age < sliceCount*sliceTime {
			if sent++; !p.answered {
				lost++
				lostIn[age/sliceTime]++
			}
		}
	}
	loss = float64(lost) / float64(max(1, sent))
	m.bad = run < goodRun && (m.bad || lost >= badCount && loss >= badShare && !slices.Contains(lostIn[:], 0))
	return loss, m.bad
}
