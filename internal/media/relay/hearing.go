package relay

import "time"

// Hearing reports whether audio has come from any end in the last second.
func (r *Relay) Hearing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for ip := range r.tenures {
		for a := range r.anchors.On(ip) {
			a.mu.Lock()
			heard := a.heard
			a.mu.Unlock()
			if heard != 0 && now-heard < time.Second {
				return true
			}
		}
	}
	return false
}
