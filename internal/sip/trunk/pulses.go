package trunk

import (
	"maps"
	"time"
)

const (
	// maxPulsed bounds the requests that silent calls cost a carrier, which may have thousands.
	maxPulsed = 8
	// pulseKept is how long a dialog keeps its place without asking again.
	pulseKept = 3 * time.Second
)

// pulsed has the time at which each of a trunk's dialogs last asked for its place.
type pulsed map[string]time.Time

// MayPulse reports whether one of the trunk's dialogs may be probed more than once a second. None may if the carrier limits our requests.
func (m *Manager) MayPulse(name, dialog string, now time.Time) bool {
	if m.dir == nil {
		return false
	}
	if spec, known := m.dir.Trunk(name); !known || spec.ReinvitesPerSecond != 0 {
		return false
	}
	if m.pulsed[name] == nil {
		m.pulsed[name] = pulsed{}
	}
	places := m.pulsed[name]
	maps.DeleteFunc(places, func(other string, at time.Time) bool { return other == dialog || now.Sub(at) > pulseKept })
	if len(places) == maxPulsed {
		return false
	}
	places[dialog] = now
	return true
}
