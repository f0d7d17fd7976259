package sim

import (
	"maps"
	"slices"

	"stayline/internal/cluster"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
	"stayline/internal/records"
)

// Stories lists the kinds of call.
func Stories() []string { return slices.Sorted(maps.Keys(stories)) }

var stories = map[string]func(*stage){
	"internal": func(s *stage) { s.hangUp(s.call(s.alice, bob, s.bob)) },
	"inbound":  func(s *stage) { s.hangUp(s.call(s.carrier, alice, s.alice)) },
	"outbound": func(s *stage) {
		caller, callee := s.call(s.alice, outside, s.carrier)
		s.hangUp(callee, caller)
	},
	"forwarded": func(s *stage) { s.hangUp(s.call(s.carrier, away, s.carrier)) },
	"late-offer": func(s *stage) {
		s.alice.Quirks.LateOffer = true
		s.hangUp(s.call(s.alice, bob, s.bob))
	},
	"encrypted": func(s *stage) {
		s.alice.Party.SRTP, s.alice.Quirks.LateOffer = true, false
		s.hangUp(s.call(s.alice, outside, s.carrier))
		late := s.world.street.newParty(s, 4, secure)
		late.Flows, late.stream, late.Party.SRTP, late.Quirks.LateOffer = []ua.Flow{late}, nil, true, true
		s.hangUp(s.call(late, outside, s.carrier))
	},
	"both-hang-up": func(s *stage) {
		caller, callee := s.call(s.alice, bob, s.bob)
		callee.HangUp(trace.HungUp)
		s.hangUp(caller, callee)
	},
	"cancelled": func(s *stage) {
		caller := s.dial(s.alice, bob)
		s.mustRing(caller, s.bob)
		caller.Cancel()
	},
	"cancel-crosses-answer": func(s *stage) {
		caller := s.dial(s.alice, bob)
		s.mustRing(caller, s.bob).Answer()
		caller.Cancel()
	},
	"busy": func(s *stage) {
		caller := s.dial(s.carrier, alice)
		s.mustRing(caller, s.alice).Reject(486)
		s.hope(s.await(patience, caller.Over) && caller.Status == 486, "the caller hears busy")
	},
	"ring-group":        ringGroup,
	"hunt-group":        huntGroup,
	"hold":              hold,
	"glare":             glare,
	"blind-transfer":    func(s *stage) { blindTransfer(s, (*end).Answer) },
	"failed-transfer":   func(s *stage) { blindTransfer(s, func(e *end) { e.Reject(486) }) },
	"attended-transfer": attendedTransfer,
}

// ringGroup has two phones answer at once.
func ringGroup(s *stage) {
	caller := s.dial(s.carrier, group)
	first, second := s.mustRing(caller, s.bob), s.mustRing(caller, s.carol)
	s.hope(first.Ringing(), "both ring")
	first.Answer()
	second.Answer()
	s.connected(caller)
	callee := s.survivor(first, second)
	s.talk(caller, callee)
	s.hangUp(callee, caller)
}

// survivor returns the one of several callees that keeps the call.
func (s *stage) survivor(callees ...*end) *end {
	s.rivals = slices.Clone(callees)
	s.await(patience, func() bool {
		callees = slices.DeleteFunc(callees, (*end).Over)
		return len(callees) <= 1
	})
	if len(callees) != 1 {
		s.excuse(s.rivals...)
		s.broken("a saved call was left with %d callees", len(callees))
	}
	return callees[0]
}

func huntGroup(s *stage) {
	caller := s.dial(s.alice, hunt)
	s.tooSlow = func() bool { // Lost packets and slow writes can use up the group's second for each member.
		return s.world.plan.Rough && s.await(silenceLimit, func() bool {
			return slices.ContainsFunc(s.world.judge.records, func(r records.Record) bool { return r.SIPCallID == caller.SIPCallID && r.Cause == "no_answer" })
		})
	}
	callee := s.mustRing(caller, s.carol)
	callee.Answer()
	s.connected(caller)
	s.talk(caller, callee)
	s.hangUp(caller, callee)
}

func hold(s *stage) {
	caller, callee := s.call(s.carrier, alice, s.alice)
	s.hold(callee, caller, true)
	s.stayHeld(callee, caller)
	s.hold(callee, caller, false)
	s.talk(caller, callee)
	s.hangUp(callee, caller)
}

// glare has both ends send a re-INVITE at once.
func glare(s *stage) {
	caller, callee := s.call(s.alice, bob, s.bob)
	callee.Refresh(func(int) {})
	s.reinvite(caller, callee, caller.Refresh)
	s.talk(caller, callee)
	s.hangUp(caller, callee)
}

// blindTransfer must leave the customer with one of the two phones, whatever happens.
func blindTransfer(s *stage, react func(*end)) {
	customer, transferor := s.call(s.carrier, alice, s.alice)
	transferor.Refer(bob, nil)
	concluded := func() bool { return transferor.notified != 0 || transferor.Over() }
	var rung []*end
	for e := s.ring(s.bob, concluded); e != nil; e = s.ring(s.bob, concluded) {
		if len(rung) > 0 && !s.mayRingAgain() {
			s.broken("%v was rung twice for one transfer", e)
		}
		if rung = append(rung, e); e.Ringing() {
			react(e)
		}
	}
	if s.transferred(transferor, customer) {
		target := s.survivor(rung...)
		transferor.HangUp(trace.Transferred)
		s.talk(customer, target)
		s.hangUp(target, customer)
		return
	}
	s.talk(customer, transferor)
	s.excuse(rung...)
	if !slices.ContainsFunc(rung, func(e *end) bool { return e.Status == 486 }) {
		s.transferFailed(transferor)
	}
	s.leaveFailedTransfer(transferor, customer)
}

// leaveFailedTransfer has the transferor hang up. If the cluster may not know that it had the NOTIFY of the
// failure, it may be rung back instead, and that call must work.
func (s *stage) leaveFailedTransfer(transferor, customer *end) {
	phone := transferor.party
	s.hangUpUntil(transferor, customer, func() bool { return customer.Over() || len(phone.offered) > 0 })
	if len(phone.offered) > 0 && !s.world.judge.mayMissConfirmation(transferor) {
		s.broken("%v is rung back, though it had confirmed that its transfer failed", transferor)
	}
	for !customer.Over() {
		back := s.ring(phone, customer.Over)
		if back == nil {
			break
		}
		if back.Ringing() {
			back.Answer()
			s.await(patience, func() bool { return back.confirmedAt != 0 || back.Over() })
		}
		if !back.Over() {
			s.talk(customer, back)
			s.hangUp(back, customer)
		}
	}
	if !customer.Over() {
		s.broken("%v is left alone, though %v has hung up", customer, transferor)
	}
}

// mayMissConfirmation reports whether the end had no NOTIFY of its transfer's result, or its 200 to that was lost or came
// too close to a fault to be saved. The cluster then gets the same from one that hangs up in ignorance.
func (j *judge) mayMissConfirmation(e *end) bool {
	lost := func(d *datagram) bool { return d.lost && d.from == e.party && d.at == e.notifiedAt }
	return e.notified == 0 || slices.ContainsFunc(j.world.street.datagrams, lost) || j.troubleIn(e, span{e.notifiedAt, e.notifiedAt + e.party.rtt + unsavedTime})
}

// mayRingAgain reports whether a fixed address has been lost, or an outage has outlasted a callee's memory of its INVITE.
func (s *stage) mayRingAgain() bool {
	w := s.world
	return w.plan.Fixed && slices.ContainsFunc(w.store.view.SortedAddresses(), func(a cluster.Address) bool { return a.Epoch > 1 || !w.store.view.Reachable(a.IP) }) ||
		slices.ContainsFunc(w.judge.outages, func(o span) bool { return o.to-o.from >= ua.TransactionTimeout })
}

// transferFailed is a broken promise unless the REFER was lost with its connection, or given up for all that the cluster can know.
func (s *stage) transferFailed(transferor *end) {
	if !transferor.severed && !s.world.judge.referGivenUp(transferor) && !s.world.judge.referUnconfirmed(transferor) {
		s.broken("the transfer of %v failed with %d", transferor, transferor.notified)
	}
}

// attendedTransfer starts from two calls that have different owners.
func attendedTransfer(s *stage) {
	customer, transferor := s.call(s.carol, alice, s.alice)
	s.hold(transferor, customer, true)
	s.aside = [2]*end{transferor, customer}
	consulting, target := s.call(s.alice, bob, s.bob)
	s.aside = [2]*end{}
	transferor.Refer(bob, consulting.Leg)
	if s.transferred(transferor, customer) {
		transferor.HangUp(trace.Transferred)
		s.talk(customer, target)
		s.hangUp(target, customer)
		s.await(patience, consulting.Over)
		if !consulting.Over() {
			s.broken("the replaced dialog was not ended")
		}
		return
	}
	s.aside = [2]*end{transferor, customer}
	s.excuse(consulting, target)
	s.transferFailed(transferor)
	s.talk(consulting, target)
	s.hangUp(consulting, target)
	s.hold(transferor, customer, false)
	s.talk(customer, transferor)
	s.hope(false, "the transfer is made")
}

// transferred waits for the result of a REFER. A hang-up by the cluster says that it worked.
func (s *stage) transferred(transferor, customer *end) bool {
	if !s.await(patience, func() bool { return transferor.notified != 0 || transferor.Over() }) && !transferor.severed {
		s.broken("%v never learnt the result of its transfer", transferor)
	}
	s.excuse(transferor, customer)
	made := transferor.notified == 200 || transferor.notified == 0 && transferor.Over()
	if made && s.world.judge.referGivenUp(transferor) {
		s.broken("the transfer of %v was made after it had given its REFER up", transferor)
	}
	return made
}
