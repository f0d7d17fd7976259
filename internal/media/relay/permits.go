package relay

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"net/netip"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/priority"
	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

// A packet that is offered to a far heir and handed back has crossed between the sites twice, and may do so at each of its
// anchors. So the last holder keeps asking the heir for a permit for each anchor, and relays at once while it has one.
// The heir gives it while it has had no order for the anchor, or only the same as the last holder's, and has not found the end elsewhere.

// A request, and the permit that repeats it, hold the last holder's incarnation and the time at which it asked. Each may
// go on with the newest packet that its sender has delivered, so that neither delivers what the other has overtaken.
const permitSize = 16

// permit is an anchor's part in that.
type permit struct {
	digest uint32 // Of the Spec, in a move; else 0.
	until  time.Duration
	// The rest is the heir's. Until givenUntil the last holder is known to have the same orders. inherited is where that sends,
	// as far as the first order knew.
	givenUntil time.Duration
	inherited  netip.AddrPort
	ordered    bool
}

// digestOf leaves out what differs between holders and owners that do the same.
func digestOf(spec media.Spec) uint32 {
	spec.Epoch, spec.Owner, spec.Planned, spec.Unsaved = 0, 0, false, false
	spec.Learnt, spec.Sending = media.Learnt{}, media.Sending{}
	return crc32.ChecksumIEEE(codec.Encode(spec)) | 1
}

// permitTime is 0 where no permits are used.
func (r *Relay) permitTime() time.Duration {
	return media.PermitTime(time.Duration(r.prober.longest.Load()))
}

// release begins with a permit, since the heir can have had no order yet. An anchor that waits for audio gets none:
// the order that ends the wait should act at once.
func (a *anchor) release(until time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasNews = a.hasNews || a.heard != 0 && !a.flowing // Its end may have spoken since the stop, and leave before the heir hears it.
	if a.permit, a.order.sharedUntil = (permit{}), math.MaxInt64; a.spec.Breaks() == 0 && !a.spec.Holds {
		a.permit = permit{digest: digestOf(a.spec), until: until}
	}
}

// noteOrder is for each Install, by which the heir decides.
func (r *Relay) noteOrder(a *anchor) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.permit.ordered {
		a.permit.inherited = a.latch.Target(packet.IsRTP)
	}
	a.permit = permit{inherited: a.permit.inherited, ordered: true}
	if h := r.routes.Load().place(a.at.Addr()).handover; h.shared && r.now() < h.until {
		a.permit.digest, a.order.sharedUntil = digestOf(a.spec), h.until
	}
}

// permitted reports whether the last holder may relay for the port without an offer.
func (w *worker) permitted(e *link.Entry) bool {
	a := w.relay.anchorAt(e.To)
	if a == nil || !priority.TrySeize(&a.mu) {
		return false
	}
	defer a.mu.Unlock()
	return w.now < a.permit.until && (e.Kind == link.Arrival || a.found()) // Its end's packets may all be going to the heir.
}

// found reports whether the anchor knows where its end's audio goes.
func (a *anchor) found() bool { return a.latch.Target(packet.IsRTP).IsValid() }

// leavesToLastHolder reports whether Audio should be handed back, since only that may have had a packet of the end's.
func (a *anchor) leavesToLastHolder(e *link.Entry, now time.Duration) bool {
	return now < a.order.sharedUntil && now < a.permit.givenUntil && e.Detour != link.Spent && !a.found()
}

// requestPermits asks for all the anchors of the addresses that this server has just released.
func (w *worker) requestPermits() {
	if w.routes.permitTime == 0 {
		return
	}
	data := w.requestData()
	for ip, p := range w.routes.places.All() {
		if !p.yields(w.now) {
			continue
		}
		heir := w.routes.heir(p)
		for a := range w.relay.anchors.On(ip) {
			if !priority.TrySeize(&a.mu) { // The next round asks for it.
				continue
			}
			request := link.Entry{Kind: link.Request, To: a.at, From: a.at, Call: a.permit.digest, Epoch: a.orders.epoch, Data: a.order.appendNewest(data, w.now)}
			a.mu.Unlock()
			if request.Call != 0 && heir.Incarnation != 0 {
				w.toServer(heir, &request)
			}
		}
	}
}

func (w *worker) requestData() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(w.plain[:0], uint64(w.routes.self)), uint64(w.now))
}

// answerRequest sends the permit, or nothing.
func (w *worker) answerRequest(e *link.Entry) {
	if len(e.Data) < permitSize {
		return
	}
	from := w.routes.peer(ident.Incarnation(binary.BigEndian.Uint64(e.Data)))
	p := w.routes.place(e.To.Addr())
	if from.Incarnation == 0 || p == nil {
		return
	}
	if whole := e.To.Port() == 0; whole && p.awaits(e) || !whole && (!p.held || w.relay.anchors.Get(e.To).permits(e, p, w)) {
		e.Kind = link.Permit
		w.toServer(from, e)
	}
}

// permits is for the heir's anchor, which may be nil. It makes the request's data the permit's.
func (a *anchor) permits(request *link.Entry, p *place, w *worker) bool {
	newest := request.Data[permitSize:]
	if request.Data = append(w.plain[:0], request.Data[:permitSize]...); a == nil {
		return true
	}
	if !priority.TrySeize(&a.mu) {
		return false
	}
	defer a.mu.Unlock()
	if a.state != installed {
		return a.state != resting
	}
	same := p.handover.shared && a.permit.digest == request.Call && !older(request.Epoch, a.orders.epoch, a.orders.planned) &&
		a.latch.Target(packet.IsRTP) == a.permit.inherited
	if same {
		a.permit.givenUntil, request.Data = w.now+w.routes.permitTime, a.order.appendNewest(request.Data, w.now)
	}
	a.order.follow(newest, w.now)
	return same
}

// takePermit counts from the request, so that a permit which was held up lasts no longer.
func (w *worker) takePermit(e *link.Entry) {
	if len(e.Data) < permitSize {
		return
	}
	askedAt := time.Duration(binary.BigEndian.Uint64(e.Data[8:]))
	if e.To.Port() == 0 {
		w.routes.place(e.To.Addr()).affirm(e, askedAt)
	} else if a := w.relay.anchors.Get(e.To); a != nil && priority.TrySeize(&a.mu) {
		defer a.mu.Unlock()
		a.permit.until = max(a.permit.until, askedAt+w.routes.permitTime)
		a.order.follow(e.Data[permitSize:], w.now)
	}
}
