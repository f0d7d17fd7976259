package transport

import (
	"time"

	"stayline/internal/base/clock"
)

// longestBackOff is the most that TCP waits between two tries.
const longestBackOff = 2 * time.Minute

// lastOutage returns the last time in which nothing could leave, because the gate was shut or the process paused.
func (t *Transport) lastOutage() (from, to clock.Boot, over bool) {
	if !t.cfg.Gate.Open() {
		return 0, 0, false
	}
	from, to = t.outages.last(clock.BootNow())
	return from, to, true
}

// excusesPeers reports whether a peer's delay may be our own doing. No ACK leaves in an outage, and both kernels then
// back off for up to as long again.
func (t *Transport) excusesPeers() bool {
	from, to, over := t.lastOutage()
	return !over || to != 0 && clock.BootNow().Sub(to) < min(to.Sub(from), longestBackOff)+messageTimeout
}
