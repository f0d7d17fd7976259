package sim

import (
	"testing"
	"time"

	"stayline/internal/lab/endpoint/ua"
)

func TestAnEmergencyCallWithALateOfferHasAudioBeforeItsAckIsSaved(t *testing.T) {
	tellEach(t, Plan{Office: true}, []string{secure, bob}, func(s *stage, extension string) {
		phone := s.bob
		if extension == secure {
			phone = s.world.street.newParty(s, 4, secure)
			phone.Flows, phone.stream, phone.Party.SRTP = []ua.Flow{phone}, nil, true
		}
		phone.Quirks.LateOffer = true
		caller := s.dial(phone, emergency)
		service := s.mustRing(caller, s.carrier)
		s.pause(time.Second)
		s.slowDisks(2500 * time.Millisecond)
		service.Answer()
		s.connected(caller)
		if s.pause(200 * time.Millisecond); !s.hears(caller, service) || !s.hears(service, caller) {
			s.broken("the caller hears: %t; the service hears: %t", s.hears(caller, service), s.hears(service, caller))
		}
		s.hangUpSlowly(caller, service)
	})
}

// No packet of the caller shows the anchor where it is, as when it is silent or its audio is not at its signalling's address.
func TestAPlainLateOfferHasAudioBeforeItsAckIsSaved(t *testing.T) {
	tell(t, func(s *stage) {
		link := &stream{party: s.alice, patient: true, port: 40000}
		s.alice.stream, s.alice.Flows, s.alice.Quirks.LateOffer = link, []ua.Flow{link}, true
		link.connect()
		s.pause(time.Second)
		caller := s.dial(s.alice, bob)
		callee := s.mustRing(caller, s.bob)
		caller.muted = true
		s.pause(time.Second)
		s.slowDisks(2500 * time.Millisecond)
		callee.Answer()
		s.connected(caller)
		if s.pause(200 * time.Millisecond); !s.hears(caller, callee) {
			s.broken("the caller does not hear")
		}
		caller.muted = false
		s.hangUpSlowly(caller, callee)
	})
}
