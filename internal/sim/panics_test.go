//go:build mutants

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/panics/planted"
	"stayline/internal/call"
	"stayline/internal/call/order"
	"stayline/internal/lab/trace"
)

// These tests need the build of test/mutants, which puts planted.At into each of a call's methods.

// plant makes the first call for which the trigger holds panic, then and whenever it holds again.
func (s *stage) plant(trigger func(method string, event any) bool) {
	var victim ident.CallID
	s.world.foreseen = "planted"
	planted.At = func(method string, subjects ...any) {
		if id := subjects[0].(ident.CallID); (victim == "" || victim == id) && trigger(method, subjects[len(subjects)-1]) {
			victim = id
			s.world.judge.alarms = append(s.world.judge.alarms, s.world.now)
			panic("planted")
		}
	}
}

func unplant() { planted.At = func(string, ...any) {} }

func at[Event any](_ string, event any) bool {
	_, is := event.(Event)
	return is
}

// expectEnded wants both ends cleared, and a right record that names the cause.
func (s *stage) expectEnded(caller, callee *end) {
	if !s.await(silenceLimit, func() bool { return caller.Over() && callee.Over() }) {
		s.broken("the ends of a broken call are not cleared")
	}
	if s.expectBill(caller, caller, time.Second); s.recordOf(caller).Cause != "internal_error" {
		s.broken("the record is %+v", s.recordOf(caller))
	}
}

func TestPlantedPanicEndsOnlyItsCall(t *testing.T) {
	tellEach(t, Plan{}, []string{"once", "Step", "Deadline", "AnchorsIn", "Summary", "Encode", "Claims", "Absorbed"}, func(s *stage, where string) {
		defer unplant()
		other, othersCallee := s.call(s.carol, outside, s.carrier)
		caller, callee := s.call(s.alice, bob, s.bob)
		var victim ident.CallID
		for _, stored := range s.world.store.liveCalls() {
			if owned, _ := stored.Owned(); owned.Summary.SIPCallID == caller.SIPCallID {
				victim = owned.ID
			}
		}
		s.pause(3 * time.Second)
		s.world.foreseen = "planted"
		planted.At = func(method string, subjects ...any) {
			if subjects[0] == victim && (method == where || where == "once") {
				if where == "once" {
					unplant()
				}
				panic("planted")
			}
		}
		caller.Hold(true, func(int) {})
		s.expectEnded(caller, callee)
		s.talk(other, othersCallee)
		s.hangUp(other, othersCallee)
	})
}

func TestPlantedPanicInEveryRemedyStillBillsAndClearsTheCall(t *testing.T) {
	tell(t, func(s *stage) {
		defer unplant()
		caller, callee := s.call(s.alice, outside, s.carrier)
		s.pause(3 * time.Second)
		s.plant(func(string, any) bool { return true })
		caller.Hold(true, func(int) {})
		s.expectEnded(caller, callee)
	})
}

func TestPlantedPanicInEveryAdoptionEndsTheCall(t *testing.T) {
	tellEach(t, Plan{}, []FaultKind{Crash, Drain}, func(s *stage, kind FaultKind) {
		defer unplant()
		caller, callee := s.call(s.alice, bob, s.bob)
		s.pause(3 * time.Second)
		s.plant(at[call.Adopted])
		s.world.faults.strike(Fault{Kind: kind}, s.owner().node)
		s.expectEnded(caller, callee)
	})
}

// An endless loop, say, which no recovery stops.
func TestPlantedDeathOfEveryHeirEndsOnlyThatCall(t *testing.T) {
	for seed := range uint64(20) {
		tellIn(t, Plan{Seed: seed}, func(s *stage) {
			defer unplant()
			caller, callee := s.call(s.alice, bob, s.bob)
			killer, deaths := s.owned().ID, 0
			other, othersCallee := s.call(s.alice, outside, s.carrier)
			kill := func() {
				for _, stored := range s.world.store.liveCalls() {
					if stored.ID == killer {
						deaths++
						s.world.faults.strike(Fault{Kind: Crash, For: time.Second}, s.world.incarnations[stored.Owner].node)
					}
				}
			}
			s.world.foreseen = "each server that adopts"
			planted.At = func(method string, subjects ...any) {
				if subjects[0] == killer && at[call.Adopted](method, subjects[len(subjects)-1]) {
					kill()
				}
			}
			kill()
			if !s.await(time.Minute, func() bool { return caller.Over() && callee.Over() }) || deaths != 5 || s.record().Cause != "internal_error" {
				s.broken("%d servers died, and the record is %+v", deaths, s.record())
			}
			s.talk(other, othersCallee)
			s.hangUp(other, othersCallee)
		})
	}
}

func TestPlantedPanicInAFirstStepRefusesTheCallWithARecord(t *testing.T) {
	tell(t, func(s *stage) {
		defer unplant()
		s.plant(at[call.Invited])
		caller := s.dial(s.alice, bob)
		if r := s.record(); r.Cause != "internal_error" || r.Status != 500 || r.Tenant != "t0" || !s.await(time.Second, caller.Over) {
			s.broken("the record is %+v", r)
		}
	})
}

func TestPlantedPanicInAPlacedCallsFirstStepSparesTheServer(t *testing.T) {
	tell(t, func(s *stage) {
		defer unplant()
		other, othersCallee := s.call(s.alice, outside, s.carrier)
		s.plant(at[call.Placed])
		in := s.owner()
		in.server.Order("0123456789abcdef01234567", order.Order{Key: "key", Tenant: "t0", Action: order.Place, Party: bob, To: outside}, func(order.Refusal, bool) {})
		if s.talk(other, othersCallee); in.server.Calls() != 1 || len(s.bob.offered) > 0 {
			s.broken("the server runs %d calls", in.server.Calls())
		}
		s.hangUp(other, othersCallee)
	})
}

// The judge holds each run to the promises: one record, a right bill, and no end left up.
func TestPlantedPanicAtEveryStep(t *testing.T) {
	for _, lasting := range []bool{false, true} {
		for first, reached := 1, true; reached; first++ {
			t.Run(fmt.Sprint(lasting, first), func(t *testing.T) {
				defer unplant()
				steps := 0
				tell(t, func(s *stage) {
					s.plant(func(method string, _ any) bool {
						if method != "Step" {
							return false
						}
						steps++
						return steps == first || lasting && steps > first
					})
					caller := s.dial(s.alice, bob)
					if callee := s.ring(s.bob, caller.Over); callee != nil && !callee.Over() {
						callee.Answer()
					}
					if s.pause(3 * time.Second); !caller.Over() {
						caller.HangUp(trace.HungUp)
					}
					s.record()
					if !s.await(silenceLimit, func() bool { return !slices.ContainsFunc(s.world.street.ends, func(e *end) bool { return !e.Over() }) }) {
						s.broken("an end is left up")
					}
				})
				reached = steps >= first
			})
		}
	}
}
