package relay

import (
	"fmt"
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media/engine/ring"
	"stayline/internal/media/engine/sockets"
)

// tenure is this relay's time with an address.
type tenure struct {
	held     bool
	since    time.Duration // Of the Expect, the Hold or the Release.
	expected time.Duration // Of the last Expect that followed.
	released ident.Epoch   // That of the address at the Release.
	heir     ident.Incarnation
	pending  *pendingMove // Set by the Release.
	until    clock.Boot   // Of the loan, if it is held as a standby.
}

// SetView implements media.Relay.
func (r *Relay) SetView(view *cluster.View) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.view = view
	r.voidPendingMoves()
	r.publishRoutes()
}

// Await says that a server's lease has run out. For as long as packets keep, those for its addresses wait here for
// the heirs, since it could not send them on.
func (r *Relay) Await(lapsed ident.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lapsed == nil {
		r.lapsed = map[ident.Incarnation]bool{}
	}
	if r.lapsed[lapsed] {
		return
	}
	r.lapsed[lapsed] = true
	r.publishPlaces(r.heldBy(lapsed)...)
	r.timer.after(parkTime, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.lapsed, lapsed)
		r.publishPlaces(r.heldBy(lapsed)...)
	})
}

func (r *Relay) heldBy(holder ident.Incarnation) (ips []netip.Addr) {
	for ip, address := range r.view.Addresses {
		if address.Holder == holder {
			ips = append(ips, ip)
		}
	}
	return ips
}

// Expect takes in the audio of an address that is likely to be held soon, and treats it like that of one which has
// left: it waits, or goes to the server that the view names.
func (r *Relay) Expect(ip netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t, known := r.tenures[ip]; known && !t.held {
		t.expected = r.now()
		r.tenures[ip] = t
	}
	if _, known := r.tenures[ip]; known || r.closed || !ip.IsValid() || r.engine.Hold(ip) != nil {
		return
	}
	r.tenures[ip] = tenure{since: r.now()}
	r.publishPlaces(ip)
	r.crew.brace()
}

// ExpectAhead is Expect for an address that the network will deliver here before its hand-over is written. An engine that
// is deaf to an address which the machine lacks then has the time to listen for it in another way.
func (r *Relay) ExpectAhead(ip netip.Addr) {
	r.Expect(ip)
	r.mu.Lock()
	defer r.mu.Unlock()
	deaf, is := r.engine.(*sockets.Engine)
	if t, known := r.tenures[ip]; is && known && !t.held && !r.closed {
		// Without the privilege no arrival is seen either, and so the hand-over goes first.
		_ = deaf.Overhear(ip, ring.AudioIn(r.config.Media.FirstPort, r.config.Media.LastPort))
	}
}

// Hold implements media.Relay.
func (r *Relay) Hold(ip netip.Addr) error { return r.hold(ip, 0) }

func (r *Relay) hold(ip netip.Addr, until clock.Boot) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.closed:
		return fmt.Errorf("hold %s: the relay is closed", ip)
	case ip == r.config.Endpoint.Addr() && overlaps(r.config.Media, r.config.Endpoint.Port(), int(ident.PortCount)):
		return fmt.Errorf("hold %s: the audio ports include those of the node's endpoint", ip)
	case r.tenures[ip].held:
		r.extend(ip, until)
		return nil
	}
	if _, lingers := r.tenures[ip]; lingers {
		r.endYield(ip)
	}
	// They outlast the tenure, and know nothing of the time since. On loopback, too, only a socket newer than the last
	// holder's gets the packets.
	r.discardReleased(ip)
	if err := r.engine.Hold(ip); err != nil {
		return fmt.Errorf("hold %s: %w", ip, err)
	}
	r.tenures[ip] = tenure{held: true, since: r.now(), until: until}
	r.publishPlaces(ip)
	if r.view.Addresses[ip].Epoch > 1 || until != 0 {
		r.crew.brace()
	}
	for a := range r.anchors.On(ip) {
		r.openSoon(a)
	}
	return nil
}

// Release implements media.Relay.
func (r *Relay) Release(ip netip.Addr, heir ident.Incarnation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.tenures[ip].held {
		return
	}
	r.disband(ip)
	r.tenures[ip] = tenure{since: r.now(), released: r.routes.Load().ownEpoch(ip), heir: heir, pending: &pendingMove{}}
	r.voidPendingMoves()
	if span := r.permitTime(); span > 0 && heir != 0 {
		for a := range r.anchors.On(ip) {
			a.release(r.now() + span)
		}
	}
	r.publishRoutes()
	for a := range r.anchors.On(ip) {
		if a.state != installed {
			r.retire(a, released, lingerTime)
		}
	}
}

// endYield retires the anchors that went on relaying after their address's Release.
func (r *Relay) endYield(ip netip.Addr) {
	for a := range r.anchors.On(ip) {
		if a.state == installed {
			r.retire(a, released, lingerTime)
		}
	}
}
