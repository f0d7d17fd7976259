package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"time"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// firstCalls has the start of the earliest record under each tenant's name.
type firstCalls map[string]time.Time

func (f firstCalls) add(record records.Record) {
	note := func(tenant string) {
		if first, known := f[tenant]; !known || record.StartedAt.Before(first) {
			f[tenant] = record.StartedAt
		}
	}
	note(record.Tenant)
	for _, reached := range record.Reached {
		note(reached.Tenant)
	}
}

// keepFromNamesakes gives the cluster the dates that hide deleted tenants' records from later ones. It refuses a cluster that
// has such a tenant already, since that keeps its own history.
func (f firstCalls) keepFromNamesakes(ctx context.Context, client *api.Client, deleted map[string]time.Time) error {
	if maps.DeleteFunc(f, func(name string, first time.Time) bool { return !first.Before(deleted[name]) }); len(f) == 0 {
		return nil
	}
	var here directory.File
	listing, present := skipping(ctx), map[string]bool{}
	listing.tenant = func(tenant directory.Tenant) error {
		present[tenant.Name] = true
		return nil
	}
	err := client.Stream(ctx, api.Request{Path: "/v1/export/complete"}, func(body io.Reader) (err error) {
		here, err = directory.ReadFile(json.NewDecoder(body), listing)
		return err
	})
	if err != nil {
		return err
	}
	lacking := map[string]time.Time{}
	for name := range f {
		switch {
		case !here.FormerTenants[name].Before(deleted[name]):
		case present[name]:
			return fmt.Errorf("nothing was restored: this cluster's tenant %s would see the calls of an earlier tenant of that name; "+
				"use a cluster that got the tenant from a backup or from `export --with-secrets`", name)
		default:
			lacking[name] = deleted[name]
		}
	}
	if len(lacking) > 0 {
		_, err = client.Change(ctx, directory.Change{File: directory.File{FormerTenants: lacking}})
	}
	return err
}
