package registrar

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/ledger"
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
	// The ledger refuses these writes once a holder of an address that has come back has named its epoch.
	retired := &holding{Address: cluster.Address{IP: ip, Rev: entry.Rev}}
	r.submit(store.Txn{Reads: []store.Query{{Key: retired.Key()}}}, func(result store.Result) {
		switch {
		case result.Err != nil:
		case len(result.Pages[0].Entries) > 0:
			r.remove(entry)
		default:
			ledger.Ask(r.cfg.Ledger, ledger.Usual, &ledger.ListPhones{Address: ip, Limit: 1}, onLoop(r, func(page ledger.PhonePage, err error) {
				if err == nil && len(page.Phones) == 0 {
					r.remove(entry)
				} else {
					r.unbind(retired)
				}
			}))
		}
	})
}

func (r *Registrar) unbind(retired *holding) {
	r.readBindings(retired, "", func(binding Binding) {
		r.enqueue(r.phone(binding.path()), &job{held: retired, change: func(stored []Binding) []Binding {
			return slices.DeleteFunc(slices.Clone(stored), func(b Binding) bool { return b.address() == retired.IP })
		}})
	})
}

// remove deletes an address's entry, unless it has changed. If that fails, the next check finds it again.
func (r *Registrar) remove(entry store.Entry) {
	r.submit(store.Txn{If: []store.Cond{{Key: entry.Key, Rev: entry.Rev}}, Then: []store.Op{{Key: entry.Key, Delete: true}}}, func(store.Result) {})
}

// submit sends a transaction to the root store, and calls done on the loop.
func (r *Registrar) submit(txn store.Txn, done func(store.Result)) {
	r.cfg.Store.Submit(txn, func(result store.Result) { r.cfg.Loop.Post(func() { done(result) }) })
}
