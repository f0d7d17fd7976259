package relay

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/media/link"
)

const (
	// parkTime covers the moment of a handover in which an address has no holder, or its anchors are not
	// yet reopened. It is within what a jitter buffer can still use.
	parkTime = 80 * time.Millisecond
	// lotSize bounds one lane's parked packets. When it is full, new ones are dropped.
	lotSize = 8192
	// maxBacklog is more than one stream sends in parkTime. What exceeds it has waited somewhere else, such as
	// at a router that had no answer to ARP during a long outage, and only the newest of it go on.
	maxBacklog = 10
	// gatherTime is how long the first packet at a reopened anchor waits for such a backlog to show itself.
	gatherTime = tick
)

// lot holds one lane's packets that have nowhere to go yet, oldest first.
type lot struct {
	parked, spare []parked
	waiting       map[destination]int
	changes       uint64        // Relay.changes when all were last tried.
	gathered      time.Duration // When all are to be tried again, even if nothing has changed; 0 for never.
}

type parked struct {
	entry link.Entry
	since time.Duration
}

type destination struct {
	to   netip.AddrPort
	kind link.Kind
}

// waitsFor reports whether an earlier packet for the same place is parked, which e must not overtake.
func (l *lot) waitsFor(e *link.Entry) bool {
	return len(l.parked) > 0 && l.waiting[destination{e.To, e.Kind}] > 0
}

func (l *lot) add(p parked) {
	if l.waiting == nil {
		l.waiting = map[destination]int{}
	}
	l.parked = append(l.parked, p)
	l.waiting[destination{p.entry.To, p.entry.Kind}]++
}

// shed discards a packet that has maxBacklog or more behind it, and reports whether it has.
func (w *worker) shed(l *lot, p *parked) bool {
	to := destination{p.entry.To, p.entry.Kind}
	if l.waiting[to] <= maxBacklog {
		return false
	}
	l.waiting[to]--
	w.discard(&p.entry)
	return true
}

// route takes a new packet as far as it can go.
func (w *worker) route(e *link.Entry, l *lot) {
	switch {
	case w.step(e, l):
	case len(l.parked) >= lotSize:
		unclaimed.Inc()
	default:
		e.Data = slices.Clone(e.Data)
		l.add(parked{*e, w.now})
	}
}

// retry drops the packets that have waited too long and, if anything has changed, tries the rest again.
func (w *worker) retry(l *lot) {
	for len(l.parked) > 0 && w.now-l.parked[0].since > parkTime {
		l.waiting[destination{l.parked[0].entry.To, l.parked[0].entry.Kind}]--
		w.salvage(&l.parked[0].entry)
		l.parked = l.parked[1:]
		unclaimed.Inc()
	}
	if len(l.parked) == 0 {
		*l = lot{changes: w.changes}
	}
	if l.changes == w.changes && (l.gathered == 0 || w.began < l.gathered) {
		return
	}
	queue := slices.DeleteFunc(l.parked, func(p parked) bool { return w.shed(l, &p) })
	l.parked, l.spare, l.changes, l.gathered = l.spare[:0], queue, w.changes, 0
	clear(l.waiting)
	for i := range queue {
		if !w.step(&queue[i].entry, l) {
			queue[i].entry.Data = slices.Clone(queue[i].entry.Data) // It may have been decrypted into w.plain.
			l.add(queue[i])
		}
	}
}
