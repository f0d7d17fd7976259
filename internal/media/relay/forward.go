package relay

import (
	"cmp"
	"net/netip"

	"stayline/internal/base/panics"
	"stayline/internal/base/priority"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

// step is the one place that chooses where a packet goes. It returns false when the packet has nowhere
// to go yet, with e as far as it has come.
func (w *worker) step(e *link.Entry, lot *lot) (settled bool) {
	for {
		place := w.routes.place(e.To.Addr())
		switch {
		case place == nil:
			return true
		case lot.waitsFor(e), !w.mayRelay(place):
			return false
		case e.Kind == link.Voice:
			return w.toMixer(e, place)
		case !place.held && !place.yields(w.now):
			return w.keepWay(e, place) || w.passOn(e, place) || w.handBack(e, place)
		case !place.held && w.offer(e, place):
			return true
		}
		a := w.relay.anchorAt(e.To)
		if a == nil {
			w.relay.lineup.overhear(e, w.now)
			// Anyone can send to a port. Only one on an address that has just come is likely to be reopened.
			if e.Kind == link.Arrival && w.now-place.since > lingerTime {
				noAnchor.Inc()
				return true
			}
			return w.unready(e, place)
		}
		result := dropped
		w.relay.contain(func() { result = w.visit(a, e) })
		switch result {
		case accepted:
			e.FromEpoch, e.ToEpoch, e.Detour = cmp.Or(place.released, place.epoch), 0, link.Unknown
		case delivered:
			var inward bool
			if *e, inward = w.send(); !inward {
				return true
			}
		case gathering:
			lot.gathered = cmp.Or(lot.gathered, w.now+gatherTime)
			return false
		case early:
			return w.unready(e, place)
		case dropped:
			return true
		}
	}
}

// contain is for work on one anchor alone. A packet that makes it panic would else stop each heir in turn.
func (r *Relay) contain(work func()) { panics.Contain(panics.Message, r.config.Log, work) }

// unready deals with a packet whose anchor is not open here.
func (w *worker) unready(e *link.Entry, place *place) (settled bool) {
	if place.held {
		return w.handBack(e, place)
	}
	return w.passOn(e, place)
}

// anchorAt takes the port of RTP or of RTCP.
func (r *Relay) anchorAt(port netip.AddrPort) *anchor {
	return r.anchors.Get(netip.AddrPortFrom(port.Addr(), port.Port()&^1))
}

// passOn sends a packet to the server that holds its address. It does so only on newer knowledge than the
// last server had, so that a packet waits here, and does not circle, while views disagree.
func (w *worker) passOn(e *link.Entry, place *place) (settled bool) {
	if place.holder.Incarnation == 0 || place.epoch <= e.ToEpoch {
		return false
	}
	if place.released == 0 && w.goRound(e, place) {
		return true
	}
	e.ToEpoch = place.epoch
	switch {
	case place.released != 0:
		e.Detour = link.Spent
	case place.planned && e.Detour == link.Unknown:
		e.Detour = link.Allowed
	}
	w.toServer(place.holder, e)
	return true
}

type outcome uint8

const (
	dropped   outcome = iota
	early             // The anchor may yet be told what to do with it.
	gathering         // It may be part of a backlog, or overtake what another worker has yet to send, or its anchor is busy.
	accepted          // It is now Audio for the anchor's peer.
	delivered         // It is ready for the anchor's end, in worker.out.
)

// visit shows a packet to the anchor that it is for.
func (w *worker) visit(a *anchor, e *link.Entry) outcome {
	if !w.parks {
		priority.Seize(&a.mu)
	} else if !priority.TrySeize(&a.mu) { // Only its own packets wait for a thread that has the lock and no core.
		return gathering
	}
	defer a.mu.Unlock()
	news := a.news()
	result := dropped
	switch {
	case a.state == resting:
		w.relay.lineup.overhear(e, w.now)
		noAnchor.Inc()
	case !a.relays(w):
		result = early
	case a.browser != nil && e.Kind == link.Arrival && packet.Classify(e.Data) == packet.Other:
		if a.converse(e, w) {
			result = delivered
		}
	case e.Kind == link.Arrival && a.gathers(w):
		result = gathering
	case e.Kind == link.Arrival:
		if a.accept(e, w) {
			result = accepted
		}
	case e.Kind == link.Mixed:
		if a.deliverMixed(e, w) {
			result = delivered
		}
	case e.From != a.orders.peer && e.From != a.spec.PeerOnward:
		notPeer.Inc()
	case a.outdates(e) || w.leftBehind(e):
		olderEpoch.Inc()
	case a.leavesToLastHolder(e, w.now):
		result = early
	case !a.order.take(w):
		result = gathering
	case a.deliver(e, w):
		result = delivered
	}
	if a.news() != news {
		w.relay.announce(a)
	}
	return result
}

// leftBehind reports whether Audio comes from a holder that has since lost the address.
func (w *worker) leftBehind(e *link.Entry) bool {
	if e.ToEpoch == 0 {
		return false
	}
	from := w.routes.place(e.From.Addr())
	return from != nil && older(e.FromEpoch, from.epoch, from.planned || from.inherited)
}
