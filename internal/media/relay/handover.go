package relay

import (
	"time"

	"stayline/internal/media/link"
)

// A planned move of an address makes no gap. Every packet goes to its next holder, which hands back those for an
// anchor that it has had no order for, and the last holder relays only these. So each packet passes one of the two,
// and the first order that the next holder gets, be it an answer, a hold or a hang-up, ends the old anchor's work.
const (
	// overlapTime is how long packets are handed back, from when each server sees the move.
	// The owners see it up to one round trip later, and may then be waiting for a save.
	overlapTime, overlapTrips = 250 * time.Millisecond, 4
	// yieldTime bounds the last holder's part, since it takes no more orders and its anchors grow stale.
	yieldTime = time.Second
)

// handover is the planned move that began an address's epoch. The zero handover is none.
type handover struct {
	from  link.Peer // Unset if that was this server, or is fenced.
	until time.Duration
}

// follow notes how a place has changed since the routes before.
func (p *place) follow(before *place, routes *routes, now, roundTrip time.Duration) {
	switch {
	case before == nil:
	case before.epoch == p.epoch:
		p.handover = before.handover
	case before.epoch+1 == p.epoch && p.planned:
		p.handover = handover{before.holder, now + overlapTime + overlapTrips*roundTrip}
	}
	if !routes.view.Live(p.handover.from.Incarnation) {
		p.handover.from = link.Peer{}
	}
}

// yields reports whether this server still relays for an address that it has released.
func (p *place) yields(now time.Duration) bool {
	if p.released == 0 || now-p.since >= yieldTime {
		return false
	}
	return p.epoch == p.released || p.epoch == p.released+1 && now < p.handover.until
}

// offer sends a packet for a released address to the heir, unless that has handed it back or there is none.
func (w *worker) offer(e *link.Entry, p *place) (settled bool) {
	heir := p.holder
	if p.epoch == p.released {
		heir = w.routes.peer(p.heir)
	}
	if e.Detour == link.Spent || heir.Incarnation == 0 {
		return false
	}
	e.Detour, e.ToEpoch = link.Allowed, p.released+1
	w.servers.Send(heir, e)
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
	w.servers.Send(to, e)
	return true
}
