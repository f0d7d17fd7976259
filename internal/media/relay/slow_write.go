package relay

import (
	"net/netip"
	"sync/atomic"
	"time"

	"stayline/internal/media/link"
)

// An address is released before the write that moves it, which may take seconds. Its last holder must stop within
// media.YieldTime of that write, even if it never hears of it. So it keeps asking the heir whether the address has
// yet to come, and counts from the last question that the heir has affirmed. That is a request for a permit with no port.

// pendingMove is what the last holder has heard from the heir.
type pendingMove struct {
	affirmed atomic.Int64 // The time of that question, as a time.Duration.
	// void says that the heir has been seen unable to take work, so that the address may have gone to another.
	void atomic.Bool
}

// unmovedAt returns the last time at which a released address is known not to have had its next holder.
func (t *tenure) unmovedAt() time.Duration {
	if t.pending == nil {
		return t.since
	}
	return max(t.since, time.Duration(t.pending.affirmed.Load()))
}

// voidPendingMoves is called with each view, before the server acts on it.
func (r *Relay) voidPendingMoves() {
	for _, t := range r.tenures {
		if t.pending != nil && (!r.view.Live(t.heir) || !r.view.Servers[t.heir].Relieves()) {
			t.pending.void.Store(true)
		}
	}
}

func (w *worker) askHeirs() {
	for ip, p := range w.routes.places.All() {
		if p.epoch != p.released || !p.yields(w.now) || p.pending.void.Load() {
			continue
		}
		if heir, whole := w.routes.heir(p), netip.AddrPortFrom(ip, 0); heir.Incarnation != 0 {
			w.toServer(heir, &link.Entry{Kind: link.Request, To: whole, From: whole, Epoch: p.released, Data: w.requestData()})
		}
	}
}

// awaits reports, at the heir, whether the address is still under the epoch that its last holder released.
func (p *place) awaits(question *link.Entry) bool { return !p.held && p.epoch <= question.Epoch }

func (p *place) affirm(answer *link.Entry, askedAt time.Duration) {
	if p != nil && p.pending != nil && answer.Epoch == p.released && askedAt > p.unmovedAt() {
		p.pending.affirmed.Store(int64(askedAt))
	}
}
