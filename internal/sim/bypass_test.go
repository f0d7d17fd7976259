package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/server/spool"
	"stayline/internal/sip/txn"
)

// Each server but the caller's is lost in turn, before the call or during it, and cannot be fenced.
func TestAnEmergencyCallNeedsNeitherTheStoreNorAnyOtherServer(t *testing.T) {
	const servers, stall = 4, 25 * time.Second
	for _, plan := range []Plan{{}, {Fixed: true}, {NoStandbys: true}, {Connected: true}, {Connected: true, Fixed: true}} {
		for _, from := range []string{"phone", "feature server"} {
			for phase, name := range []string{"long before", "just before", "ringing", "talking"} {
				t.Run(fmt.Sprintf("fixed=%t tcp=%t no standbys=%t %s %s", plan.Fixed, plan.Connected, plan.NoStandbys, from, name), func(t *testing.T) {
					plan.Office = true
					tellEach(t, plan, []int{1, 2, servers - 1}, func(s *stage, after int) {
						w, party := s.world, s.bob
						if from != "phone" {
							party = s.pbx
						}
						if party == s.pbx {
							s.pause(txn.Timeout) // No challenge shows that its address has not just moved.
						}
						s.pause(2 * time.Second)
						victim := w.nodes[(w.indexOf(party)+after)%servers]
						w.store.stalled = w.now + stall
						w.faults.noteBlow(span{w.now, w.now + stall + recoveryTime}, w.nodes...)
						reach := func(now int) {
							if now == phase {
								w.faults.strike(Fault{Kind: Crash}, victim)
							}
						}
						reach(0)
						s.pause(3 * time.Second)
						reach(1)
						caller := s.dial(party, emergency)
						service := s.awaitService(nil)
						reach(2)
						if s.pause(4 * time.Second); w.street.ends[len(w.street.ends)-1] != service {
							service = s.awaitService(service)
						}
						s.answerHelp(caller, service)
						reach(3)
						s.pause(spool.Patience)
						s.within(4*time.Second, "both ends hear", func() bool { return s.hears(caller, service) && s.hears(service, caller) })
						caller.HangUp(trace.HungUp)
						s.within(5*time.Second, "the service is cleared", service.Over)
						s.pause(w.store.stalled - w.now)
						s.expectOneRecord()
					})
				})
			}
		}
	}
}

func (w *world) indexOf(p *party) int { return slices.Index(w.nodes, w.routes[p.server.Addr()].node) }

// awaitService returns the carrier's next end, which rings.
func (s *stage) awaitService(last *end) (service *end) {
	s.within(5*time.Second, "the service rings", func() bool {
		service = s.world.street.ends[len(s.world.street.ends)-1]
		return service.party == s.carrier && service != last
	})
	s.carrier.offered = nil
	return service
}

// A carrier may take requests in a dialog only from its trunk's address.
func TestAnEmergencyCallWhoseAudioPassesStaysWithItsLostAddress(t *testing.T) {
	tellEach(t, Plan{Office: true}, []int{1, 2, 3}, func(s *stage, after int) {
		const stall = 8 * time.Second
		w := s.world
		s.pause(2 * time.Second)
		caller, service := s.callHelp()
		s.answerHelp(caller, service)
		s.pause(time.Second)
		w.store.stalled = w.now + stall
		w.faults.noteBlow(span{w.now, w.now + stall + recoveryTime}, w.nodes...)
		w.faults.strike(Fault{Kind: Crash}, w.nodes[(w.indexOf(s.bob)+after)%w.plan.Servers])
		if s.pause(stall + 2*time.Second); !slices.Contains(s.owned().Summary.Addresses(), service.calledFrom) {
			s.broken("the carrier was called from %v, and the call is now at %v", service.calledFrom, s.owned().Summary.Addresses())
		}
		s.talk(caller, service)
		s.hangUp(caller, service)
	})
}

// The service answers before the loss is noticed, or long after.
func TestAnEmergencyCallRingsOnceThoughItsTrunksServerIsLost(t *testing.T) {
	for _, plan := range []Plan{{}, {Fixed: true}, {Connected: true}} {
		for _, rings := range []time.Duration{time.Second / 2, 6 * time.Second} {
			plan.Office = true
			tellEach(t, plan, []int{1, 2, 3}, func(s *stage, after int) {
				const stall = 25 * time.Second
				w := s.world
				s.pause(2 * time.Second)
				w.store.stalled = w.now + stall
				w.faults.noteBlow(span{w.now, w.now + stall + recoveryTime}, w.nodes...)
				s.pause(3 * time.Second)
				caller, service := s.callHelp()
				s.pause(time.Second / 2)
				w.faults.strike(Fault{Kind: Crash}, w.nodes[(w.indexOf(s.bob)+after)%w.plan.Servers])
				s.pause(rings)
				service.Answer()
				s.within(5*time.Second, "both ends hear", func() bool { return s.hears(caller, service) && s.hears(service, caller) })
				if last := w.street.ends[len(w.street.ends)-1]; last != service {
					s.broken("%v rings too", last)
				}
				caller.HangUp(trace.HungUp)
				s.within(5*time.Second, "the service is cleared", service.Over)
				s.pause(w.store.stalled - w.now)
				s.expectOneRecord()
			})
		}
	}
}
