package call

import (
	"slices"

	"stayline/internal/call/leg"
	"stayline/internal/ledger/notes"
)

// An agent is busy while any call has a leg to it. The leg carries the agent's name, and the call lists that among its
// Uses. So it follows the leg through transfers and takeovers, and cannot outlast the call.

// occupy has a leg keep an agent busy. It does not ask whether the tenant has an agent of that name, which could change during the call.
func (s *step) occupy(l *leg.Leg, tenant, agent string) {
	if agent == "" || tenant == "" || !s.Directory.HasQueues(tenant) {
		return
	}
	if name := notes.TenantOf(s.Directory, tenant).Agent(agent); !slices.Contains(l.Place.Occupies, name) {
		l.Place.Occupies = append(l.Place.Occupies, name)
	}
}

// occupyHosted does so for each number by which a leg of the hunt was reached from another tenant.
func (s *step) occupyHosted(l *leg.Leg) {
	from := s.leg(s.Hunt.For).Party.Tenant
	if s.Transfer != nil {
		from = s.Transfer.Party.Tenant
	}
	for _, b := range slices.Backward(s.Hunt.Path(l.Place.Branch)) {
		if b.Target.Tenant != from {
			s.occupy(l, from, b.Target.Number)
		}
		from = b.Target.Tenant
	}
}

// occupyLate is for a leg that is older than its tenant's first queue.
func (s *step) occupyLate(l *leg.Leg) {
	if l.State == leg.Clearing {
		return
	}
	before := len(l.Place.Occupies)
	if s.occupy(l, l.Party.Tenant, l.Party.Extension); l.Ours {
		s.occupy(l, l.Party.Tenant, l.Party.Number)
	}
	s.NoteIf(len(l.Place.Occupies) > before, leg.LegsChanged)
}

// wrapUp is for a leg that leaves.
func (s *step) wrapUp(l *leg.Leg) {
	if wrap := l.Place.Wrap; wrap != nil {
		s.out.Notes = append(s.out.Notes, notes.Txn{Put: []notes.Note{{Key: notes.RestKey(wrap.Agent), Value: notes.RestFor(s.Now, wrap.For).Value()}}})
	}
}

// freeAgents gives up those whose ends know that their legs are over. An offer before that would overtake our BYE or CANCEL.
func (s *step) freeAgents() {
	for _, l := range s.Legs {
		if l.Place.Occupies == nil || l.State != leg.Clearing || l.Out != nil || l.NeedsBye || len(l.Queue) > 0 {
			continue
		}
		for _, name := range l.Place.Occupies {
			tenant, _, _ := notes.ParseKey(name)
			s.dispatch(tenant, "")
		}
		l.Place.Occupies = nil
		s.NoteIf(s.Admitted, leg.LegsChanged)
	}
}
