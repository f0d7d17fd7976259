package registrar

import (
	"context"
	"net/netip"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/provision/directory"
	"stayline/internal/store"
)

// Lookup reads an extension's devices, newest first. It works on any server, and calls done from any goroutine.
// It passes over those of an earlier password, which their holder may not have removed yet.
func Lookup(session store.Session, dir directory.Directory, tenant, extension string, done func([]Contact, error)) {
	session.Submit(store.Txn{Reads: []store.Query{{Key: Prefix + pathOf(tenant, extension)}}}, func(result store.Result) {
		bindings, _, err := decodeRead(result)
		var contacts []Contact
		for _, binding := range bindings {
			if !binding.provisioned(dir) {
				continue
			}
			i := slices.IndexFunc(contacts, func(c Contact) bool { return c.Device == binding.Device })
			if i < 0 {
				i, contacts = len(contacts), append(contacts, Contact{URI: binding.URI, Device: binding.Device})
			}
			contacts[i].Flows = append(contacts[i].Flows, binding.Flow)
		}
		done(contacts, err)
	})
}

// Count returns the number of bindings at each of the service addresses.
func Count(ctx context.Context, client store.Client, ips []netip.Addr) (map[netip.Addr]int, error) {
	counts := map[netip.Addr]int{}
	if len(ips) == 0 {
		return counts, nil
	}
	var txn store.Txn
	for _, ip := range ips {
		txn.Reads = append(txn.Reads, store.Query{Key: addressPrefix(boundPrefix, ip), Prefix: true, CountOnly: true})
	}
	result, err := client.Do(ctx, txn)
	if err != nil {
		return nil, err
	}
	for i, ip := range ips {
		counts[ip] = result.Pages[i].Count
	}
	return counts, nil
}

// Filter selects bindings. Each field may be left out, but Extension counts only with Tenant.
type Filter struct {
	Tenant, Extension string
	Address           netip.Addr
	After             string // What the last List returned as next.
	// Limit bounds a page: in bindings with Address, and otherwise in extensions.
	Limit int
}

// List returns one page of bindings, in order of tenant and extension. next is empty after the last page.
func List(ctx context.Context, client store.Client, filter Filter) (bindings []Binding, next string, err error) {
	query := filter.query()
	result, err := client.Do(ctx, store.Txn{Reads: []store.Query{query}})
	if err != nil {
		return nil, "", err
	}
	page := result.Pages[0]
	for _, entry := range page.Entries {
		found := make([]Binding, 1)
		if filter.Address.IsValid() {
			found[0], err = codec.Decode[Binding](entry.Value)
		} else {
			found, err = Decode(entry.Value)
		}
		if err != nil {
			return nil, "", err
		}
		if bindings = append(bindings, found...); page.More {
			next = entry.Key
		}
	}
	return bindings, next, nil
}

func (f Filter) query() store.Query {
	query := store.Query{Key: Prefix, Prefix: true, After: f.After, Limit: f.Limit}
	if f.Address.IsValid() {
		query.Key = addressPrefix(boundPrefix, f.Address)
	}
	if f.Tenant == "" {
		return query
	}
	query.Key += pathOf(f.Tenant, f.Extension)
	switch {
	case f.Extension == "":
	case f.Address.IsValid():
		query.Key += "/"
	default:
		return store.Query{Key: query.Key}
	}
	return query
}
