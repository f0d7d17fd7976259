package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stayline/internal/records"
)

// Each second belongs to one record, once: for each dialog, each agent, and each tenant that a call has reached.

// reached measures on the wire for how long a tenant has had the calls of another.
type reached struct {
	stage *stage
	// visiting is set from when a story sends a call to the tenant's menu, queue or slot, until a further end of the tenant's has it.
	visiting bool
	met      []*end
	// It has had them for no less than its ends have heard the other's, and no longer than it has had a dialog or a visitor.
	length span
}

func (r *reached) follow(s *stage) {
	w, tick := s.world, func() {}
	tick = func() {
		up, heard, guest := false, false, false
		for _, e := range w.street.ends {
			if e.Answered == 0 || e.End.Ended != 0 {
				continue
			}
			own := e.party.stage == s
			hears := own && slices.ContainsFunc(w.street.ends, func(other *end) bool { return other.party.stage != s && other.Up() && s.hears(e, other) })
			if up, heard, guest = up || own, heard || hears, guest || !own; hears && !slices.Contains(r.met, e) {
				r.met, r.visiting = append(r.met, e), false
			}
		}
		if heard {
			r.length.from += packetTime
		}
		if up || guest && r.visiting {
			r.length.to += packetTime
		}
		w.after(packetTime, tick)
	}
	r.stage = s
	tick()
}

// checkReached holds the sum of that tenant's bills, in all records, against that.
func (j *judge) checkReached() {
	if j.reached.stage == nil {
		return
	}
	var billed, doubt time.Duration
	tenant := j.reached.stage.tenantName()
	for _, record := range j.records {
		if view := record.For(tenant); record.ReachedAt(tenant) != nil {
			billed, doubt = billed+time.Duration(view.BillableMS)*time.Millisecond, doubt+time.Duration(view.DoubtMS)*time.Millisecond
		}
	}
	if miss := j.reached.length.miss(billed); miss > billingError || -miss > max(doubt, billingError) {
		j.world.fail("%s was billed %v with a doubt of %v, for calls that it had for %v", tenant, billed, doubt, j.reached.length)
	}
}

func (s *stage) tenantName() string { return fmt.Sprint("t", s.tenant) }

// checkLegs holds that a record bills each dialog to the tenant and the trunk whose it is, and each agent's talk with that dialog.
func (j *judge) checkLegs(record records.Record) {
	for _, leg := range record.Legs {
		e := j.endOf(leg)
		if e == nil {
			continue
		}
		tenant := e.party.stage.tenantName()
		if cmp.Or(leg.Tenant, record.Tenant) != tenant || tenant != record.Tenant && record.ReachedAt(tenant) == nil || (leg.Trunk != "") != (e.party.Party.Trunk >= 0) {
			j.world.fail("the dialog of %v is billed as %+v, in a record of %s", e, leg, record.Tenant)
		}
		if billed, most := time.Duration(leg.BillableMS)*time.Millisecond, max(j.leftBy(e), sinceStart(e.End.Ended))-sinceStart(e.Answered); leg.DoubtMS == 0 && billed > most+billingError && !j.world.plan.Unfinished {
			j.world.fail("%v was billed %v, and lasted %v", e, billed, most)
		}
		if stays := slices.DeleteFunc(slices.Clone(record.Queues), func(v records.Visit) bool { return v.SIPCallID != leg.SIPCallID }); len(stays) > 1 {
			j.world.fail("the talk of %v is in %d stays", e, len(stays))
		}
	}
}
