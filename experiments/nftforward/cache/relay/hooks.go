//go:build nftforward

// This file joins the package when experiments/nftforward/build makes a server that forwards in the kernel.

package relay

import (
	"net/netip"

	"stayline/internal/media/engine/ring"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

// noteDecision follows the delivery of a packet that came to this server from an end, at the given address.
func (w *worker) noteDecision(from netip.AddrPort, e *link.Entry, to *anchor) {
	if w.relay.cache == nil || !from.IsValid() || w.copyTo.IsValid() || packet.Classify(e.Data) != packet.IsRTP {
		return
	}
	to.mu.Lock()
	defer to.mu.Unlock()
	plain := to.srtp == nil && to.orders.renumber == (orders{}).renumber && w.relay.anchorAt(e.From).plain()
	if plain && to.state == installed && !to.orders.deaf && to.orders.peer == e.From {
		w.relay.cache.Note(&to.streak, ring.Decision{From: from, Anchor: e.From, Peer: to.at, To: w.out.Remote, SSRC: packet.RTP(e.Data).SSRC()})
	}
}

//go:norace
func (a *anchor) plain() bool { return a != nil && a.srtp == nil }

// uncache comes with every change of an anchor, and ends the forwarding of both ways.
func (r *Relay) uncache(a *anchor, peer netip.AddrPort) {
	if r.cache == nil || !peer.IsValid() {
		return
	}
	for _, end := range []*anchor{a, r.anchors.Get(peer)} {
		if end != nil {
			end.mu.Lock()
			end.streak = ring.Streak{}
			end.mu.Unlock()
		}
	}
	if err := r.cache.Forget(a.at, peer); err != nil {
		r.config.Log.Error("cannot end the kernel's forwarding", "error", err)
	}
}
