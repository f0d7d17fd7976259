package directory

import (
	"bytes"
	"slices"
	"sync"
)

// trunkUsers has each trunk that some things name, with those things' tenants. It is filled when first asked.
type trunkUsers struct {
	once  sync.Once
	named map[string]map[string]bool
}

// of reads either the general routes, which can be very many, or all that belongs to tenants.
func (u *trunkUsers) of(s *Snapshot, general bool, trunk string) (tenants map[string]bool) {
	u.once.Do(func() {
		u.named = map[string]map[string]bool{}
		kinds := []Kind{KindRoute}
		if !general {
			kinds = slices.Concat(kinds, []Kind{KindEmergency, KindNumber}, extensionKinds)
		}
		for _, kind := range kinds {
			for key, value := range s.table.Scan(prefix(kind, ""), "") {
				// Decoding every phone would hold up the calls.
				if kind != KindRoute && kind != KindEmergency && !bytes.Contains(value, []byte("trunk:")) {
					continue
				}
				if ref := refOf(key); (s.Owner(ref) == "") == general {
					u.add(s.Owner(ref), s.needsOf(ref.Tenant, s.thing(ref)))
				}
			}
		}
	})
	return u.named[trunk]
}

func (u *trunkUsers) add(tenant string, targets []Ref) {
	for _, target := range targets {
		if target.Kind != KindTrunk {
			continue
		}
		if u.named[target.Name] == nil {
			u.named[target.Name] = map[string]bool{}
		}
		u.named[target.Name][tenant] = true
	}
}

// IsOthers implements Directory.
func (s *Snapshot) IsOthers(trunk, tenant string) bool {
	owners := s.ownTrunks.of(s, false, trunk)
	return len(owners) > 0 && !owners[tenant] && len(s.generalTrunks.of(s, true, trunk)) == 0
}
