package engine

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/bits"
	"net/netip"
	"slices"
)

// ByIP is a map from IP addresses that never changes. A packet needs half a dozen look-ups, and one for IPv4 takes
// a few instructions. The zero ByIP is empty.
type ByIP[T any] struct {
	slots []ipSlot[T] // A power of two, at most a quarter used. A collision takes the next free one.
	ipv6  map[netip.Addr]*T
}

type ipSlot[T any] struct {
	ip    uint32
	value *T
}

// NewByIP leaves out an unset address. No value may be nil.
func NewByIP[T any](from map[netip.Addr]*T) ByIP[T] {
	m := ByIP[T]{make([]ipSlot[T], 4<<bits.Len(uint(len(from)))), map[netip.Addr]*T{}}
	for ip, value := range from {
		if ip.Is4() {
			*m.find(Word(ip)) = ipSlot[T]{Word(ip), value}
		} else if ip.Is6() {
			m.ipv6[ip] = value
		}
	}
	return m
}

// With returns a copy with another value for an address that has one.
func (m ByIP[T]) With(ip netip.Addr, value *T) ByIP[T] {
	if ip.Is4() {
		m.slots = slices.Clone(m.slots)
		m.find(Word(ip)).value = value
	} else {
		m.ipv6 = maps.Clone(m.ipv6)
		m.ipv6[ip] = value
	}
	return m
}

// Get returns nil for an address without a value.
func (m ByIP[T]) Get(ip netip.Addr) *T {
	if len(m.slots) == 0 || !ip.Is4() {
		return m.ipv6[ip]
	}
	return m.find(Word(ip)).value
}

// find returns the address's slot, or the free one where it would go.
func (m ByIP[T]) find(ip uint32) *ipSlot[T] {
	const golden = 0x9e3779b97f4a7c15 // It scatters consecutive addresses.
	for i := int(uint64(ip) * golden >> 33); ; i++ {
		if slot := &m.slots[i&(len(m.slots)-1)]; slot.ip == ip || slot.value == nil {
			return slot
		}
	}
}

// All yields every address with its value.
func (m ByIP[T]) All() iter.Seq2[netip.Addr, *T] {
	return func(yield func(netip.Addr, *T) bool) {
		for _, slot := range m.slots {
			var ip [4]byte
			if binary.BigEndian.PutUint32(ip[:], slot.ip); slot.value != nil && !yield(netip.AddrFrom4(ip), slot.value) {
				return
			}
		}
		maps.All(m.ipv6)(yield)
	}
}

// Word returns an IPv4 address as a number.
func Word(ip netip.Addr) uint32 {
	bytes := ip.As4()
	return binary.BigEndian.Uint32(bytes[:])
}
