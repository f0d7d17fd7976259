package relay

import (
	"net/netip"
	"slices"
	"time"
)

// Hearing reports whether audio has come from any end in the last second.
func (r *Relay) Hearing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for ip := range r.tenures {
		for a := range r.anchors.On(ip) {
			a.mu.Lock()
			heard, _ := a.heardFromOutside()
			a.mu.Unlock()
			if heard != 0 && now-heard < time.Second {
				return true
			}
		}
	}
	return false
}

// Silence says for how long no audio has come to a held address, and how many ends that should send stopped at the
// start of that. An end that the last holder had heard counts as heard until the address came.
func (r *Relay) Silence(ip netip.Addr) (length time.Duration, ends int) {
	const together = 500 * time.Millisecond
	r.mu.Lock()
	now, came := r.now(), r.tenures[ip].since
	r.mu.Unlock()
	var last time.Duration
	var stops []time.Duration
	for a := range r.anchors.On(ip) {
		a.mu.Lock()
		heard, counts := a.heardFromOutside()
		expected := a.state == installed && a.spec.Breaks() == 0
		if heard == 0 && counts && a.spec.Learnt.Source.IsValid() {
			heard = came
		}
		a.mu.Unlock()
		if last = max(last, heard); heard != 0 && now-heard < together {
			return now - heard, 0
		}
		if expected && heard != 0 {
			stops = append(stops, heard)
		}
	}
	return now - last, len(slices.DeleteFunc(stops, func(at time.Duration) bool { return last-at > together }))
}
