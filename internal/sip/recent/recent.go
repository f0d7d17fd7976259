// Package recent provides a bounded map for facts about the network's senders, whose number we do not control.
package recent

// Map keeps at least the limit keys that were put most recently, and at most twice as many.
// It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	limit      int
	young, old map[K]V
}

// New returns an empty map, which grows as it is used.
func New[K comparable, V any](limit int) *Map[K, V] {
	return &Map[K, V]{limit: limit, young: map[K]V{}}
}

// Get returns the key's value, if it is still known.
func (m *Map[K, V]) Get(key K) (V, bool) {
	value, found := m.young[key]
	if !found {
		value, found = m.old[key]
	}
	return value, found
}

// Put sets the key's value. It reports whether the map turned over, which forgets every key that has not been
// put since the turn before.
func (m *Map[K, V]) Put(key K, value V) (turned bool) {
	m.young[key] = value
	if len(m.young) < m.limit {
		return false
	}
	m.old, m.young = m.young, map[K]V{}
	return true
}
