package directory

import "sync"

// trunkUsers has each trunk that a route names, with that route's tenant. It is filled when first asked.
type trunkUsers struct {
	once  sync.Once
	named map[string]map[string]bool
}

// of reads either the general routes, which can be very many, or those of tenants.
func (u *trunkUsers) of(s *Snapshot, general bool, trunk string) (tenants map[string]bool) {
	u.once.Do(func() {
		u.named = map[string]map[string]bool{}
		for key, value := range s.table.Scan(prefix(KindRoute, ""), "") {
			if (refOf(key).Tenant == "") != general {
				continue
			}
			route, _ := decode[Route](value)
			for _, name := range route.Trunks {
				if u.named[name] == nil {
					u.named[name] = map[string]bool{}
				}
				u.named[name][route.Tenant] = true
			}
		}
	})
	return u.named[trunk]
}

// IsOthers implements Directory.
func (s *Snapshot) IsOthers(trunk, tenant string) bool {
	owners := s.ownRoutes.of(s, false, trunk)
	return len(owners) > 0 && !owners[tenant] && len(s.generalRoutes.of(s, true, trunk)) == 0
}
