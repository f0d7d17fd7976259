package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/limit"
)

// Parking is where a tenant's calls wait to be taken by any phone.
type Parking struct {
	// Extension parks a call in the first free slot.
	Extension     string         `yaml:"extension" json:"extension"`
	Slots         []string       `yaml:"slots" json:"slots"`
	ReturnSeconds limit.Positive `yaml:"return_s,omitempty" json:"return_s,omitempty" minimum:"1"`
}

// TenantParking is a tenant's parking in a listing.
type TenantParking struct {
	Tenant string `json:"tenant"`
	Parking
}

const (
	maxSlots      = 100
	defaultReturn = 120
	maxReturn     = 3600
)

// Return is how long a call stays parked before it rings the phone that parked it.
func (p Parking) Return() time.Duration {
	return time.Duration(cmp.Or(p.ReturnSeconds, defaultReturn)) * time.Second
}

// Parking implements Directory.
func (s *Snapshot) Parking(tenant string) (Parking, bool) {
	for _, value := range s.table.Scan(Ref{KindParking, tenant, ""}.key(), "") {
		return decode[Parking](value)
	}
	return Parking{}, false
}

func (p Parking) name() string                       { return p.Extension }
func (p Parking) addTo(t *Tenant)                    { t.Parking = &p }
func (p Parking) listed(tenant string) any           { return TenantParking{tenant, p} }
func (Parking) destinations() map[string]Destination { return nil }

func (p Parking) check(e *edit, at place) {
	e.positive(at, "return_s", p.ReturnSeconds, maxReturn)
	e.listed(at, "slots", len(p.Slots), 1, maxSlots)
	for i, slot := range p.Slots[:min(len(p.Slots), maxSlots)] {
		if e.match(at, fmt.Sprint("slots.", i), slot, extension); slices.Contains(p.Slots[:i], slot) {
			e.fail(at, fmt.Sprint("slots.", i), "slot %s is listed twice", slot)
		}
	}
}

// checkSlots keeps a slot from having the extension of anything else.
func (e *edit) checkSlots(next *Snapshot, tenant string) {
	parking, _ := next.Parking(tenant)
	for i, slot := range parking.Slots {
		if other, taken := next.Named(tenant, slot); taken {
			e.failAt(Ref{KindParking, tenant, parking.Extension}, fmt.Sprint("slots.", i), "slot %s is also the extension of %s", slot, other)
		}
	}
}
