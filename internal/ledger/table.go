package ledger

import (
	"hash/crc32"
	"maps"
	"unsafe"
)

// Slots is how many parts the keys are hashed into. Snapshots keep them apart, so that more groups need no new format.
const Slots = 256

func slotOf[K ~string](key K) int {
	text := unsafe.Slice(unsafe.StringData(string(key)), len(key)) // It is only read, and a copy would be on the heap.
	return int(crc32.ChecksumIEEE(text) % Slots)
}

// table maps keys to values that are never changed once they are in it. A snapshot shares the slots, and the first
// write to a shared slot copies it, so that taking one costs the applying no long pause.
type table[K ~string, V any] struct {
	slots  [Slots]map[K]*V
	shared [Slots]bool
}

func (t *table[K, V]) get(key K) *V { return t.slots[slotOf(key)][key] }

// put deletes the key if value is nil.
func (t *table[K, V]) put(key K, value *V) {
	i := slotOf(key)
	switch {
	case t.slots[i] == nil:
		t.slots[i] = map[K]*V{}
	case t.shared[i]:
		t.slots[i] = maps.Clone(t.slots[i])
	}
	if t.shared[i] = false; value == nil {
		delete(t.slots[i], key)
	} else {
		t.slots[i][key] = value
	}
}

// freeze returns the slots as they are now, for another goroutine to read.
func (t *table[K, V]) freeze() [Slots]map[K]*V {
	for i := range t.shared {
		t.shared[i] = true
	}
	return t.slots
}
