package call

import (
	"net/netip"
	"time"
)

// A phone may send every request to its outbound proxy, whatever our Contact, and nothing shows that beforehand.
// While that proxy is a fixed address that is gone, the phone's next re-INVITE times out and ends the call. Its 491 to
// one of ours is the only sign, so it gets one often enough for a new dialog to come in time.

// proxyCheckEvery leaves 8 of a transaction's 32 s for the new dialog and for lost packets.
const proxyCheckEvery = 24 * time.Second

// proxy is the fixed address that a phone had, until it sends a request that arrives.
type proxy struct {
	IP  netip.Addr `cbor:"1,keyasint"`
	Due time.Time  `cbor:"2,keyasint,omitzero"`
}

// leaveProxy notes that a phone is now sent its requests from another address than its own.
func (l *leg) leaveProxy(ip netip.Addr) {
	if l.isPhone() && !l.Proxy.IP.IsValid() {
		l.Proxy.IP = ip
	}
}

func (s *step) proxyGone(l *leg) bool { return l.Proxy.IP.IsValid() && !s.View.Reachable(l.Proxy.IP) }

func (s *step) tickProxy(l *leg) {
	if l.State != up || !l.TakesReplaces || !s.proxyGone(l) {
		l.Proxy.Due = time.Time{}
		return
	}
	if s.expired(&l.Proxy.Due) {
		l.Owed = true
	}
	if l.Proxy.Due.IsZero() {
		l.Proxy.Due = s.Now.Add(proxyCheckEvery)
	}
}
