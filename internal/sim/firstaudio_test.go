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
		caller, callee := s.lateCaller()
		caller.muted = true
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

// lateCaller has alice call bob over TCP, without an offer, and returns once he has rung for a while.
func (s *stage) lateCaller() (caller, callee *end) {
	link := &stream{party: s.alice, patient: true, port: 40000}
	s.alice.stream, s.alice.Flows, s.alice.Quirks.LateOffer = link, []ua.Flow{link}, true
	link.connect()
	s.pause(time.Second)
	caller = s.dial(s.alice, bob)
	callee = s.mustRing(caller, s.bob)
	s.pause(time.Second)
	return caller, callee
}

// expectAnswerTaken is for a caller that has just had its 200.
func (s *stage) expectAnswerTaken(caller *end) {
	s.pause(caller.party.rtt/2 + packetTime)
	if a := s.world.routes[caller.anchor.Addr()].forwarding(caller.anchor); a == nil || !a.Remote.IsValid() {
		s.broken("the caller's anchor lacks its answer")
	}
}

// The caller's first packets are reported, and saved for its bill, while its ACK is on its way.
func TestALateOffersAckDoesNotWaitForTheSaveOfAReport(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.lateCaller()
		s.slowDisks(250 * time.Millisecond)
		s.alice.rtt = 400 * time.Millisecond
		callee.Answer()
		s.connected(caller)
		s.expectAnswerTaken(caller)
		s.hangUpSlowly(caller, callee)
	})
}

// The drain asks for the call while its answer is being saved, which takes longer than an ACK is waited for.
func TestADrainWaitsForALateOffersAckFromItsOwn200(t *testing.T) {
	tell(t, func(s *stage) {
		caller, callee := s.lateCaller()
		caller.muted = true
		s.slowDisks(900 * time.Millisecond)
		s.alice.rtt = 100 * time.Millisecond
		callee.Answer()
		s.world.faults.strike(Fault{Kind: Drain, For: 20 * time.Second}, s.owner().node)
		s.connected(caller)
		s.expectAnswerTaken(caller)
		caller.muted = false
		s.pause(5 * time.Second)
		s.hangUpSlowly(caller, callee)
	})
}
