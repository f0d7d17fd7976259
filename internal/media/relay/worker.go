package relay

import (
	"net/netip"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/priority"
	"stayline/internal/media/engine"
	"stayline/internal/media/link"
)

const (
	// staleAfter is the age at which a packet is dropped, so that a freeze is not followed by old audio.
	staleAfter = 100 * time.Millisecond
	// maxBatches bounds one lane's turn, so that a flood on it delays the others little.
	maxBatches = 16
	// maxHeld is how long a pass may keep packets in order to send them together.
	maxHeld = 4 * time.Millisecond
	// A busy thread keeps what it has for other servers until a pass ends bundleTime after the first began: each
	// datagram costs as much as several packets. It does not for calmAfter after an address has moved, when delay is silence.
	bundleTime = 2500 * time.Microsecond
	calmAfter  = 2 * time.Second
	// yieldEvery is well under the 10 ms after which the runtime preempts a goroutine.
	yieldEvery = 5 * time.Millisecond
)

// worker is what one goroutine needs in order to move packets.
type worker struct {
	relay   *Relay
	ends    engine.Sender
	servers *link.Sender
	escort  priority.Escort
	parks   bool // It serves lanes, where a packet can wait.

	began   time.Duration
	flushed time.Duration // The senders hold nothing from before it.
	flushes atomic.Uint64
	now     time.Duration
	changes uint64
	routes  *routes
	yielded time.Duration
	// lentUntil is the first end of a loan under which the senders hold a packet; 0 if they hold none.
	lentUntil clock.Boot
	out       engine.Packet
	copyTo    netip.AddrPort // Where out goes as well, if anywhere.
	inward    link.Entry     // What out is to another anchor, if it has Data.
	sent      int
	touched   byte // Keeps warm's reads from being compiled away.
	// What the packet in hand becomes when it is decrypted or made, and when it is encrypted.
	plain, sealed [engine.MaxPayload]byte
	note          [64]byte // For what goes to or from a witness.
	// What is on its way to a mixer, and to a seat.
	voiceEntry, seatEntry link.Entry
	voiceFrame, seatFrame [engine.MaxPayload]byte
}

func newWorker(r *Relay) *worker {
	w := &worker{relay: r}
	w.ends, w.servers = r.engine.NewSender(w.maySend), r.link.NewSender(w.maySend)
	return w
}

// maySend also refuses after a freeze in mid-pass, even if the lease has been renewed since.
func (w *worker) maySend() bool {
	return w.relay.now()-w.flushed < staleAfter && w.relay.config.Gate.Open() && (w.lentUntil == 0 || clock.BootNow() < w.lentUntil)
}

func (w *worker) begin() {
	w.began, w.changes = w.relay.now(), w.relay.changes.Load() // Before the routes, so that no change goes unnoticed.
	w.now, w.routes = w.began, w.relay.routes.Load()
	if !w.servers.Holds() {
		w.flushed = w.began
	}
}

// send hands w.out to the engine. If it is also for another anchor, it returns it as it arrives there.
func (w *worker) send() (_ link.Entry, inward bool) {
	if w.routes.standsIn && !w.mayRelay(w.routes.place(w.out.Local.Addr())) { // Music comes by no other check.
		w.inward.Data = nil
		return link.Entry{}, false
	}
	if w.sent++; w.out.Remote.IsValid() {
		w.ends.Send(w.out)
	}
	if w.copyTo.IsValid() {
		w.out.Remote = w.copyTo
		w.ends.Send(w.out)
	}
	arrival := w.inward
	w.inward.Data = nil
	return arrival, arrival.Data != nil
}

func (w *worker) flush() {
	w.servers.Flush()
	w.ends.Flush()
	w.flushes.Add(1)
	w.lentUntil = 0
}

// finish ends a pass. If another is to follow soon, the bundles may wait for it.
func (w *worker) finish(more bool) {
	if now := w.relay.now(); more && w.servers.Holds() && now-w.flushed < bundleTime && now-w.routes.made > calmAfter {
		w.ends.Flush()
	} else {
		w.flush()
	}
	relayed.Add(float64(w.sent))
	w.sent = 0
}

// serve gives a lane its turn. It returns the number of packets read, whether the lane has more, and
// whether any are parked.
func (w *worker) serve(l *lane) (count int, behind, parked bool) {
	if !l.mu.TryLock() {
		return 0, false, false // It is passing from one thread to another.
	}
	defer l.mu.Unlock()
	if l.servedBy != nil && l.servedBy != w && l.servedBy.flushes.Load() == l.flushes {
		return 0, false, true // Newer packets would overtake those, so it is as if they were parked.
	}
	defer func() { l.servedBy, l.flushes = w, w.flushes.Load() }()
	for range maxBatches {
		w.yield()
		asked := w.relay.now()
		if asked-w.flushed > maxHeld {
			w.flush()
			w.flushed = asked
		}
		if asked-l.drained > behindAfter {
			w.relay.hunger.behind.Add(int64(asked - max(l.asked, l.drained)))
		}
		late := asked-l.drained > staleAfter
		if l.asked = asked; late {
			w.relay.hunger.missedAt.Store(int64(asked))
		}
		entries, drained := l.receive(w, late)
		w.now, w.routes = w.relay.now(), w.relay.routes.Load()
		w.retry(&l.lot)
		if w.now-asked > staleAfter { // A freeze in between, after which not even parking is safe.
			for i := range entries {
				w.discard(&entries[i])
			}
			entries = nil
		}
		if len(entries) > 0 {
			w.escort.Follow()
		}
		for i := range entries {
			if i%warmAtOnce == 0 {
				w.warm(entries[i:])
			}
			if e := &entries[i]; e.Kind.IsSound() {
				w.route(e, &l.lot)
				count++
			} else {
				w.heed(e)
			}
		}
		if behind = !drained; drained {
			l.drained = asked
			break
		}
	}
	return count, behind, len(l.lot.parked) > 0
}

func (w *worker) yield() {
	if w.now-w.yielded >= yieldEvery {
		priority.Yield()
		w.yielded = w.now
		w.escort.Follow()
	}
}

// discard drops an entry that is too old to be relayed.
func (w *worker) discard(e *link.Entry) {
	stale.Inc()
	w.salvage(e)
}

// salvage takes an entry that is not relayed. Keys and a message lose nothing by coming late, so an anchor
// that answers its end still takes them.
func (w *worker) salvage(e *link.Entry) {
	if a := w.relay.anchorAt(e.To); a != nil && e.Kind == link.Arrival {
		w.now = w.relay.now()
		w.relay.contain(func() { w.visitLate(a, e) })
	}
}

func (w *worker) visitLate(a *anchor, e *link.Entry) {
	priority.Seize(&a.mu)
	defer a.mu.Unlock()
	if a.answering == nil || a.state == resting || !a.relays(w) {
		return
	}
	news := a.news()
	if a.acceptStale(e, w); a.news() != news {
		w.relay.announce(a)
	}
}

// heed takes an entry that is for the relay itself, and not for an end.
func (w *worker) heed(e *link.Entry) {
	switch e.Kind {
	case link.Request:
		w.answerRequest(e)
	case link.Permit:
		w.takePermit(e)
	case link.Note, link.Brief:
		w.takeNote(e)
	case link.Query:
		w.answerQuery(e)
	default:
		w.probed(e)
	}
}
