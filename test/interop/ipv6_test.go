package interop

import (
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
)

func TestAPhoneOnIPv6CallsOneOnIPv4ThroughTakeovers(t *testing.T) {
	t.Parallel()
	for transport, strike := range map[string]fault{"udp": kill, "tcp": kill, "tls": lose} {
		t.Run(transport, func(t *testing.T) {
			if !isolated(t, "baresip", "nft", "ip") {
				return
			}
			s := newSiteOn(t, config.ModeARP, network.Config{IPv6: true})
			ann := s.newPhone(baresip, setup{server: 0, Transport: transport, IPv6: true})
			bob, source := s.newPhone(baresip, setup{server: 1, nat: true}), ann.source()

			ann.call(bob)
			s.strikeHolder(ann, strike)
			ann.talksWith(bob)
			s.whole()
			ann.talksWith(bob)
			bob.hangUpOn(ann)
			bob.call(ann)
			ann.hangUpOn(bob)
			s.recorded(2)
			if now := ann.source(); now != source || !strings.Contains(source, "[2001:db8:") {
				t.Errorf("the phone went from %v to %v", source, now)
			}
		})
	}
}

func TestACallMovesToAnotherFixedIPv6Address(t *testing.T) {
	if !isolated(t, "baresip") {
		return
	}
	s := newSiteOn(t, config.ModeFixed, network.Config{IPv6: true})
	ann, bob := s.newPhone(baresip, setup{server: 0, IPv6: true}), s.newPhone(baresip, setup{server: 1})
	ann.call(bob)
	nettest.Must(t, s.nodes[0].Process.Kill())
	ann.talksWith(bob)
	bob.hangUpOn(ann)
	s.recorded(1)
}

func TestACarrierOnIPv6ServesAPhoneOnIPv4(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"inbound", "outbound"} {
		t.Run(direction, func(t *testing.T) {
			if !isolated(t, "baresip", "sipp") {
				return
			}
			s := newSiteOn(t, config.ModeARP, network.Config{IPv6: true})
			ann, c := s.newPhone(baresip, setup{server: 0}), s.newClient("carrier")
			c.IP = network.IPv6(c.IP)
			carrier := c.asCarrier(0, ann.Extension)
			if direction == "inbound" {
				carrier.sipp(0)
				ann.rings()()
				carrier.talksWith(ann)
			} else {
				carrier.sipp()
				ann.call(carrier)
			}
			s.strikeHolder(ann, lose)
			carrier.talksWith(ann)
			ann.hangUpOn(carrier)
			if record := s.recorded(1)[0]; record.Direction != direction {
				t.Errorf("%+v", record)
			}
		})
	}
}
