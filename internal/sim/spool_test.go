package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/lab/trace"
	"stayline/internal/server/spool"
)

// jam keeps the servers' leases, and lets the store take no write for a time.
type jam func(w *world, until time.Duration)

var jams = map[string]jam{
	"both logs":  func(w *world, until time.Duration) { w.store.stalled = until },
	"the ledger": func(w *world, until time.Duration) { w.store.ledgerStalled = until },
	"its saves":  func(w *world, until time.Duration) { w.store.savesStalled = until },
}

func inEachJam(t *testing.T, story func(s *stage, stall func(time.Duration))) {
	t.Helper()
	for name, jam := range jams {
		t.Run(name, func(t *testing.T) {
			tellIn(t, Plan{Office: true}, func(s *stage) {
				story(s, func(d time.Duration) {
					w := s.world
					jam(w, w.now+d)
					w.faults.noteBlow(span{w.now, w.now + d + recoveryTime}, w.nodes...)
				})
			})
		})
	}
}

// within is await without an allowance for outages.
func (s *stage) within(limit time.Duration, what string, holds func() bool) {
	for until := s.world.now + limit; !holds(); s.wait() {
		if s.world.now > until {
			s.broken("after %v, this has not happened: %s", limit, what)
		}
	}
}

// callHelp returns the ends of an emergency call that rings at the carrier.
func (s *stage) callHelp() (caller, service *end) {
	caller = s.dial(s.bob, emergency)
	s.within(spool.Patience+time.Second, "the service rings", func() bool {
		service = s.world.street.ends[len(s.world.street.ends)-1]
		return service.party == s.carrier
	})
	return caller, s.mustRing(caller, s.carrier)
}

func (s *stage) answerHelp(caller, service *end) {
	service.Answer()
	s.within(spool.Patience+time.Second, "both ends hear", func() bool { return s.hears(caller, service) && s.hears(service, caller) })
}

func (s *stage) endHelp(caller, service *end) {
	caller.HangUp(trace.HungUp)
	s.within(spool.Patience+time.Second, "the service is cleared", service.Over)
}

// expectOneRecord leaves the bill to the judge.
func (s *stage) expectOneRecord() {
	record := s.record()
	if s.pause(10 * time.Second); len(s.world.judge.records) != 1 || record.AnsweredAt == nil || record.Cause != "completed" {
		s.broken("there are %d records, and the first is %+v", len(s.world.judge.records), record)
	}
}

// runner returns the server that runs the only call.
func (s *stage) runner() *incarnation {
	for _, n := range s.world.nodes {
		if in := n.current; in != nil && in.server != nil && in.server.Calls() > 0 {
			return in
		}
	}
	s.broken("no server runs the call")
	return nil
}

func TestAnEmergencyCallNeedsNoWrite(t *testing.T) {
	for _, stall := range []time.Duration{1600 * time.Millisecond, 3 * time.Second, 7 * time.Second, 40 * time.Second} {
		for begins, phase := range []string{"dialling", "ringing", "talking"} {
			t.Run(fmt.Sprint(stall, " from ", phase), func(t *testing.T) {
				inEachJam(t, func(s *stage, jam func(time.Duration)) {
					reach := func(phase int) {
						if phase == begins {
							jam(stall)
						}
					}
					reach(0)
					caller, service := s.callHelp()
					reach(1)
					s.answerHelp(caller, service)
					reach(2)
					s.pause(12 * time.Second)
					s.endHelp(caller, service)
					s.expectOneRecord()
				})
			})
		}
	}
}

func TestAnEmergencyCallIsSavedBeforeItsAnswerIfTheStoreWorks(t *testing.T) {
	tellEach(t, Plan{Office: true}, []time.Duration{0, time.Second}, func(s *stage, save time.Duration) {
		s.slowDisks(save)
		caller, service := s.callHelp()
		service.Answer()
		s.await(patience, func() bool { return caller.Status == 200 })
		if !s.owned().Summary.Answered {
			s.broken("the caller has its answer, and the ledger has not")
		}
		s.hangUpSlowly(caller, service)
	})
}

func TestAnUnsavedEmergencyCallOutlivesItsServer(t *testing.T) {
	for _, admitted := range []bool{false, true} {
		for _, over := range []bool{false, true} {
			t.Run(fmt.Sprintf("admitted=%t over=%t", admitted, over), func(t *testing.T) {
				inEachJam(t, func(s *stage, jam func(time.Duration)) {
					const stall = 9 * time.Second
					if !admitted {
						jam(stall)
					}
					caller, service := s.callHelp()
					owner := s.runner()
					if admitted {
						jam(stall)
					}
					s.answerHelp(caller, service)
					if s.pause(3 * time.Second); over {
						s.endHelp(caller, service)
						s.pause(time.Second)
					}
					s.world.faults.strike(Fault{Kind: Crash}, owner.node)
					if !over {
						s.pause(stall)
						s.within(time.Second, "both ends hear again", func() bool { return s.hears(caller, service) && s.hears(service, caller) })
						s.endHelp(caller, service)
					}
					s.expectOneRecord()
				})
			})
		}
	}
}

// The server is replaced 3 s after its last write, when the call has been answered.
func TestAnEmergencyCallOutlivesAServerThatAloneCannotWrite(t *testing.T) {
	tellIn(t, Plan{Office: true}, func(s *stage) {
		w := s.world
		s.pause(2 * steadyAfter)
		first, service := s.callHelp()
		victim := s.runner()
		s.answerHelp(first, service)
		s.endHelp(first, service)
		s.record()
		s.pause(time.Second)
		w.faults.noteBlow(span{w.now, w.now + 10*time.Second}, victim.node)
		victim.node.noStore = true
		caller, service := s.callHelp()
		s.answerHelp(caller, service)
		s.within(8*time.Second, "it is replaced", func() bool { return w.store.view.Fenced(victim.self.Incarnation) })
		victim.node.noStore = false
		s.talk(caller, service)
		s.hangUp(caller, service)
	})
}

func TestADrainWaitsForAnUnsavedEmergencyCall(t *testing.T) {
	inEachJam(t, func(s *stage, jam func(time.Duration)) {
		jam(10 * time.Second)
		caller, service := s.callHelp()
		s.world.faults.strike(Fault{Kind: Drain}, s.runner().node)
		s.pause(time.Second)
		s.answerHelp(caller, service)
		s.pause(15 * time.Second)
		s.endHelp(caller, service)
		s.expectOneRecord()
	})
}

// The store takes no write for the story's first seconds, and a fault strikes at each step.
func TestEveryStepOfAnUnsavedEmergencyCall(t *testing.T) {
	strikeEveryStep(t, Plan{Office: true, JamFor: 6 * time.Second}, []string{"emergency"})
}

// There are more servers than faults, so that one keeps its copy.
func TestSeedsOfUnsavedEmergencyCalls(t *testing.T) {
	for n := range (*seedCount + 9) / 10 {
		seed := *firstSeed + n
		plan := DrawOffice(seed)
		plan.Calls, plan.JamFor = []string{"emergency"}, time.Duration(2+seed%7)*time.Second
		plan.Servers = max(plan.Servers, 3)
		plan.Faults = plan.Faults[:min(len(plan.Faults), plan.Servers-2)]
		if err := play(plan).Broken; err != nil {
			t.Errorf("seed %d: %v\n%+v", seed, err, plan)
		}
	}
}

// Another server's disk may be older than the owner's, as when that server was lost first.
func TestAnUnsavedCallsRecordOutlivesEveryServerOnAnyDisk(t *testing.T) {
	tellEach(t, Plan{Office: true, Followed: true}, []bool{false, true}, func(s *stage, ownersWorks bool) {
		w := s.world
		servers := w.nodes[:w.plan.Servers]
		w.store.savesStalled = w.now + time.Hour
		caller, service := s.callHelp()
		owner := s.runner().node
		other := servers[(slices.Index(servers, owner)+1)%len(servers)]
		if other.disk = new(disk); ownersWorks {
			owner.disk = new(disk)
		}
		s.answerHelp(caller, service)
		if s.pause(3 * time.Second); ownersWorks {
			other.crash()
		}
		s.pause(3 * time.Second)
		s.endHelp(caller, service)
		s.pause(time.Second)
		w.faults.strike(Fault{Kind: PowerCut, For: 2 * time.Second}, owner)
		s.pause(time.Second)
		w.store.savesStalled = 0
		s.within(2*time.Minute, "a record", func() bool {
			for _, n := range []*node{other, owner} {
				if n.disk == nil || n.current == nil || !n.current.loop.running() || n.current.server == nil {
					continue
				}
				for id, file := range n.disk.files {
					if err := n.current.server.RecoverRecord(id, file); err != nil {
						s.broken("%v", err)
					}
				}
			}
			return len(w.judge.records) > 0
		})
		s.expectOneRecord()
	})
}

// The ledger has the call as it rang.
func TestAnUnsavedCallIsNotRungAgainAfterEveryServerIsLost(t *testing.T) {
	tellIn(t, Plan{Office: true}, func(s *stage) {
		w := s.world
		for _, n := range w.nodes {
			n.disk = new(disk)
		}
		caller, service := s.callHelp()
		s.pause(time.Second)
		w.store.savesStalled = w.now + time.Hour
		s.answerHelp(caller, service)
		s.pause(8 * time.Second)
		s.endHelp(caller, service)
		s.pause(time.Second)
		w.faults.strike(Fault{Kind: PowerCut, For: 40 * time.Second}, s.world.nodes[0])
		s.pause(39 * time.Second)
		w.store.savesStalled = 0
		s.pause(10 * time.Second)
		if s.expectOneRecord(); s.record().BillableMS < 8000 || w.street.ends[len(w.street.ends)-1] != service {
			s.broken("the record is %+v, and the last end %v", s.record(), w.street.ends[len(w.street.ends)-1])
		}
	})
}

func TestAnUnsavedCallsEventsOutliveItsServer(t *testing.T) {
	tellEach(t, Plan{Office: true, Followed: true}, []string{"never stored", "stored as it rang"}, func(s *stage, how string) {
		w := s.world
		stall := func(now string) {
			if now == how {
				w.store.savesStalled = w.now + 9*time.Second
				w.faults.noteBlow(span{w.now, w.store.savesStalled + recoveryTime}, w.nodes...)
			}
		}
		stall("never stored")
		caller, service := s.callHelp()
		stall("stored as it rang")
		s.answerHelp(caller, service)
		s.pause(2 * time.Second)
		w.faults.strike(Fault{Kind: Crash}, s.runner().node)
		s.pause(10 * time.Second)
		s.endHelp(caller, service)
		s.expectOneRecord()
	})
}

// The heir takes a copy of the INVITE for a new call, and claims the true one while the copy's admission waits.
func TestAnHeirThatHasBegunAnEmergencyCallAnewStillSavesIt(t *testing.T) {
	const save = time.Second
	tellEach(t, Plan{Office: true}, []time.Duration{600 * time.Millisecond, 900 * time.Millisecond}, func(s *stage, stall time.Duration) {
		w := s.world
		s.slowDisks(save)
		caller := s.dial(s.bob, emergency)
		w.store.spoil = func(_ []any, apply func(bool) []byte) []byte {
			result := apply(true)
			if len(w.store.liveCalls()) > 0 {
				w.store.spoil, w.store.ledgerStalled = nil, w.now+stall
				w.faults.strike(Fault{Kind: Crash}, s.runner().node)
			}
			return result
		}
		service := s.mustRing(caller, s.carrier)
		s.pause(4 * save)
		s.answerHelp(caller, service)
		s.pause(4 * save)
		s.endHelp(caller, service)
		if record := s.record(); record.Takeovers != 1 {
			s.broken("it was taken over %d times", record.Takeovers)
		}
	})
}
