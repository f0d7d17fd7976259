package interop

import (
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
)

// newParty starts a phone or, without a model, the carrier.
func (s *site) newParty(m *model, server network.Host, colleague *phone) party {
	if m != nil {
		return s.newPhone(m, setup{server: server})
	}
	c := s.newCarrier(server, colleague.Extension)
	c.sipp()
	return c
}

// Each case holds and resumes three times: before a takeover, across it and after it.
func TestHold(t *testing.T) {
	t.Parallel()
	for name, models := range map[string][2]*model{
		"by_baresip": {baresip, linphone}, "by_baresip_of_carrier": {baresip, nil},
		"by_linphone": {linphone, baresip}, "by_linphone_of_carrier": {linphone, nil},
	} {
		t.Run(name, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec", "sipp") {
				return
			}
			s := newSite(t, config.ModeARP)
			holder := s.newPhone(models[0], setup{server: 0})
			held := s.newParty(models[1], 0, holder)
			holder.call(held)
			for round := range 3 {
				holder.holds()
				held.hearsMusic()
				if round == 1 {
					s.takeOver(lose)
					held.hearsMusic()
				}
				holder.say("%s", holder.resume)
				held.talksWith(holder)
			}
			holder.hangUpOn(held)
			s.recorded(1)
		})
	}
}

// transfer is one way in which a receptionist passes a call on. Both other ends are named by model; nil is the carrier.
type transfer struct {
	receptionist, passed, target *model
	attended                     bool // baresip 1.0 has no command for it.
}

func TestTransfer(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]transfer{
		"blind_by_baresip":             {baresip, linphone, baresip, false},
		"blind_by_baresip_to_carrier":  {baresip, linphone, nil, false},
		"blind_by_linphone_of_carrier": {linphone, nil, baresip, false},
		"attended":                     {linphone, baresip, linphone, true},
		"attended_of_carrier":          {linphone, nil, baresip, true},
	} {
		t.Run(name, func(t *testing.T) {
			if isolated(t, "baresip", "linphonec", "sipp") {
				how.test(newSite(t, config.ModeARP))
			}
		})
	}
}

// test makes three transfers, with a takeover before the first, during the second and after the third.
func (how transfer) test(s *site) {
	receptionist := s.newPhone(how.receptionist, setup{server: 0})
	passed, target := s.newParty(how.passed, 0, receptionist), s.newParty(how.target, 1, receptionist)
	// One of the two is a phone, which checks the audio and hangs up.
	listener, isPhone := target.(*phone)
	other := passed
	if !isPhone {
		listener, other = passed.(*phone), target
	}
	calls := 0
	for _, moment := range []string{"before", "during", "after"} {
		at := func(now string) {
			if now == moment {
				s.t.Logf("a takeover %s the transfer", now)
				s.takeOver(lose)
			}
		}
		first := receptionist.call(passed)
		calls++
		at("before")
		if how.attended {
			receptionist.holds()
			second := receptionist.call(target)
			calls++
			at("during")
			receptionist.say("transfer %s --to-call %s", first, second)
			receptionist.isHungUpOn()
		} else {
			receptionist.say(receptionist.transfer, receptionist.uri(target.number()))
			pickUp := target.rings()
			at("during")
			pickUp()
		}
		receptionist.isHungUpOn()
		other.talksWith(listener)
		at("after")
		other.talksWith(listener)
		listener.hangUpOn(other)
		s.recorded(calls)
	}
	transfers := 0
	for _, record := range s.recorded(calls) {
		transfers += len(record.Transfers)
	}
	if transfers != 3 {
		s.t.Errorf("the records show %d transfers", transfers)
	}
}

// The hold is on its way to the lost address, so linphone refuses every re-INVITE until it gives the call up.
func TestLinphoneWhoseHoldWentToALostFixedAddressKeepsItsCall(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeFixed)
	ann, bob := s.newPhone(linphone, setup{server: 0}), s.newPhone(baresip, setup{server: 1})
	ann.call(bob)
	s.takeOver(losingHoldOf(ann, "Pausing call"))
	ann.expect(ann.connected)
	ann.talksWith(bob)
	bob.hangUpOn(ann)
	s.recorded(1)
}

// baresip 1.0 lacks Replaces, and calls back.
func TestBaresipWhoseHoldWentToALostFixedAddressKeepsItsCall(t *testing.T) {
	if !isolated(t, "baresip") {
		return
	}
	s := newSite(t, config.ModeFixed)
	s.domain = network.Host(0).ServiceAddress(0).String()
	ann, bob := s.newPhone(baresip, setup{server: 0, Direct: true}), s.newPhone(baresip, setup{server: 1})
	ann.call(bob)
	s.takeOver(losingHoldOf(ann, ann.held))
	ann.expect(ann.connected)
	ann.expect(ann.ended) // The old dialog.
	ann.talksWith(bob)
	bob.hangUpOn(ann)
	s.recorded(1)
}

// losingHoldOf loses the server before the phone's hold, of which the phone prints the given words, can reach it.
func losingHoldOf(p *phone, words string) fault {
	return func(s *site, host network.Host) {
		undo, err := s.net.Cut(network.Cut{Hosts: []network.Host{p.host}, Cluster: true, Outgoing: true, Loss: 1})
		nettest.Must(s.t, err)
		p.say("%s", p.hold)
		p.expect(words)
		lose(s, host)
		nettest.Must(s.t, undo())
	}
}
