package call

import (
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/routing"
	"stayline/internal/call/transfer"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// The API acts for a phone here: it dials and transfers as that would, under the same bars and limits.

// Placed is the first event of a call that the API begins. It rings the order's phone first.
type Placed struct{ Order order.Order }

func (Placed) isEvent() {}

// MayBeOrdered reports whether an order may lead to what a tenant's phone would dial. Codes and emergency calls need a person at that phone.
func MayBeOrdered(dir directory.Directory, tenant, dialled string) bool {
	meant := routing.Read(dir, tenant, dialled)
	return meant.Target.Kind != routing.Refusal && !meant.PicksUp && meant.Code.Kind == routing.NoCode && !routing.MayReachEmergency(dir, meant.Target)
}

func (s *step) placed(o order.Order) {
	tenant, _ := s.Directory.Tenant(o.Tenant)
	caller := &leg.Leg{Party: routing.Party{Tenant: o.Tenant, Extension: o.Party}}
	s.open(s.env, s.Departure(), s.Epoch, caller, routing.Read(s.Directory, o.Tenant, o.To).Target, o.To)
	s.Music, s.Placing = tenant.Music, &o
	s.standIn(routing.Party{Tenant: o.Tenant, Number: s.Record.To})
	s.startHunt(s.StandIn, routing.Devices(o.Tenant, o.Party), transferHops, nil)
	s.Hunt.Confine() // The stand-in shows whatever number the order names, and has no audio for a script.
	s.Orders.Add(o)
}

// settlePlacing ends a call that a build of level 2 has left at a script with nobody in it.
func (s *step) settlePlacing() {
	if s.Placing != nil && s.Script != nil {
		s.end(routing.NoAnswer, s.Now)
	}
}

// notePlaced goes with the call's first save.
func (s *step) notePlaced() {
	if s.Placing != nil && !s.Admitted && s.Saving() == leg.SaveFirst {
		s.out.Notes = append(s.out.Notes, notes.Txn{Put: []notes.Note{s.Placing.Placed(s.Record.ID, s.Now)}})
	}
}

// placerAnswered dials for the phone.
func (s *step) placerAnswered(phone *leg.Leg) {
	meant := routing.Read(s.Directory, s.Placing.Tenant, s.Placing.To)
	if routing.MayReachEmergency(s.Directory, meant.Target) { // The provisioning has changed while the phone rang.
		meant.Target = routing.Refuse(routing.Barred)
	}
	s.replaceStandIn(phone)
	s.Placing, phone.Party.Withheld = nil, meant.Withheld
	s.startHunt(phone, meant.Target, transferHops, nil)
}

func (s transfers) ordered(o order.Order) order.Refusal {
	phones := slices.DeleteFunc(slices.Clone(s.Legs), func(l *leg.Leg) bool {
		return !l.IsPhone() || l.State != leg.Up || l.Party.Tenant != o.Tenant || o.Party != "" && l.Party.Extension != o.Party
	})
	switch {
	case len(phones) != 1:
		return order.NoTransferor
	case !MayBeOrdered(s.Directory, o.Tenant, o.To):
		return order.NoWay
	case s.begin(phones[0], &transfer.Transfer{By: phones[0].ID, Party: phones[0].Party, To: o.To}) != sipgo.StatusAccepted:
		return order.NotTransferable
	}
	return ""
}
