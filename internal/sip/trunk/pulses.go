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
	// pulseKept is how long a dialog keeps its place without asking again.
	pulseKept = 3 * time.Second
)

// pulsed has the time at which each of a trunk's dialogs last asked for its place.
type pulsed map[string]time.Time

// MayPulse reports whether one of the trunk's dialogs may be probed more than once a second. Phones share the places of
// the empty name.
func (m *Manager) MayPulse(name, dialog string, now time.Time) bool {
	if m.dir == nil {
		return false
	}
	spec, known := m.dir.Trunk(name)
	if !known && name != "" {
		return false
	}
	if m.pulsed[name] == nil {
		m.pulsed[name] = pulsed{}
	}
	places, most := m.pulsed[name], m.mostPulsed(spec)
	if delete(places, dialog); len(places) >= most {
		maps.DeleteFunc(places, func(_ string, at time.Time) bool { return now.Sub(at) > pulseKept })
	}
	if len(places) >= most {
		return false
	}
	places[dialog] = now
	return true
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
