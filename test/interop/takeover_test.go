package interop

import (
	"strings"
	"testing"

	"stayline/internal/base/config"
)

// The first call is on one server and the second between two. Each is ended from another side.
func TestBaresipPhonesTalkThroughATakeover(t *testing.T) {
	if !isolated(t, "baresip") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(baresip, setup{server: 0}), s.newPhone(baresip, setup{server: 0}), s.newPhone(baresip, setup{server: 2})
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
	t.Parallel()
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
				ann.rings()()
				carrier.talksWith(ann)
			} else {
				carrier.sipp()
				ann.call(carrier)
			}
			s.takeOver(lose)
			carrier.expect("carrier got a re-INVITE")
			carrier.talksWith(ann)
			ann.hangUpOn(carrier)
			if record := s.recorded(1)[0]; record.Takeovers != 1 || record.Direction != direction {
				t.Errorf("%+v", record)
			}
		})
	}
}

// linphone obeys a BYE with a stale CSeq, so only our own fences protect its call.
func TestLinphoneKeepsItsCallThroughAFreeze(t *testing.T) {
	if !isolated(t, "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob := s.newPhone(linphone, setup{server: 0}), s.newPhone(linphone, setup{server: 0})
	ann.call(bob)
	s.takeOver(freeze)
	s.whole()
	ann.talksWith(bob)
	s.answered(1)
	bob.hangUpOn(ann)
	if record := s.recorded(1)[0]; record.Takeovers != 1 {
		t.Errorf("%+v", record)
	}
}

func TestWithFixedAddressesTheReinviteRestoresTheCall(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeFixed)
	ann, bob := s.newPhone(baresip, setup{server: 0}), s.newPhone(linphone, setup{server: 0})
	ann.call(bob)
	s.takeOver(lose)
	ann.talksWith(bob)
	ann.hangUpOn(bob)
	s.recorded(1)
}

func TestPhonesBehindNATTalkThroughAMachineLoss(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"udp", "tls"} {
		t.Run(transport, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec", "nft", "ip") {
				return
			}
			s := newSite(t, config.ModeARP)
			behind := setup{server: 0, nat: true, Transport: transport}
			ann, bob := s.newPhone(baresip, behind), s.newPhone(linphone, behind)
			if source := ann.source(); !strings.HasPrefix(source, "100.64.") {
				t.Fatalf("registered from %s, not through the NAT", source)
			}
			ann.call(bob)
			if transport == "tls" {
				ann.printed("SRTP is Enabled")
			}
			s.takeOver(lose)
			ann.talksWith(bob)
			ann.hangUpOn(bob)
			if record := s.recorded(1)[0]; record.Takeovers != 1 {
				t.Errorf("%+v", record)
			}
			ann.call(bob)
		})
	}
}

func TestPhonesBehindNATTalkThroughADrain(t *testing.T) {
	if !isolated(t, "baresip", "linphonec", "nft", "ip") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob := s.newPhone(baresip, setup{server: 0, nat: true}), s.newPhone(linphone, setup{server: 0, nat: true, Transport: "tls"})
	ann.call(bob)
	s.takeOver(drain)
	ann.talksWith(bob)
	ann.hangUpOn(bob)
	s.recorded(1)
	ann.call(bob)
}

// After a reset, baresip would not connect again before its next refresh.
func TestConnectionsAndARingingCallMoveInADrain(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"tcp", "tls"} {
		t.Run(transport, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec", "nft", "ip") {
				return
			}
			s := newSite(t, config.ModeARP)
			behind := setup{server: 0, nat: true, Transport: transport}
			ann, bob := s.newPhone(baresip, behind), s.newPhone(linphone, behind)
			sources := [2]string{ann.source(), bob.source()}
			bob.say(bob.dial, bob.uri(ann.number()))
			pickUp := ann.rings()
			s.takeOver(drain)
			eventually(t, "the phones' address has moved", func() bool {
				registrations, _ := s.api.Registrations(t.Context())
				return len(registrations) > 0 && registrations[0].Node != s.cluster.Nodes[behind.server].Name
			})
			pickUp()
			bob.expect(bob.connected)
			ann.talksWith(bob)
			bob.hangUpOn(ann)
			s.recorded(1)
			if now := [2]string{ann.source(), bob.source()}; now != sources {
				t.Errorf("the phones went from %v to %v", sources, now)
			}
		})
	}
}

// baresip takes only eight SSRCs in a call, and linphone forgets its counters at a hold.
func TestEncryptedCallOutlastsHoldsAndManyMoves(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	secure := setup{server: 0, Transport: "tls"}
	ann, bob := s.newPhone(baresip, secure), s.newPhone(linphone, secure)
	ann.call(bob)
	ann.printed("SRTP is Enabled")
	for range 5 { // The address moves as its holder is lost, and again as that returns.
		s.strikeHolder(ann, kill)
		ann.talksWith(bob)
		bob.holds()
		ann.hearsMusic()
		s.whole()
		bob.say("%s", bob.resume)
		ann.talksWith(bob)
	}
	ann.hangUpOn(bob)
	s.recorded(1)
}
