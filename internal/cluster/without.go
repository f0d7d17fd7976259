package cluster

import (
	"maps"

	"stayline/internal/base/ident"
)

// Without returns the view as it would be if those of the servers that are live were fenced, and took their addresses with them.
func (v *View) Without(lost []ident.Incarnation) *View {
	next := *v
	next.Servers, next.Addresses = maps.Clone(v.Servers), maps.Clone(v.Addresses)
	for _, inc := range lost {
		if server := v.Servers[inc]; v.Live(inc) {
			server.Fenced = true
			next.Servers[inc] = server
		}
	}
	for ip, address := range v.Addresses {
		if v.Live(address.Holder) && !next.Live(address.Holder) {
			address.Fixed = true
			next.Addresses[ip] = address
		}
	}
	return &next
}
