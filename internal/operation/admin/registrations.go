package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sip/registrar"
)

type registrationsInput struct {
	Paging
	Tenant    string `query:"tenant"`
	Extension string `query:"extension" doc:"Needs a tenant."`
	Address   string `query:"address" doc:"The service address."`
}

func (s *service) listRegistrations(ctx context.Context, in *registrationsInput) (api.Page[api.Registration], error) {
	page := api.Page[api.Registration]{Items: []api.Registration{}}
	tenant, forbidden := scope(ctx, in.Tenant)
	after, err := in.after()
	if err := cmp.Or(forbidden, err); err != nil {
		return page, err
	}
	address, err := netip.ParseAddr(in.Address)
	if err != nil && in.Address != "" {
		return page, refuse(http.StatusBadRequest, "the address %q is not an IP address", in.Address)
	}
	if in.Extension != "" && tenant == "" {
		return page, refuse(http.StatusBadRequest, "an extension needs its tenant")
	}
	view, filter := s.View(), registrar.Filter{Tenant: tenant, Extension: in.Extension, Address: address, After: after, Limit: in.Limit}
	var bindings []registrar.Binding
	if tenant == "" && !address.IsValid() {
		bindings, after, err = s.bindingsByAddress(ctx, view, filter)
	} else {
		bindings, after, err = registrar.List(ctx, s.Store, filter)
	}
	page.Next = cursorAfter(after)
	for _, b := range bindings {
		// A forged cursor must not lead a tenant's token to other tenants' phones.
		if tenant == "" || b.Tenant == tenant {
			page.Items = append(page.Items, api.Registration{
				Tenant: b.Tenant, Extension: b.Extension, Contact: b.URI, Device: b.Device, Transport: b.Flow.Transport.String(),
				Source: b.Flow.Remote.String(), Address: b.Flow.Local.Addr(), Node: view.Servers[view.Addresses[b.Flow.Local.Addr()].Holder].Name,
				NAT: b.NAT, IntervalSeconds: int(b.Interval.Seconds()), UserAgent: b.UserAgent, StoredAt: b.StoredAt.UTC(),
			})
		}
	}
	return page, err
}

// bindingsByAddress lists all bindings one address at a time, for the reason given at scanStore.
// Its cursor is an address and the registrar's cursor there.
func (s *service) bindingsByAddress(ctx context.Context, view *cluster.View, filter registrar.Filter) (all []registrar.Binding, next string, _ error) {
	at, after, _ := strings.Cut(filter.After, " ")
	from, err := netip.ParseAddr(at)
	if err != nil && at != "" {
		return nil, "", errBadCursor
	}
	began := time.Now()
	for _, address := range view.SortedAddresses() {
		if address.IP.Less(from) {
			continue
		}
		if address.IP != from {
			after = ""
		}
		if len(all) < filter.Limit && time.Since(began) < pageTime {
			var found []registrar.Binding
			found, after, err = registrar.List(ctx, s.Store, registrar.Filter{Address: address.IP, After: after, Limit: filter.Limit - len(all)})
			if all = append(all, found...); err == nil && after == "" {
				continue
			}
		}
		return all, address.IP.String() + " " + after, err
	}
	return all, "", nil
}

// census is a count of registrations. The store takes time for each one that it counts, and the web page asks
// every second, so a large count is used again for a while.
type census struct {
	counts map[netip.Addr]int
	stale  time.Time
}

const (
	largeCensus    = 100_000
	censusLifetime = 10 * time.Second
)

func (s *service) countRegistrations(ctx context.Context, view *cluster.View) (map[netip.Addr]int, error) {
	if last := s.census.Load(); last != nil && time.Now().Before(last.stale) {
		return last.counts, nil
	}
	counts, err := registrar.Count(ctx, s.Store, slices.Collect(maps.Keys(view.Addresses)))
	total := 0
	for _, count := range counts {
		total += count
	}
	if total > largeCensus {
		s.census.Store(&census{counts, time.Now().Add(censusLifetime)})
	}
	return counts, err
}
