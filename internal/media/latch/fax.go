package latch

import (
	"net/netip"
	"time"
)

// AdmitFax is AdmitRTP for T.38, whose packets name no stream, and whose ends take turns at being silent. So a phone's source
// gives way only to the very address in its SDP.
func (l *Latch) AdmitFax(from netip.AddrPort, now time.Duration) bool {
	if from != l.source {
		vacant := !l.source.IsValid() || l.carrier && now-l.heard >= yieldTime
		if !l.Considers(from) || from != l.remote && (!vacant || from == l.outgoing) {
			return false
		}
		l.latch(from, stream{})
	}
	l.heard = now
	return true
}
