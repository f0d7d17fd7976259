package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
	"stayline/internal/records"
	"stayline/internal/sip"
)

// tell plays a story that strikes its own faults, on four servers that are not members of the store.
func tell(t *testing.T, story func(*stage)) {
	t.Helper()
	tellIn(t, Plan{}, story)
}

func tellIn(t *testing.T, plan Plan, story func(*stage)) {
	t.Helper()
	plan.Servers, plan.Separate, plan.Lease, plan.Calls = 4, true, cmp.Or(plan.Lease, lease.Cautious), []string{t.Name()}
	stories[t.Name()] = story
	defer delete(stories, t.Name())
	outcome := play(plan)
	if outcome.Broken != nil || outcome.Told != 1 {
		t.Errorf("%+v", outcome)
	}
}

// tellEach tells the story once for each case.
func tellEach[T any](t *testing.T, plan Plan, cases []T, story func(*stage, T)) {
	t.Helper()
	for _, c := range cases {
		t.Run(fmt.Sprint(c), func(t *testing.T) { tellIn(t, plan, func(s *stage) { story(s, c) }) })
	}
}

func (s *stage) loseMajority(d time.Duration) {
	s.world.faults.strike(Fault{Kind: NoMajority, For: d}, s.world.nodes[0])
}

func (s *stage) record() records.Record {
	if !s.await(time.Minute, func() bool { return len(s.world.judge.records) > 0 }) {
		s.broken("the call has no record")
	}
	return s.world.judge.records[0]
}

// billed returns the length of an end's leg.
func (s *stage) billed(e *end) time.Duration {
	legs := s.record().Legs
	return time.Duration(legs[slices.IndexFunc(legs, func(leg records.Leg) bool { return leg.SIPCallID == e.SIPCallID })].BillableMS) * time.Millisecond
}

func (s *stage) owned() cluster.Owned {
	owned, err := s.world.store.liveCalls()[0].Owned()
	if err != nil {
		s.broken("%v", err)
	}
	return owned
}

// The carrier's BYE reaches a holder that is not the call's owner.
func TestHangUpWithoutAMajorityIsBilledToItsFirstCopy(t *testing.T) {
	for _, outage := range []time.Duration{12 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			tell(t, func(s *stage) {
				_, carrier := s.call(s.alice, outside, s.carrier)
				if owned := s.owned(); s.world.store.view.Addresses[owned.Summary.Ends[1].Signal].Holder == owned.Owner {
					s.broken("the owner holds the carrier's address")
				}
				s.loseMajority(outage)
				s.pause(3 * time.Second)
				carrier.HangUp(trace.HungUp)
				billed := s.billed(carrier)
				if lasted := carrier.End.Ended.Sub(carrier.Answered); (billed - lasted).Abs() > 100*time.Millisecond {
					s.broken("%v were billed for %v", billed, lasted)
				}
			})
		})
	}
}

// The holder sees the owner fenced before its own lease is back, and passes on the BYE's newest copy first.
func TestHangUpWithoutAMajorityOrAnOwnerIsBilledToItsFirstCopy(t *testing.T) {
	for _, outage := range []time.Duration{17 * time.Second, 33 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				_, carrier := s.call(s.alice, outside, s.carrier)
				owned := s.owned()
				owner, holder := w.incarnations[owned.Owner], w.incarnations[w.store.view.Addresses[owned.Summary.Ends[1].Signal].Holder]
				s.loseMajority(outage)
				w.faults.strike(Fault{Kind: Crash}, owner.node)
				s.pause(3 * time.Second)
				carrier.HangUp(trace.HungUp)
				s.pause(outage - 3*time.Second - 10*time.Millisecond)
				w.store.apply(cluster.Fence(w.store.view.Servers[owned.Owner]))
				holder.setView(w.store.view)
				billed := s.billed(carrier)
				if lasted := carrier.End.Ended.Sub(carrier.Answered); (billed - lasted).Abs() > 100*time.Millisecond {
					s.broken("%v were billed for %v", billed, lasted)
				}
			})
		})
	}
}

func TestAnswerThatWaitedForTheMajorityIsNotBilled(t *testing.T) {
	// The first answer comes before the lease has lapsed.
	for _, wait := range []time.Duration{10 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			tell(t, func(s *stage) {
				callee := s.mustRing(s.dial(s.alice, bob), s.bob)
				s.pause(time.Second)
				s.loseMajority(40 * time.Second)
				s.pause(wait)
				callee.Answer()
				s.pause(40 * time.Second)
				if billed := s.record().BillableMS; billed > 1000 {
					s.broken("%d ms were billed, though the callee had given up before the caller's 200", billed)
				}
			})
		})
	}
}

// The callee's server is lost, and then the call's owner. The heir of the first takes the call.
func TestEndOnAFreshlyInheritedAddressIsNotLocal(t *testing.T) {
	for apart, wanted := range map[time.Duration]bool{time.Second: true, 6 * time.Second: false} {
		t.Run(fmt.Sprint(apart), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				caller, callee := s.call(s.alice, bob, s.bob)
				owned := s.owned()
				holder := w.store.view.Addresses[owned.Summary.Ends[1].Signal].Holder
				w.faults.strike(Fault{Kind: Crash}, w.incarnations[holder].node)
				s.pause(apart)
				w.faults.strike(Fault{Kind: Crash}, w.incarnations[owned.Owner].node)
				s.pause(2 * time.Second)
				if owned = s.owned(); w.store.view.Addresses[owned.Summary.Ends[1].Signal].Holder != owned.Owner {
					s.broken("the heir of the call is not that of the callee's address")
				}
				got := false
				for key, d := range w.judge.dialogs {
					got = got || strings.HasPrefix(key, callee.SIPCallID) && d.highest>>16 == 2
				}
				if got != wanted {
					s.broken("the heir sent the callee a request: %v", got)
				}
				s.hangUp(caller, callee)
			})
		})
	}
}

// reconnecting is a party's flow, whose port changes just after it has sent an INVITE with credentials.
// What goes to the old port is lost.
type reconnecting struct {
	*party
	lose bool // That INVITE is lost too, and the new port is on another IP address.
	done bool
}

func (f *reconnecting) Send(data []byte, to netip.AddrPort) {
	w, old := f.stage.world, f.address
	if f.done || !bytes.HasPrefix(data, []byte("INVITE")) || !bytes.Contains(data, []byte("Authorization")) {
		f.party.Send(data, to)
		return
	}
	f.done, f.address = true, netip.AddrPortFrom(old.Addr(), old.Port()+1)
	if f.lose {
		f.address = hostOf(f.stage.tenant, 9)
	} else {
		w.routes[to.Addr()].receive(data, sip.Flow{Local: to, Remote: old})
	}
	w.street.parties[f.address] = f.party
	w.street.parties[old] = &party{stage: f.stage, Agent: ua.Agent{World: &w.street.agents}}
}

// The caller's server is lost before the caller hears anything, and the heir cannot accept its nonce from the new port.
func TestInviteRepeatedOnANewConnectionMakesOneCall(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		s.alice.Flows = []ua.Flow{&reconnecting{party: s.alice}}
		caller := s.dial(s.alice, bob)
		s.await(patience, func() bool { return len(w.judge.heads) > 0 })
		w.faults.strike(Fault{Kind: Crash}, w.incarnations[s.owned().Owner].node)
		if s.pause(5 * time.Second); caller.Over() || len(s.bob.offered) != 1 || len(w.judge.heads) != 1 {
			s.broken("the attempt got %d, and made %d calls that rang %d times", caller.Status, len(w.judge.heads), len(s.bob.offered))
		}
		s.bob.offered[0].Answer()
		if !s.await(time.Second, caller.Up) {
			s.broken("the caller is not answered on its new port")
		}
	})
}

func TestStaleNonceOfAnUnknownCallIsChallenged(t *testing.T) {
	tell(t, func(s *stage) {
		s.alice.Flows = []ua.Flow{&reconnecting{party: s.alice, lose: true}}
		caller := s.dial(s.alice, bob)
		s.mustRing(caller, s.bob)
		caller.Cancel()
	})
}

// The end's own re-INVITE is on its way to the lost address, so it refuses ours.
func TestEndWhoseReinviteWentToALostFixedAddressKeepsItsCall(t *testing.T) {
	for _, who := range []string{"phone", "carrier", "phone whose last ACK was lost", "phone without Replaces", "SRTP phone without Replaces"} {
		t.Run(who, func(t *testing.T) {
			tellIn(t, Plan{Fixed: true}, func(s *stage) {
				w := s.world
				s.alice.Quirks.NoReplaces, s.alice.Party.SRTP = strings.Contains(who, "Replaces"), strings.Contains(who, "SRTP")
				stranded, other := s.call(s.alice, outside, s.carrier)
				if who == "carrier" {
					stranded, other = other, stranded
				}
				if strings.Contains(who, "ACK") {
					w.street.dropped = "ACK "
					s.reinvite(stranded, other, stranded.Refresh)
					w.street.dropped = ""
					s.pause(300 * time.Millisecond)
				}
				w.faults.strike(Fault{Kind: Crash}, w.routes[stranded.Server().Addr()].node)
				stranded.Refresh(func(int) {})
				s.pause(time.Second)
				if !s.hears(stranded, other) || !s.hears(other, stranded) {
					s.broken("the audio is not back")
				}
				s.pause(40 * time.Second)
				s.talk(stranded, other)
				s.hold(stranded, other, true)
				s.hangUp(stranded, other)
			})
		})
	}
}

func TestReferThatItsSenderGaveUpIsNotCarriedOut(t *testing.T) {
	tell(t, func(s *stage) {
		customer, transferor := s.call(s.carrier, alice, s.alice)
		s.loseMajority(40 * time.Second)
		s.pause(time.Second)
		transferor.Refer(bob, nil)
		s.await(5*time.Second, customer.Over)
		if !customer.Over() || len(s.bob.offered) > 0 {
			s.world.fail("the customer was not cleared, or the target was rung")
		}
	})
}

// loseAcceptedRefer has a transfer's 202 die with the phone's server, as an outage of 40 s begins. The phone
// uses TCP and soon gives its connection up, so it keeps its call.
func loseAcceptedRefer(s *stage) {
	w := s.world
	s.bob.stream.patient = false
	customer, transferor := s.call(s.carol, bob, s.bob)
	s.hold(transferor, customer, true)
	owner := s.owner().node
	consulting, _ := s.call(s.bob, alice, s.alice)
	owner.lagUntil = w.now + 200*time.Millisecond
	transferor.Refer(alice, consulting.Leg)
	s.pause(100 * time.Millisecond)
	w.faults.strike(Fault{Kind: Crash, For: time.Minute}, w.routes[transferor.Server().Addr()].node)
	s.loseMajority(40 * time.Second)
	s.pause(50 * time.Second)
	for _, e := range w.street.ends {
		e.HangUp(trace.HungUp)
	}
	if s.await(time.Minute, func() bool { return s.recordOf(customer) != nil }); len(s.recordOf(customer).Transfers) > 0 {
		s.broken("the transfer was made after its phone had given it up")
	}
}

func TestTransferWhose202WasLostInALongOutageIsNotMade(t *testing.T) {
	tellIn(t, Plan{Seed: 2, Connected: true}, loseAcceptedRefer)
}
