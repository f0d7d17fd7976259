package relay

import (
	"fmt"
	"net/netip"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/ident"
)

// yieldTime bounds how long audio goes on after Yield. It covers a store write, but not an election.
const yieldTime = 200 * time.Millisecond

// tenure is this relay's time with an address.
type tenure struct {
	held  bool
	since time.Duration // Of the Hold, or of the Release.
	// Yields says that it ends as soon as the address has another epoch than this one.
	yields bool
	epoch  ident.Epoch
}

// SetView implements media.Relay.
func (r *Relay) SetView(view *cluster.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.view = view
	for ip, t := range r.tenures {
		if t.yields && view.Addresses[ip].Epoch != t.epoch {
			r.release(ip)
		}
	}
	r.publishRoutes()
}

// Hold implements media.Relay.
func (r *Relay) Hold(ip netip.Addr) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tenures[ip].yields {
		r.release(ip)
	}
	switch {
	case r.closed:
		return fmt.Errorf("hold %s: the relay is closed", ip)
	case !ip.Is4():
		return fmt.Errorf("hold %s: a service address must be IPv4", ip)
	case ip == r.config.Endpoint.Addr() && overlaps(r.config.Media, r.config.Endpoint.Port(), int(ident.PortCount)):
		return fmt.Errorf("hold %s: the audio ports include those of the node's endpoint", ip)
	case r.tenures[ip].held:
		return nil
	}
	if _, lingers := r.tenures[ip]; lingers {
		r.discardReleased(ip) // On loopback, only a socket newer than the last holder's gets the packets.
	}
	if err := r.engine.Hold(ip); err != nil {
		return fmt.Errorf("hold %s: %w", ip, err)
	}
	r.tenures[ip] = tenure{held: true, since: r.now()}
	r.publishRoutes()
	for a := range r.anchors.On(ip) {
		r.openSoon(a)
	}
	return nil
}

// Release implements media.Relay.
func (r *Relay) Release(ip netip.Addr) {
	r.mu.Lock()
	r.release(ip)
	r.mu.Unlock()
	r.crew.awaitPasses()
	r.musician.awaitPass()
}

// Yield is Release for a handover. The anchors go on as they are until the view shows the address's next
// epoch, and for yieldTime at most, so that callers do not hear the wait for the store. Each packet still
// passes one holder's anchor only.
func (r *Relay) Yield(ip netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tenures[ip]
	if !t.held || t.yields {
		return
	}
	t.yields, t.epoch = true, r.view.Addresses[ip].Epoch
	r.tenures[ip] = t
	// The anchors keep the deadline themselves, since a timer may run after the packets that follow a freeze.
	until := r.now() + yieldTime
	for a := range r.anchors.On(ip) {
		a.mu.Lock()
		a.until = until
		a.mu.Unlock()
	}
	time.AfterFunc(yieldTime, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.tenures[ip] == t {
			r.release(ip)
		}
	})
}

// serves reports whether anchors may be opened on the address.
func (t tenure) serves() bool { return t.held && !t.yields }

func (r *Relay) release(ip netip.Addr) {
	if r.tenures[ip].held {
		r.tenures[ip] = tenure{since: r.now()}
		r.publishRoutes()
		for a := range r.anchors.On(ip) {
			r.retire(a, released, lingerTime)
		}
	}
}
