package sim

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"stayline/internal/cluster/lease"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
)

// detainInvite takes the cluster's next first INVITE to the party out of the network, and returns its delivery.
func (s *stage) detainInvite(to *party) (deliver func()) {
	street := &s.world.street
	street.detain = func(data []byte, arrive func()) bool {
		taken := bytes.HasPrefix(data, []byte("INVITE sip:"+to.User+"@"+to.address.String()))
		if taken {
			deliver, street.detain = arrive, nil
		}
		return taken
	}
	s.await(patience, func() bool { return deliver != nil })
	return deliver
}

func (s *stage) ringingAt(p *party) int {
	return len(slices.DeleteFunc(slices.Clone(s.world.street.ends), func(e *end) bool { return e.party != p || !e.Ringing() }))
}

// The lost owner's INVITE arrives after its heir's CANCEL, and the callee's response to it is lost.
func TestCalleeWhoseInviteCameAfterItsCancelDoesNotRingOn(t *testing.T) {
	for _, after := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			tell(t, func(s *stage) {
				w := s.world
				caller := s.dial(s.alice, bob)
				deliver, refused := s.detainInvite(s.bob), false
				w.street.detain = func(data []byte, _ func()) bool {
					if !refused && bytes.HasPrefix(data, []byte("SIP/2.0 481")) {
						refused = true
						w.after(after, func() {
							w.street.dropped = "SIP/2.0 180"
							deliver()
							w.street.dropped = ""
						})
					}
					return !refused && bytes.HasPrefix(data, []byte("INVITE")) // So are the heir's repeats until then.
				}
				w.faults.strike(Fault{Kind: Crash}, s.ownerNode())
				caller.Cancel() // The heir would let the call ring on.
				if s.pause(2 * time.Second); !refused || s.ringingAt(s.bob) > 0 {
					s.broken("the CANCEL was refused: %v; %d calls ring", refused, s.ringingAt(s.bob))
				}
			})
		})
	}
}

// The callee's fixed address dies with the INVITE, or just after it, and the CANCEL is slow.
func TestCalleeOnALostFixedAddressRingsOnceAtATime(t *testing.T) {
	for name, arrives := range map[string]bool{"lost INVITE": false, "delivered INVITE": true} {
		t.Run(name, func(t *testing.T) {
			tellIn(t, Plan{Fixed: true}, func(s *stage) {
				w := s.world
				caller := s.dial(s.alice, bob)
				if deliver := s.detainInvite(s.bob); arrives {
					deliver()
				}
				w.street.detain = func(data []byte, deliver func()) bool {
					slow := bytes.HasPrefix(data, []byte("CANCEL"))
					if slow {
						w.after(300*time.Millisecond, deliver)
					}
					return slow
				}
				w.faults.strike(Fault{Kind: Crash}, w.routes[s.bob.server.Addr()].node)
				s.throughout("at most one call rings", func() bool { return s.ringingAt(s.bob) <= 1 })
				rung := s.bob.offered
				if wanted := map[bool]int{false: 1, true: 2}[arrives]; len(rung) != wanted || !rung[wanted-1].Ringing() {
					s.broken("the phone rang %d times, and %d calls ring now", len(rung), s.ringingAt(s.bob))
				}
				callee := rung[len(rung)-1]
				callee.Answer()
				s.connected(caller)
				s.talk(caller, callee)
				s.hangUp(caller, callee)
			})
		})
	}
}

// The transferor's address is lost while its NOTIFY does not get through. The judge checks the order.
func TestNotifyIsNeitherOvertakenNorLost(t *testing.T) {
	for name, plan := range map[string]Plan{"floating": {}, "fixed": {Fixed: true}} {
		t.Run(name, func(t *testing.T) {
			tellIn(t, plan, func(s *stage) {
				w := s.world
				customer, transferor := s.call(s.carol, alice, s.alice)
				w.street.dropped = "NOTIFY"
				transferor.Refer(bob, nil)
				s.mustRing(customer, s.bob).Reject(486)
				w.faults.strike(Fault{Kind: Crash}, w.routes[s.alice.server.Addr()].node)
				s.pause(500 * time.Millisecond)
				if !s.hears(customer, transferor) || !s.hears(transferor, customer) {
					s.broken("the audio waits for the NOTIFY")
				}
				w.street.dropped = ""
				if s.transferred(transferor, customer); transferor.notified != 486 {
					s.broken("the transferor was notified of %d", transferor.notified)
				}
				s.hangUp(transferor, customer)
			})
		})
	}
}

// A probe is held up on its way to the address's holder. The BYE after it goes straight to the next holder.
func TestRequestDoesNotFollowItsAddressPastALaterOne(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		phone, carrier := s.call(s.alice, outside, s.carrier)
		s.hold(carrier, phone, true)
		holder := w.routes[carrier.Server().Addr()]
		s.choke(s.owner(), holder, 38*time.Second, false)
		s.pause(36 * time.Second)
		phone.HangUp(trace.HungUp)
		holder.server.Drain()
		if s.pause(time.Second); !carrier.Over() {
			s.broken("the BYE did not follow the address")
		}
		s.pause(2 * time.Second)
	})
}

// The hold's copies come 0.5, 1.5, 3.5, 7.5, 15.5 and 31.5 s after it, and the last leaves half a second for an answer.
// Restarted grantors assume that the longest lease is outstanding, so no address is served before that has run out.
func TestHoldSentAsEveryNodeDiesIsAnsweredAtItsFirstCopyAfterwards(t *testing.T) {
	for _, copyAt := range []time.Duration{15500 * time.Millisecond, 31500 * time.Millisecond} {
		for back := 4*lease.Cautious + 10*time.Millisecond; back <= 2*time.Second; back += 100 * time.Millisecond {
			for name, plan := range map[string]Plan{"floating": {}, "fixed": {Fixed: true}} {
				t.Run(fmt.Sprint(name, copyAt, "-", back), func(t *testing.T) {
					tellIn(t, plan, func(s *stage) {
						w := s.world
						caller, callee := s.call(s.alice, bob, s.bob)
						w.faults.strike(Fault{Kind: PowerCut, For: copyAt - back}, w.nodes[0])
						status := 0
						callee.Hold(true, func(final int) { status = final })
						if s.pause(copyAt + 500*time.Millisecond); status == 0 {
							w.fail("the hold has no answer")
						}
						s.hold(callee, caller, false)
						s.talk(caller, callee)
						s.hangUp(caller, callee)
					})
				})
			}
		}
	}
}

// The phone's connection dies with its server just as the call is answered, and it is 20 s in coming back.
func TestLateOfferHasAudioWithoutTheAckThatItsConnectionLost(t *testing.T) {
	for _, who := range []string{"caller", "callee"} {
		t.Run(who, func(t *testing.T) {
			tell(t, func(s *stage) {
				w, phone := s.world, map[string]*party{"caller": s.alice, "callee": s.bob}[who]
				link := &stream{party: phone, patient: true, port: 40000}
				phone.stream, phone.Flows, s.alice.Quirks.LateOffer = link, []ua.Flow{link}, true
				link.connect()
				s.pause(time.Second)
				caller := s.dial(s.alice, bob)
				callee := s.mustRing(caller, s.bob)
				callee.Answer()
				var watch func()
				watch = func() {
					if caller.Answered == 0 {
						w.after(time.Millisecond/10, watch)
						return
					}
					w.faults.strike(Fault{Kind: Crash}, link.current.holder.node)
					link.current = nil
					w.after(20*time.Second, link.connect)
				}
				watch()
				s.pause(time.Second)
				s.throughout("the ends hear each other", func() bool { return s.hears(caller, callee) && s.hears(callee, caller) })
				s.pause(40 * time.Second)
				s.talk(caller, callee)
				s.hangUp(caller, callee)
			})
		})
	}
}

// The target's 200 is kept through an outage that outlasts its patience.
func TestTransferIsNotMadeToATargetThatHasGivenUp(t *testing.T) {
	tell(t, func(s *stage) {
		customer, transferor := s.call(s.carrier, alice, s.alice)
		transferor.Refer(bob, nil)
		target := s.mustRing(customer, s.bob)
		s.loseMajority(40 * time.Second)
		s.pause(time.Second)
		target.Answer()
		if s.transferred(transferor, customer) {
			s.broken("the transferor was released")
		}
		s.talk(customer, transferor)
		s.hangUp(transferor, customer)
	})
}

// The end goes without a BYE just as its anchor gets a new holder, which therefore never hears it.
func TestEndThatANewHolderNeverHearsIsAsked(t *testing.T) {
	tell(t, func(s *stage) {
		w := s.world
		caller, callee := s.call(s.alice, bob, s.bob)
		holder := w.routes[callee.anchor.Addr()]
		holder.server.Drain()
		for holder.held[callee.anchor.Addr()] {
			s.wait()
		}
		callee.Drop(trace.Gone)
		if !s.await(patience, caller.Over) {
			s.broken("the caller is left in the call")
		}
	})
}

// The draining server is lost while the phone is being offered its next anchor.
func TestAnchorThatADrainOfferedKeepsItsKey(t *testing.T) {
	key := regexp.MustCompile(`inline:\S+`)
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		w := s.world
		s.alice.Party.SRTP = true
		phone, carrier := s.call(s.alice, outside, s.carrier)
		leaving, keys := s.owner(), map[string]bool{}
		w.street.detain = func(data []byte, _ func()) bool {
			if bytes.HasPrefix(data, []byte("INVITE")) && key.Match(data) {
				keys[string(key.Find(data))] = true
				w.faults.strike(Fault{Kind: Crash}, leaving.node)
			}
			return false
		}
		leaving.server.Drain()
		s.pause(2 * time.Second)
		if s.talk(phone, carrier); len(keys) != 1 {
			s.broken("the phone was offered %d keys", len(keys))
		}
		s.hangUp(phone, carrier)
	})
}
