package engine

import (
	"iter"
	"maps"
	"net/netip"
	"sync/atomic"
)

// Table maps IP addresses and ports to values. Get takes no lock and may run beside anything;
// the other methods need the caller's lock. The zero Table is empty.
type Table[T any] struct {
	addresses atomic.Pointer[ByIP[pages[T]]]
}

type (
	pages[T any] [256]atomic.Pointer[page[T]] // By a port's high byte.
	page[T any]  [256]atomic.Pointer[T]       // By its low byte.
)

func (t *Table[T]) pagesOf(ip netip.Addr) *pages[T] {
	if addresses := t.addresses.Load(); addresses != nil {
		return addresses.Get(ip)
	}
	return nil
}

// Get returns nil for a port without a value.
func (t *Table[T]) Get(at netip.AddrPort) *T {
	if all := t.pagesOf(at.Addr()); all != nil {
		if one := all[at.Port()>>8].Load(); one != nil {
			return one[uint8(at.Port())].Load()
		}
	}
	return nil
}

// Set gives the port a value, or none if it is nil.
func (t *Table[T]) Set(at netip.AddrPort, value *T) {
	all := t.pagesOf(at.Addr())
	if all == nil {
		all = new(pages[T])
		next := map[netip.Addr]*pages[T]{at.Addr(): all}
		if addresses := t.addresses.Load(); addresses != nil {
			maps.Insert(next, addresses.All())
		}
		t.addresses.Store(new(NewByIP(next)))
	}
	slot := &all[at.Port()>>8]
	if slot.Load() == nil {
		slot.Store(new(page[T]))
	}
	slot.Load()[uint8(at.Port())].Store(value)
}

// All yields every value. The loop's body may call Set.
func (t *Table[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		addresses := t.addresses.Load()
		if addresses == nil {
			return
		}
		for ip := range addresses.All() {
			for value := range t.On(ip) {
				if !yield(value) {
					return
				}
			}
		}
	}
}

// On yields the values of one address. The loop's body may call Set.
func (t *Table[T]) On(ip netip.Addr) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		all := t.pagesOf(ip)
		for high := 0; all != nil && high < len(all); high++ {
			one := all[high].Load()
			for low := 0; one != nil && low < len(one); low++ {
				if value := one[low].Load(); value != nil && !yield(value) {
					return
				}
			}
		}
	}
}
