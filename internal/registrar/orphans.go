package registrar

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/codec"
	"stayline/internal/store"
)

// orphanCheck is how often each holder looks for bindings at a retired address, which has no holder to expire them.
const orphanCheck = 30 * time.Second

// checkOrphans looks at the address whose bindings come next in the store, the first coming after the last.
// So the holders cover all between them, without anyone having seen the address go.
func (r *Registrar) checkOrphans(held *holding) {
	if held.released {
		return
	}
	r.cfg.Loop.After(orphanCheck, func() { r.checkOrphans(held) })
	r.submit(store.Txn{Reads: []store.Query{
		{Key: boundPrefix, Prefix: true, After: addressPrefix(boundPrefix, held.IP) + "\xff", Limit: 1},
		{Key: boundPrefix, Prefix: true, Limit: 1},
	}}, func(result store.Result) {
		if result.Err != nil {
			return
		}
		if next := slices.Concat(result.Pages[0].Entries, result.Pages[1].Entries); len(next) > 0 {
			if binding, err := codec.Decode[Binding](next[0].Value); err == nil {
				r.removeIfRetired(binding.address())
			}
		}
	})
}

func (r *Registrar) removeIfRetired(ip netip.Addr) {
	// With no revision, each write is conditional on the address not having come back.
	retired := &holding{Address: cluster.Address{IP: ip}}
	r.submit(store.Txn{Reads: []store.Query{{Key: retired.Key()}}}, func(result store.Result) {
		if result.Err != nil || len(result.Pages[0].Entries) > 0 {
			return
		}
		r.readBindings(retired, "", func(binding Binding) {
			r.enqueue(r.phone(binding.path()), &job{held: retired, change: func(stored []Binding) []Binding {
				return slices.DeleteFunc(slices.Clone(stored), func(b Binding) bool { return b.address() == ip })
			}})
		})
	})
}
