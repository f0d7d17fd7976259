package sim

import (
	"stayline/internal/lab/trace"
	"stayline/internal/ledger/notes"
)

// park has alice transfer a customer.
func park(s *stage, to string) *visitor {
	customer, transferor := s.call(s.carrier, alice, s.alice)
	transferor.Refer(to, nil)
	if !s.transferred(transferor, customer) {
		s.transferFailed(transferor)
		s.hope(false, "the call is parked")
	}
	transferor.HangUp(trace.Transferred)
	v := &visitor{stage: s, end: customer}
	v.withCluster = true
	if v.stay(v.fed); !s.slotTaken() {
		s.broken("%v is parked, and its slot is free", customer)
	}
	return v
}

func (s *stage) slotTaken() bool {
	name := notes.TenantOf(s.world.directory(), s.alice.Domain[:2]).Key("park/" + slot)
	return len(s.world.store.notes(notes.HoldKey(name)).Notes) > 0
}

// parkAndRetrieve has two phones dial the slot at once. One of them gets the call.
func parkAndRetrieve(s *stage) {
	lamp := s.watch(s.carol.newConsole(), "dialog", slot)
	v := park(s, slot)
	floats := func() bool { return !s.world.plan.Fixed } // A lamp on a lost fixed address waits for its refresh.
	s.shows(lamp, "confirmed", floats)
	pickers := []*end{s.dial(s.carol, slot), s.dial(s.bob, slot)}
	var winners []*end
	for _, picker := range pickers {
		if s.await(patience, func() bool { return picker.Answered != 0 || picker.Over() }); picker.Answered != 0 {
			winners = append(winners, picker)
		}
	}
	if len(winners) > 1 {
		s.broken("two phones have taken the call of %v", v.end)
	}
	s.hope(len(winners) == 1, "the parked call is taken")
	v.withCluster = false
	if s.talk(v.end, winners[0]); s.slotTaken() {
		s.broken("%v has been taken, and its slot is not free", v.end)
	}
	s.shows(lamp, "terminated", floats)
	s.hangUp(winners[0], v.end)
}

func (v *visitor) ringsBack() {
	for put := false; !put; put = v.isPutThrough(v.alice) {
		v.stay(func() bool { return len(v.alice.offered) > 0 })
	}
}

// forwardByCode has carol forward her calls to bob. Once she is told so, it holds.
func forwardByCode(s *stage) {
	v := s.visit(s.carol, "*72"+bob)
	v.stay(v.hears("forward_on"))
	v.isDismissed()
	caller, callee := s.call(s.alice, carol, s.bob)
	s.hangUp(caller, callee)
}
