package path

import (
	"net/netip"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/sip/txn"
)

// proxyCheckEvery leaves 8 of a transaction's 32 s for a new dialog and for lost packets.
const proxyCheckEvery = 24 * time.Second

// Proxy is the fixed address that a phone had, until it sends a request that arrives.
//
// A phone may send every request to its outbound proxy, whatever our Contact, and nothing shows that beforehand.
// While that proxy is a fixed address that is gone, the phone's next re-INVITE times out and ends the call. Its 491 to
// one of ours is the only sign, so it gets one often enough for a new dialog to come in time.
type Proxy struct {
	IP  netip.Addr `cbor:"1,keyasint"`
	Due time.Time  `cbor:"2,keyasint,omitzero"`
}

// Leave notes that the phone is now sent its requests from another address than the given one.
func (p *Proxy) Leave(ip netip.Addr) {
	if !p.IP.IsValid() {
		p.IP = ip
	}
}

// Gone reports whether the phone may be sending to an address that is out of service.
func (p *Proxy) Gone(view *cluster.View) bool { return p.IP.IsValid() && !view.Reachable(p.IP) }

// CheckDue reports whether it is time for the next such re-INVITE. It sets no time while none is wanted.
func (p *Proxy) CheckDue(now time.Time, wanted bool) bool {
	if !wanted {
		p.Due = time.Time{}
		return false
	}
	due := txn.Expired(&p.Due, now)
	if p.Due.IsZero() {
		p.Due = now.Add(proxyCheckEvery)
	}
	return due
}
