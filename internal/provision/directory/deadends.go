package directory

import (
	"maps"
	"slices"
)

// ForwardCheck says why no call could follow a phone's forward, or returns "". Only routing knows how numbers are dialled.
type ForwardCheck func(dir Directory, tenant, extension string, to Destination) (reason string)

// newForward is one that a change gives to a phone. Those that are stored already stand in the way of no change.
type newForward struct {
	at    place
	field string
	phone Ref
	to    Destination
}

func (e *edit) noteForwards(at place, tenant string, phone Phone) {
	if phone.Forward == nil {
		return
	}
	old, _ := e.base.Phone(tenant, phone.Extension)
	stored, given := old.destinations(), phone.destinations()
	for _, field := range slices.Sorted(maps.Keys(given)) {
		if given[field] != stored[field] {
			e.forwards = append(e.forwards, newForward{at, field, Ref{KindPhone, tenant, phone.Extension}, given[field]})
		}
	}
}

// checkForwards refuses the new forwards that lead nowhere, or returns warnings of them.
func (e *edit) checkForwards(next *Snapshot, change Change) (warnings Remarks) {
	if change.CheckForward == nil || change.Restored || len(e.problems) > 0 {
		return nil
	}
	for _, f := range e.forwards {
		if e.hopeless() {
			return nil
		}
		switch reason := change.CheckForward(next, f.phone.Tenant, f.phone.Name, f.to); {
		case reason == "":
		case change.RefuseDeadEnds:
			e.fail(f.at, f.field, "calls cannot be forwarded to %s, because %s", f.to, reason)
		default:
			warnings.Add("these forwards will fail, because "+reason, f.field+" of "+f.phone.String())
		}
	}
	return warnings
}
