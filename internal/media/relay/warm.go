package relay

import (
	"unsafe"

	"stayline/internal/media/engine"
	"stayline/internal/media/latch"
	"stayline/internal/media/link"
)

const cacheLine = 64

// warm draws what a batch will need into the cache. An anchor is used once in 20 ms and is cold by then.
// Read here, with no lock between them, the misses overlap; met one packet at a time, they add up.
func (w *worker) warm(entries []link.Entry) {
	var anchors [engine.BatchSize]*anchor
	entries = entries[:min(len(entries), len(anchors))]
	for i := range entries {
		w.touch(entries[i].Data)
	}
	for i := range entries {
		anchors[i] = w.relay.anchorFor(&entries[i])
	}
	for i, a := range anchors[:len(entries)] {
		if a != nil {
			w.touch(a.perPacket())
			anchors[i] = a.partner.Load()
		}
	}
	for _, a := range anchors[:len(entries)] {
		if a != nil {
			w.touch(a.perPacket())
		}
	}
}

// perPacket returns the memory of the fields that packets use.
func (a *anchor) perPacket() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(a)), unsafe.Offsetof(a.latch)+latch.PerPacket)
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
