package registrar

import "stayline/internal/sip"

// Sample returns the flows of up to n bindings, from a random one on. It leaves out connections that are gone.
func (r *Registrar) Sample(n int) (flows []sip.Flow) {
	if len(r.entries) == 0 {
		return nil
	}
	const triesEach = 16
	for i, first := 0, r.cfg.Rand.IntN(len(r.entries)); i < min(len(r.entries), triesEach*n) && len(flows) < n; i++ {
		if flow := r.entries[(first+i)%len(r.entries)].Flow; flow.Transport == sip.UDP || r.cfg.Flows == nil || r.cfg.Flows.Connected(flow) {
			flows = append(flows, flow)
		}
	}
	return flows
}
