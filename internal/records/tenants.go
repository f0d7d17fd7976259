package records

import (
	"cmp"
	"slices"
	"time"
)

// Reached is another tenant that a call came to, and how the call looked there.
type Reached struct {
	Tenant   string    `json:"tenant" cbor:"1,keyasint"`
	From     string    `json:"from" cbor:"2,keyasint"`
	FromName string    `json:"from_name" cbor:"3,keyasint,omitempty"`
	To       string    `json:"to" cbor:"4,keyasint"`
	At       time.Time `json:"at" cbor:"5,keyasint"`
	// Direction is inbound if empty. It can differ where a transfer has joined a call of the tenant's own to this one.
	Direction string `json:"direction,omitempty" cbor:"6,keyasint,omitempty"`
	// AnsweredMS is how long the cluster itself answered the call for the tenant, as in a menu, and so without a leg.
	AnsweredMS int64 `json:"answered_ms,omitempty" cbor:"36,keyasint,omitempty" level:"2"`
	// AnsweredAt, BillableMS and SilentMS are the tenant's part of the call. Without them, that is worked out from its legs.
	AnsweredAt time.Time `json:"answered_at,omitzero" cbor:"170,keyasint,omitzero" level:"3"`
	BillableMS int64     `json:"billable_ms,omitempty" cbor:"171,keyasint,omitempty" level:"3"`
	SilentMS   int64     `json:"silent_ms,omitempty" cbor:"172,keyasint,omitempty" level:"3"`
}

// ReachedAt returns nil unless the call has come to that other tenant.
func (r *Record) ReachedAt(tenant string) *Reached {
	if i := slices.IndexFunc(r.Reached, func(reached Reached) bool { return reached.Tenant == tenant }); i >= 0 {
		return &r.Reached[i]
	}
	return nil
}

// Reach notes the first time that the call comes to a tenant other than its own.
func (r *Record) Reach(reached Reached) {
	if reached.Tenant != r.Tenant && r.ReachedAt(reached.Tenant) == nil {
		r.Reached = append(r.Reached, reached)
	}
}

// Answer notes a time for which the cluster itself has answered the call for a tenant.
func (r *Record) Answer(tenant string, d time.Duration) {
	if reached := r.ReachedAt(tenant); reached != nil {
		reached.AnsweredMS += d.Milliseconds()
	}
}

// Absorb notes the tenants of another call, whose legs a transfer brings into this one.
func (r *Record) Absorb(other *Record) {
	r.Reach(Reached{Tenant: other.Tenant, From: other.From, FromName: other.FromName, To: other.To, At: other.StartedAt, Direction: other.Direction})
	for _, reached := range other.Reached {
		reached.AnsweredMS = 0 // The other call's record bills that.
		r.Reach(reached)
	}
}

// busyStatuses are the refusals that have the cause busy.
var busyStatuses = []int{486, 600, 603}

// For returns the record as one of its tenants sees it: with its own legs and transfers only, and as an inbound
// call if another tenant's call reached it. So each leg is in one tenant's records, and none learns of another's phones.
func (r Record) For(tenant string) Record {
	foreign := func(owner string) bool { return cmp.Or(owner, r.Tenant) != tenant }
	view := r
	view.Legs = slices.DeleteFunc(slices.Clone(r.Legs), func(l Leg) bool { return foreign(l.Tenant) })
	view.Transfers = slices.DeleteFunc(slices.Clone(r.Transfers), func(t Transfer) bool { return foreign(t.Tenant) })
	view.Queues = slices.DeleteFunc(slices.Clone(r.Queues), func(v Visit) bool { return foreign(v.Tenant) })
	view.Unrecorded = slices.DeleteFunc(slices.Clone(r.Unrecorded), foreign)
	view.Reached, view.HiddenFrom = nil, ""
	at := r.ReachedAt(tenant)
	if at == nil {
		return view
	}
	if at.From != r.From {
		view.Verification, view.Attestation = "", ""
	}
	view.Tenant, view.Direction, view.From, view.FromName, view.To, view.StartedAt = tenant, cmp.Or(at.Direction, "inbound"), at.From, at.FromName, at.To, at.At
	if view.StartedAt.After(r.EndedAt) { // It was rung for a transfer that was never made, after the transferor had left.
		view.StartedAt = r.EndedAt
	}
	view.SIPCallID, view.AnsweredAt, view.BillableMS, view.DoubtMS = "", nil, min(at.AnsweredMS, r.BillableMS), 0
	for _, l := range slices.Backward(view.Legs) {
		view.SIPCallID, view.BillableMS = l.SIPCallID, min(view.BillableMS+l.BillableMS, r.BillableMS)
		view.DoubtMS += l.DoubtMS
	}
	if !at.AnsweredAt.IsZero() {
		view.BillableMS, view.SilentMS = at.BillableMS, at.SilentMS
	}
	if view.BillableMS > 0 { // The call's own length has bounded it.
		view.DoubtMS = max(view.DoubtMS, r.DoubtMS)
	}
	switch view.SilentMS = min(view.SilentMS, view.BillableMS); {
	case r.AnsweredAt == nil:
	case view.BillableMS == 0:
		view.Cause, view.Status, view.Codec, view.HungUpBy = "no_answer", 0, "", "" // Somebody else took it.
		if len(view.Legs) > 0 && !slices.ContainsFunc(view.Legs, func(l Leg) bool { return !slices.Contains(busyStatuses, l.Status) }) {
			view.Cause, view.Status = "busy", view.Legs[0].Status
		}
	case !at.AnsweredAt.IsZero():
		view.AnsweredAt = new(at.AnsweredAt)
	case r.AnsweredAt.After(at.At):
		view.AnsweredAt = r.AnsweredAt
	default: // It was transferred here.
		view.AnsweredAt = new(r.EndedAt.Add(-time.Duration(view.BillableMS) * time.Millisecond))
	}
	return view
}

// Heading is the little of a stored Record that a listing for one tenant must decode.
type Heading struct {
	EndedAt    time.Time `cbor:"9,keyasint"`
	Reached    []Reached `cbor:"24,keyasint,omitempty"`
	HiddenFrom string    `cbor:"230,keyasint,omitempty" level:"3"`
}
