package directory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Owner returns the tenant to which a thing belongs, or "" for the operator's own.
func (s *Snapshot) Owner(ref Ref) string {
	switch ref.Kind {
	case KindTenant:
		return ref.Name
	case KindNumber:
		tenant, _, _ := s.Number(ref.Name)
		return tenant
	}
	return ref.Tenant
}

// ReservedError says that only the operator may give a field its value.
type ReservedError struct{ Field, Message string }

func (e ReservedError) Error() string { return e.Message }

// SelfService refuses what a tenant must not give itself: a number, caller ID or sound that
// is not its own, and a new destination that names a trunk or a host, and so avoids the operator's routes.
func (s *Snapshot) SelfService(t Tenant, audio map[string]string) error {
	for _, phone := range t.Phones {
		old, _ := s.Phone(t.Name, phone.Extension)
		for _, id := range []struct{ field, wanted, old string }{
			{"caller_id", phone.CallerID, old.CallerID}, {"emergency_caller_id", phone.EmergencyCallerID, old.EmergencyCallerID},
		} {
			if owner, _, _ := s.Number(id.wanted); id.wanted != "" && id.wanted != id.old && owner != t.Name {
				return ReservedError{id.field, fmt.Sprintf("the caller ID %s is not one of the tenant's numbers", id.wanted)}
			}
		}
		if err := onlyDialled(phone.destinations(), old.destinations()); err != nil {
			return err
		}
	}
	var refusal error
	t.eachFeature(place{}, func(_ place, ref Ref, f feature) {
		refusal = cmp.Or(refusal, onlyDialled(f.destinations(), s.thing(ref).(feature).destinations()))
	})
	for _, name := range t.Sounds() {
		if _, uploaded := audio[name]; !uploaded && !slices.Contains(s.sounds(t.Name), name) {
			refusal = fmt.Errorf("%s is not one of the tenant's sounds", name)
		}
	}
	if refusal != nil {
		return refusal
	}
	for _, number := range t.Numbers {
		old, _ := s.NumberRow(number.Number)
		if old.Tenant != t.Name {
			return fmt.Errorf("%s is not one of the tenant's numbers", number.Number)
		}
		if err := onlyDialled(number.In(t.Name).destinations(), old.destinations()); err != nil {
			return err
		}
	}
	return nil
}

// onlyDialled lets each of the operator's destinations stay in its field. In a list it may change its place.
func onlyDialled(wanted, old map[string]Destination) error {
	type use struct {
		field string
		to    Destination
	}
	had := map[use]int{}
	for field, to := range old {
		had[use{strings.TrimRight(field, "0123456789"), to}]++
	}
	for field, to := range wanted {
		kept := use{strings.TrimRight(field, "0123456789"), to}
		_, isMailbox := to.Mailbox()
		if had[kept]--; had[kept] < 0 && !isMailbox && strings.Contains(string(to), ":") {
			return ReservedError{field, fmt.Sprintf("only the operator can point to %s", to)}
		}
	}
	return nil
}
