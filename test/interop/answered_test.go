package interop

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
)

// signals are the tones that stand for greetings and prompts, so that a test can tell what a phone hears.
var signals = map[string]float64{
	"main": 400, "sales": 500, "enter_again": 600, "beep": 700, "message_saved": 800, "enter_pin": 900, "mailbox_menu": 1000,
	"greeting_menu": 1100, "no_more_messages": 1500, "emergency_or_pickup": 1900,
}

func (p *phone) dials(number, signal string) {
	p.t.Helper()
	p.say(p.dial, p.uri(number))
	p.expect(p.connected)
	p.listen()(tone(signals[signal]), signal)
}

func (p *phone) hangsUp() {
	p.t.Helper()
	p.say("%s", p.hangUp)
	p.expect(p.ended)
}

func TestOnlyItsCallerSaysWhetherDigitsMeanAPickupOrAnEmergencyCall(t *testing.T) {
	if !isolated(t, "baresip", "linphonec", "sipp") {
		return
	}
	s := newSite(t, config.ModeARP)
	ann, bob, cy := s.newPhone(linphone, setup{}), s.newPhone(baresip, setup{}), s.newPhone(baresip, setup{server: 1})
	service := s.newCarrier(0, ann.Extension)
	service.sipp()
	file := directory.File{Emergency: []directory.Emergency{{Number: "911", Trunks: []string{"sipp"}}}}
	prompt, err := file.AddSound(toneFile(signals["emergency_or_pickup"], 3))
	nettest.Must(t, err)
	file.Tenants = []directory.Tenant{{
		Name: "acme", Prompts: map[string]string{"emergency_or_pickup": prompt},
		Groups: []directory.Group{{Extension: "2911", Members: []directory.Destination{directory.Destination(bob.Extension)}}},
	}}
	s.apply(file)
	cy.say(cy.dial, cy.uri("2911"))
	bob.expect(bob.ringing)

	dialled := time.Now()
	ann.dials("*82911", "emergency_or_pickup")
	service.rings()
	t.Logf("the service was called after %v", time.Since(dialled))
	service.talksWith(ann)
	ann.hangUpOn(service)

	ann.dials("*82911", "emergency_or_pickup")
	ann.presses("1")
	ann.talksWith(cy)
	if calls := strings.Count(string(service.log()), "carrier got an INVITE"); calls != 1 {
		t.Errorf("the service was called %d times", calls)
	}
}
