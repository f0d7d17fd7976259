package admin

import (
	"context"
	"maps"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// A tenant's name may be used again. The calls that began before its last deletion were somebody else's.

// tenantSince returns the time before which no call is the token's tenant's. It is zero for an operator's token.
func (s *provisioningAPI) tenantSince(ctx context.Context) (time.Time, error) {
	bound := grantOf(ctx).Tenant
	if bound == "" {
		return time.Time{}, nil
	}
	snapshot, err := s.latest(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return snapshot.DeletedAt(bound), nil
}

// datingNamesakes dates the deletions that the first release, or its backup, left no note of: if a tenant that the change adds
// has records already, they are a namesake's. A restore and a cluster's first tenants are exempt, since they may be bringing their tenants back.
func (s *provisioningAPI) datingNamesakes(ctx context.Context, change directory.Change) (directory.Change, error) {
	snapshot, err := s.latest(ctx)
	if err != nil || change.Restored || s.neverHadATenant(snapshot) {
		return change, err
	}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	former, now := map[string]time.Time{}, clock.Now()
	for name := range tenantsOf(change) {
		if _, exists := snapshot.Tenant(name); exists || name == "" || !snapshot.DeletedAt(name).IsZero() {
			continue
		}
		// If the archives do not answer, it is safe to hide what began before the tenant was there.
		if found, err := s.Records.ListPacked(ctx, records.Query{Tenant: name, Limit: 1}); err != nil || len(found.Records) > 0 {
			former[name] = now
		}
	}
	maps.Copy(former, change.File.FormerTenants)
	change.File.FormerTenants = former
	return change, nil
}

// neverHadATenant allows for one change, such as the dates that come with restored records. It takes two to add a tenant and delete it.
func (s *provisioningAPI) neverHadATenant(snapshot *directory.Snapshot) bool {
	for range snapshot.Refs(directory.KindTenant, "", "") {
		return false
	}
	return s.Provisioning.Version() <= 1
}

// tenantsOf returns the tenants that a change would add if they were missing.
func tenantsOf(change directory.Change) map[string]bool {
	names := map[string]bool{}
	for _, tenant := range change.File.Tenants {
		names[tenant.Name] = true
	}
	for _, row := range change.Phones {
		names[row.Tenant] = true
	}
	return names
}

// beganBefore is for a stored record. One that does not decode is left for its reader to report.
func beganBefore(body []byte, since time.Time) bool {
	heading, err := codec.Decode[struct {
		StartedAt time.Time `cbor:"7,keyasint"`
	}](body)
	return err == nil && heading.StartedAt.Before(since)
}
