package trunk

import (
	"maps"
	"time"

	"stayline/internal/provision/directory"
)

const (
	// usualPulsed bounds the requests that silent calls cost a carrier, which may have thousands.
	usualPulsed = 64
	// A carrier that limits our requests gets one dialog pulsed for so many a second. That takes a quarter of them.
	ratePerPulsed = 6
	// pulseKept is how long a dialog keeps its share without asking again, if it has a whole place.
	pulseKept = 3 * time.Second
	// Each change between a whole place and a share costs its call a save. So places stay shared for sharedFor, at leastShared.
	sharedFor, leastShared = time.Minute, 1.01
)

// pulsed are the dialogs of one trunk that want pulses.
type pulsed struct {
	askedAt     map[string]time.Time
	sweepAt     time.Time
	sharedUntil time.Time
}

// PulseCrowd returns how many of the trunk's silent dialogs take turns at each of its places for frequent probes. That is at least 1, or
// 0 if it has no places. A dialog counts for as long as it asks. Phones share the places of the empty name.
func (m *Manager) PulseCrowd(name, dialog string, now time.Time) float64 {
	if m.dir == nil {
		return 0
	}
	spec, known := m.dir.Trunk(name)
	places := m.mostPulsed(spec)
	if !known && name != "" || places == 0 {
		return 0
	}
	if m.pulsed[name] == nil {
		m.pulsed[name] = &pulsed{askedAt: map[string]time.Time{}}
	}
	return m.pulsed[name].crowd(dialog, places, now)
}

func (p *pulsed) crowd(dialog string, places int, now time.Time) float64 {
	if p.askedAt[dialog] = now; !now.Before(p.sweepAt) {
		kept := min(pulseKept*time.Duration(1+len(p.askedAt)/places), sharedFor)
		maps.DeleteFunc(p.askedAt, func(_ string, at time.Time) bool { return now.Sub(at) > kept })
		p.sweepAt = now.Add(time.Second)
	}
	if len(p.askedAt) > places {
		p.sharedUntil = now.Add(sharedFor)
	}
	if now.Before(p.sharedUntil) {
		return max(leastShared, float64(len(p.askedAt))/float64(places))
	}
	return 1
}

// mostPulsed returns this server's number of places.
func (m *Manager) mostPulsed(spec directory.Trunk) int {
	switch {
	case spec.MaxProbedCalls != nil:
		return *spec.MaxProbedCalls
	case spec.ReinvitesPerSecond == 0:
		return usualPulsed
	}
	servers, _ := m.rank()
	return min(usualPulsed, int(spec.ReinvitesPerSecond)/ratePerPulsed/servers)
}
