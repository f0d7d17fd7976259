package interop

import (
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
)

// Each make parks the other's call, and takes one out.
func TestAParkedCallKeepsItsSlotThroughFaults(t *testing.T) {
	if !isolated(t, "baresip", "linphonec", "nft", "ip") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(baresip, setup{nat: true}), s.newPhone(linphone, setup{server: 1}), s.newPhone(linphone, setup{Transport: "tls"})
	s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Parking: &directory.Parking{Extension: "700", Slots: []string{"701"}, ReturnSeconds: 20}}}})
	for _, c := range []struct {
		strike                 fault
		parker, parked, picker *phone
	}{{kill, bob, cy, ann}, {freeze, bob, ann, cy}, {restart, ann, cy, nil}} {
		c.parked.call(c.parker)
		c.parker.say(c.parker.transfer, c.parker.uri("700"))
		c.parker.isHungUpOn()
		c.parked.hearsMusic()
		s.takeOver(c.strike)
		c.parked.hearsMusic()
		if c.picker == nil {
			c.picker = c.parker
			c.picker.rings()()
		} else {
			c.picker.say(c.picker.dial, c.picker.uri("701"))
			c.picker.expect(c.picker.connected)
		}
		c.picker.talksWith(c.parked)
		c.picker.hangUpOn(c.parked)
		s.whole()
	}
}

func TestPhonesForwardThemselvesByCodeButNotAnIntercomCall(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(baresip, setup{}), s.newPhone(linphone, setup{server: 1}), s.newPhone(baresip, setup{server: 2})
	var file directory.File
	confirmation, err := file.AddSound(toneFile(signals["message_saved"], 2))
	nettest.Must(t, err)
	file.Tenants = []directory.Tenant{{
		Name: "acme", Prompts: map[string]string{"forward_on": confirmation, "forward_off": confirmation},
		Phones: []directory.Phone{{Extension: bob.Extension, Password: password, Intercom: true}},
	}}
	s.apply(file)
	bob.dials("*72"+cy.Extension, "message_saved")
	bob.isHungUpOn()
	ann.say(ann.dial, ann.uri(bob.Extension))
	cy.rings()()
	ann.talksWith(cy)
	cy.hangUpOn(ann)

	ann.say(ann.dial, ann.uri("*80"+bob.Extension))
	bob.rings()() // Neither make can be set to answer only these by itself.
	ann.talksWith(bob)
	ann.hangUpOn(bob)

	bob.dials("*73", "message_saved")
	bob.isHungUpOn()
	ann.call(bob)
}
