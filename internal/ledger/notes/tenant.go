package notes

import (
	"strconv"
	"strings"
	"time"
)

// TenantPrefix begins the key of every note that belongs to a tenant. Those are in backups, and leave with their tenant.
const TenantPrefix = "tenant/"

// Tenant tells a tenant from an earlier or later one of the same name.
type Tenant struct {
	Name string `cbor:"1,keyasint" level:"2"`
	// After is when the last tenant of the name was deleted, in Unix milliseconds, or 0.
	After int64 `cbor:"2,keyasint,omitempty" level:"2"`
}

// Directory is the part of the provisioning that knows former tenants.
type Directory interface{ DeletedAt(tenant string) time.Time }

// TenantOf returns the present tenant of a name.
func TenantOf(dir Directory, name string) Tenant {
	return Tenant{name, max(0, dir.DeletedAt(name).UnixMilli())}
}

// Deleted reports whether the tenant is gone. A directory that is behind says no.
func (t Tenant) Deleted(dir Directory) bool { return TenantOf(dir, t.Name).After > t.After }

// Key returns the key of one of the tenant's notes, or the name of one of its holds. Neither a tenant's name nor an
// extension holds a slash.
func (t Tenant) Key(rest string) string {
	return TenantPrefix + t.Name + "/" + strconv.FormatInt(t.After, 10) + "/" + rest
}

// ParseKey undoes Tenant.Key.
func ParseKey(key string) (t Tenant, rest string, ok bool) {
	key, ok = strings.CutPrefix(key, TenantPrefix)
	parts := strings.SplitN(key, "/", 3)
	if !ok || len(parts) < 3 {
		return t, "", false
	}
	after, err := strconv.ParseInt(parts[1], 10, 64)
	return Tenant{parts[0], after}, parts[2], err == nil
}
