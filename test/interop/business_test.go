package interop

import (
	"strconv"
	"testing"

	"stayline/internal/config"
	"stayline/internal/lab/network"
	"stayline/internal/nettest"
)

func TestHold(t *testing.T) {
	for name, models := range map[string][2]*model{"baresip": {baresip, linphone}, "linphone": {linphone, baresip}} {
		t.Run(name, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec") {
				return
			}
			s := newSite(t, config.ModeARP)
			holder, held := s.newPhone(models[0], setup{server: 0}), s.newPhone(models[1], setup{server: 0})
			hold := func() {
				holder.say("%s", holder.hold)
				held.listen()(music, "music")
			}
			resume := func() {
				holder.say("%s", holder.resume)
				if holder.model == baresip {
					// baresip 1.0 stops its dump for good when it holds a call, also without a server in between.
					held.listen()(holder.tone, "the holder")
					holder.receivesAudio()
				} else {
					holder.talksWith(held)
				}
			}
			holder.call(held)
			hold()
			resume()
			hold()
			s.takeOver(lose)
			held.listen()(music, "music")
			resume()
			hold()
			resume()
			held.hangUpOn(holder)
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
	newParty := func(m *model, server network.Host) party {
		if m != nil {
			return s.newPhone(m, setup{server: server})
		}
		c := s.newCarrier(server, receptionist.Extension)
		c.sipp()
		return c
	}
	passed, target := newParty(how.passed, 0), newParty(how.target, 1)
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
			receptionist.say("%s", receptionist.hold)
			receptionist.expect("is now paused")
			second := receptionist.call(target)
			calls++
			at("during")
			receptionist.say("transfer %s --to-call %s", first, second)
			receptionist.isHungUpOn()
		} else {
			receptionist.say(receptionist.transfer, uri(target.number()))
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

// receivesAudio waits until baresip's newest sequence number has gone up by a second's worth.
func (p *phone) receivesAudio() {
	p.t.Helper()
	count := func() int {
		p.say("/audio_debug")
		sequence, err := strconv.Atoi(p.expect(`seq_put=(\d+)`))
		nettest.Must(p.t, err)
		return sequence
	}
	before := count()
	eventually(p.t, p.Extension+" receives audio", func() bool { return uint16(count()-before) >= secondBytes/frameBytes })
}
