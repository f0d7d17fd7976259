package directory

import (
	"bytes"
	"slices"
	"sync"
)

// trunkUsers has each trunk that some things name. It is filled when first asked.
type trunkUsers struct {
	once  sync.Once
	named map[string]users
}

// users are the tenants and the kinds of the things that name one trunk.
type users struct {
	tenants map[string]bool
	kinds   map[Kind]bool
}

// of reads either the general routes, which can be very many, and emergency numbers, or all that belongs to tenants.
func (u *trunkUsers) of(s *Snapshot, general bool, trunk string) users {
	u.once.Do(func() {
		u.named = map[string]users{}
		kinds := []Kind{KindRoute, KindEmergency}
		if !general {
			kinds = slices.Concat(kinds, []Kind{KindNumber}, extensionKinds)
		}
		for _, kind := range kinds {
			for key, value := range s.table.Scan(prefix(kind, ""), "") {
				// Decoding every phone would hold up the calls.
				if kind != KindRoute && kind != KindEmergency && !bytes.Contains(value, []byte("trunk:")) {
					continue
				}
				if ref := refOf(key); (s.Owner(ref) == "") == general {
					u.add(s.Owner(ref), kind, s.needsOf(ref.Tenant, s.thing(ref)))
				}
			}
		}
	})
	return u.named[trunk]
}

func (u *trunkUsers) add(tenant string, kind Kind, targets []Ref) {
	for _, target := range targets {
		if target.Kind != KindTrunk {
			continue
		}
		if _, known := u.named[target.Name]; !known {
			u.named[target.Name] = users{map[string]bool{}, map[Kind]bool{}}
		}
		u.named[target.Name].tenants[tenant], u.named[target.Name].kinds[kind] = true, true
	}
}

// IsOthers implements Directory.
func (s *Snapshot) IsOthers(trunk, tenant string) bool {
	owners := s.ownTrunks.of(s, false, trunk)
	if len(owners.tenants) == 0 || owners.tenants[tenant] {
		return false
	}
	general := s.generalTrunks.of(s, true, trunk).kinds
	return !general[KindRoute] && (!general[KindEmergency] || owners.kinds[KindRoute])
}
