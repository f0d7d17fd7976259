package interop

import (
	"testing"

	"stayline/internal/config"
)

// The first call is on one server and the second between two. Each is ended from another side.
func TestBaresipPhonesTalkThroughATakeover(t *testing.T) {
	if !isolated(t, "baresip") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(baresip, setup{server: 0}), s.newPhone(baresip, setup{server: 0}), s.newPhone(baresip, setup{server: 4})
	ann.call(bob)
	s.takeOver(lose)
	ann.talksWith(bob)
	ann.hangUpOn(bob)
	s.recorded(1)

	bob.call(cy)
	s.takeOver(lose)
	bob.talksWith(cy)
	cy.hangUpOn(bob)
	for _, record := range s.recorded(2) {
		if record.Takeovers != 1 || record.BillableMS < 2000 || record.Direction != "internal" {
			t.Errorf("%+v", record)
		}
	}
}

func TestCarrierCallsSurviveATakeover(t *testing.T) {
	for _, direction := range []string{"inbound", "outbound"} {
		t.Run(direction, func(t *testing.T) {
			if !isolated(t, "baresip", "sipp") {
				return
			}
			s := newSite(t, config.ModeARP)
			ann := s.newPhone(baresip, setup{server: 0})
			carrier := s.newCarrier(0, ann.Extension)
			if direction == "inbound" {
				carrier.sipp(0)
			} else {
				carrier.sipp()
				ann.say(ann.dial, uri(theirNumber))
			}
			ann.expect(ann.connected)
			ann.listen()(ann.tone, "its echo")
			s.takeOver(lose)
			carrier.expect("carrier got a re-INVITE")
			ann.listen()(ann.tone, "its echo")
			ann.say("%s", ann.hangUp)
			carrier.expect("carrier got a BYE")
			if record := s.recorded(1)[0]; record.Takeovers != 1 || record.Direction != direction {
				t.Errorf("%+v", record)
			}
		})
	}
}
