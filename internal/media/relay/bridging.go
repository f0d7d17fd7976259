package relay

// Bridging implements media.Relay.
func (r *Relay) Bridging() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ip, t := range r.tenures {
		for a := range r.anchors.On(ip) {
			if t.held && a.state == installed && a.spec.Bridges() {
				return true
			}
		}
	}
	return false
}
