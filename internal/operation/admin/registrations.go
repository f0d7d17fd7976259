package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"

	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sip/registrar"
	"stayline/internal/store/replica"
)

type registrationsInput struct {
	Paging
	Tenant    string `query:"tenant"`
	Extension string `query:"extension" doc:"Needs a tenant."`
	Address   string `query:"address" doc:"The service address."`
}

// registrationsAPI lists registrations.
type registrationsAPI struct {
	Ledger replica.Log
	View   func() *cluster.View
}

func (s *registrationsAPI) listRegistrations(ctx context.Context, in *registrationsInput) (api.Page[api.Registration], error) {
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
	bindings, after, err := registrar.List(ctx, s.Ledger, filter)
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
