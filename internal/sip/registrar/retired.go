package registrar

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	// retiredPrefix lists the addresses that are gone and may still have bindings, which no holder would expire.
	retiredPrefix = "retired/"
	retiredCheck  = 30 * time.Second
)

// Retire returns what goes with the deletion of a service address, so that its bindings are removed.
func Retire(ip netip.Addr) store.Op {
	return store.Op{Key: retiredPrefix + ip.String(), Value: []byte{}}
}

// checkRetired is done by every server, so it goes on whichever dies.
func (r *Registrar) checkRetired() {
	r.cfg.Loop.After(retiredCheck, r.checkRetired)
	r.submit(store.Txn{Reads: []store.Query{{Key: retiredPrefix, Prefix: true}}}, func(result store.Result) {
		for _, page := range result.Pages {
			for _, entry := range page.Entries {
				if ip, err := netip.ParseAddr(strings.TrimPrefix(entry.Key, retiredPrefix)); err == nil {
					r.clearRetired(ip, entry)
				}
			}
		}
	})
}

// clearRetired removes the address's bindings or, if it has none or has come back, its entry.
func (r *Registrar) clearRetired(ip netip.Addr, entry store.Entry) {
	// With no revision, each write is conditional on the address not having come back.
	retired := &holding{Address: cluster.Address{IP: ip}}
	reads := []store.Query{{Key: retired.Key()}, {Key: addressPrefix(boundPrefix, ip), Prefix: true, CountOnly: true}}
	r.submit(store.Txn{Reads: reads}, func(result store.Result) {
		switch {
		case result.Err != nil:
		case len(result.Pages[0].Entries) > 0 || result.Pages[1].Count == 0:
			r.remove(entry)
		default:
			r.readBindings(retired, "", func(binding Binding) {
				r.enqueue(r.phone(binding.path()), &job{held: retired, change: func(stored []Binding) []Binding {
					return slices.DeleteFunc(slices.Clone(stored), func(b Binding) bool { return b.address() == ip })
				}})
			})
		}
	})
}
