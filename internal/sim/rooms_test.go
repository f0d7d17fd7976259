package sim

import (
	"testing"
	"time"

	"stayline/internal/cluster/lease"
	"stayline/internal/lab/trace"
)

func TestRoomSeeds(t *testing.T) { playSeeds(t, DrawRooms, (*seedCount+9)/10) }

func TestEveryStepOfARoom(t *testing.T) { strikeEveryStep(t, Plan{Office: true}, RoomStories()) }

func TestARoomHasOneMixerWhenItsAddressGoesAndReturns(t *testing.T) {
	for _, kind := range []FaultKind{Crash, Drain, SiteLoss} {
		t.Run(string(kind), func(t *testing.T) {
			plan := Plan{Office: true, Fixed: kind != SiteLoss, Routed: kind == SiteLoss, Sites: founders, SiteRTT: 70 * time.Millisecond, Lease: lease.Default}
			for plan.Seed = range uint64(12) {
				tellIn(t, plan, func(s *stage) {
					first, second := s.dial(s.alice, openRoom), s.dial(s.carrier, openRoom)
					s.connected(first)
					s.connected(second)
					s.listenTo(first, second)
					_, mixer := s.world.seatOf(first)
					s.world.faults.strike(Fault{Kind: kind, For: 5 * time.Second}, mixer.node)
					for until := s.world.now + 20*time.Second; s.world.now < until; {
						s.listenTo(first, second)
					}
					first.HangUp(trace.HungUp)
					second.HangUp(trace.HungUp)
				})
			}
		})
	}
}
