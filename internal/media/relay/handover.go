package relay

import (
	"time"

	"stayline/internal/base/config"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/link"
)

// A planned move of an address makes no gap. Every packet goes to its next holder, which hands back those for an
// anchor that it has had no order for, and the last holder relays only these. So each packet passes one of the two,
// and the first order that the next holder gets, be it an answer, a hold or a hang-up, ends the old anchor's work.
// Between far servers, permits.go spares most packets the way there and back.
// Only media.YieldTime ends that sooner, for an anchor whose order never comes.

// handover is the planned move that began an address's epoch. The zero handover is none.
type handover struct {
	from  link.Peer // Unset if that was this server, or is fenced.
	until time.Duration
	// shared says that the last holder may relay beside the heir, with permits. Other anchors' audio goes on taking the way
	// to it until settled, by when the heir should have its orders.
	shared  bool
	settled time.Duration
}

// follow notes how a place has changed since the routes before.
func (p *place) follow(before *place, routes *routes, address cluster.Address, now time.Duration) {
	switch {
	case before == nil:
	case before.epoch == p.epoch:
		p.handover = before.handover
	case before.epoch+1 == p.epoch && p.planned:
		p.handover = handover{from: before.holder, until: now + media.YieldTime}
		// One that could not serve the address would swallow the audio, and a cloud drops what is sent from an address that has left.
		last := routes.view.Servers[before.holder.Incarnation]
		if routes.permitTime > 0 && address.Refusals == 0 && last.Standing <= cluster.Steady && !last.Ends.Silent() && last.Mode != config.ModeHook {
			p.handover.shared, p.handover.settled = true, now+routes.roundTrip+routes.permitTime
		}
	}
	if !routes.view.Live(p.handover.from.Incarnation) {
		p.handover.from = link.Peer{}
	}
}

// yields reports whether this server still relays for an address that it has released.
func (p *place) yields(now time.Duration) bool {
	if p.released == 0 || now-p.unmovedAt() >= media.YieldTime {
		return false
	}
	return p.epoch == p.released || p.epoch == p.released+1 && now < p.handover.until
}

// Amend implements media.Relay. An anchor that plays, records or shakes hands keeps state that the heir would lack, so it waits for that.
func (r *Relay) Amend(spec media.Spec) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a, p := r.anchors.Get(spec.Anchor), r.routes.Load().place(spec.Anchor.Addr())
	if a == nil || p == nil || !p.yields(r.now()) || !spec.OnlyRelays() {
		return
	}
	promised := a.state == released && a.promisedTo == spec.Call && !a.spec.Anchor.IsValid()
	if promised || a.state == installed && a.spec.Call == spec.Call && a.spec.OnlyRelays() && !a.spec.Outranks(&spec) {
		_ = r.open(a, &spec) // The heir gets the same order, and answers it.
	}
}

// backdate makes a last holder's report one from its release, or from the end's last packet if that is later. Packets go to the
// heir from then on, so their absence here says nothing of the end. It reports whether the report says anything.
func backdate(r *media.Report, sinceRelease time.Duration) bool {
	by := min(r.Quiet, sinceRelease)
	r.At, r.Quiet, r.Began, r.Silenced = r.At.Add(-by), r.Quiet-by, r.Began-by, 0
	r.Parting = true
	return r.Heard && !r.Pressing()
}

// heir is the next holder of a place that yields.
func (r *routes) heir(p *place) link.Peer {
	if p.epoch == p.released {
		return r.peer(p.heir)
	}
	return p.holder
}

// keepWay sends Audio that has just been accepted to the last holder of its address, while that shares the work.
func (w *worker) keepWay(e *link.Entry, p *place) (settled bool) {
	if w.now >= p.handover.settled || p.handover.from.Incarnation == 0 || e.Kind != link.Audio || e.ToEpoch != 0 {
		return false
	}
	e.ToEpoch = p.epoch - 1
	w.toServer(p.handover.from, e)
	return true
}

// offer sends a packet for a released address to the heir, unless that has handed it back, has given a permit, or is gone.
func (w *worker) offer(e *link.Entry, p *place) (settled bool) {
	heir := w.routes.heir(p)
	if e.Detour == link.Spent || heir.Incarnation == 0 || w.permitted(e) {
		return false
	}
	e.Detour, e.ToEpoch = link.Allowed, p.released+1
	w.toServer(heir, e)
	return true
}

// handBack sends a packet that this server cannot relay yet to the address's last holder, if that one still does.
// It happens to a packet once at most.
func (w *worker) handBack(e *link.Entry, p *place) (settled bool) {
	to, epoch := p.handover.from, p.epoch-1
	switch {
	case e.Detour == link.Spent:
		return false
	case e.Detour == link.Allowed && e.ToEpoch == p.epoch+1: // Its sender has seen the move, and this server has not.
		to, epoch = p.holder, p.epoch
	case !p.confirmed || w.now >= p.handover.until:
		return false
	}
	if to.Incarnation == 0 {
		return false
	}
	e.Detour, e.ToEpoch = link.Spent, epoch
	w.toServer(to, e)
	return true
}
