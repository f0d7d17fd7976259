package directory

import (
	"cmp"
	"slices"
)

// The defaults of max_calls.
const (
	defaultTenantLines = 100
	defaultTrunkLines  = 1000
)

// Lines returns how many carrier calls the tenant may have at once.
func (t Tenant) Lines() int { return *cmp.Or(t.MaxCalls, new(defaultTenantLines)) }

// Lines returns how many calls the trunk may have at once.
func (t *Trunk) Lines() int { return *cmp.Or(t.MaxCalls, new(defaultTrunkLines)) }

// firstWithoutLines returns the path of a max_calls that is 0, or "".
func (f File) firstWithoutLines() string {
	if i := slices.IndexFunc(f.Tenants, func(t Tenant) bool { return t.Lines() == 0 }); i >= 0 {
		return place{"file.tenants", i}.path("max_calls")
	}
	if i := slices.IndexFunc(f.Trunks, func(t Trunk) bool { return t.Lines() == 0 }); i >= 0 {
		return place{"file.trunks", i}.path("max_calls")
	}
	return ""
}
