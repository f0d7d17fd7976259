package relay

import (
	"net/netip"
	"unsafe"

	"stayline/internal/media/engine"
	"stayline/internal/media/latch"
	"stayline/internal/media/link"
	"stayline/internal/media/secure"
)

const (
	cacheLine       = 64
	warmAtOnce      = engine.BatchSize
	anchorPerPacket = unsafe.Offsetof(anchor{}.latch) + latch.PerPacket
)

// warm draws what a batch will need into the cache. An anchor is used once in 20 ms and is cold by then.
// Read here, with no lock between them, the misses overlap; met one packet at a time, they add up.
// Each loop needs only what the one before has fetched.
func (w *worker) warm(entries []link.Entry) {
	entries = entries[:min(len(entries), warmAtOnce)]
	anchors := make([]*anchor, len(entries), 2*warmAtOnce) // Those of the entries, and then their peers.
	for i := range entries {
		anchors[i] = w.relay.anchorAt(entries[i].To)
	}
	for i, a := range anchors {
		if w.touch(entries[i].Data); a != nil {
			w.touch(front(a, anchorPerPacket))
		}
	}
	for i, a := range anchors {
		if a != nil && entries[i].Kind == link.Arrival {
			anchors = append(anchors, w.relay.anchorAt(a.likelyPeer()))
		}
	}
	for _, peer := range anchors[len(entries):] {
		if peer != nil {
			w.touch(front(peer, anchorPerPacket))
		}
	}
	for i, a := range anchors {
		if a != nil {
			w.warmKeys(a, i < len(entries) && entries[i].Kind == link.Arrival)
		}
	}
}

// likelyPeer may race as touch does, and then names some other port.
//
//go:norace
func (a *anchor) likelyPeer() netip.AddrPort { return a.orders.peer }

// warmKeys may race as touch does.
//
//go:norace
func (w *worker) warmKeys(a *anchor, arrival bool) {
	keys := a.srtp
	if keys == nil {
		return
	}
	if arrival {
		w.touch(front(&a.learnt, unsafe.Sizeof(a.learnt)))
		w.touch(front(&keys.in, unsafe.Sizeof(keys.in)))
	} else {
		w.touch(front(&keys.out, secure.SenderPerPacket))
	}
}

// front returns the first bytes of a value's memory.
func front[T any](value *T, size uintptr) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), size)
}

// touch may race with writers, but nothing depends on what it reads.
//
//go:norace
func (w *worker) touch(memory []byte) {
	var sum byte
	for i := 0; i < len(memory); i += cacheLine {
		sum += memory[i]
	}
	if len(memory) > 0 {
		sum += memory[len(memory)-1] // The memory need not start on a line.
	}
	w.touched += sum
}
