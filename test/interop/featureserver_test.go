package interop

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/provision/directory"
)

func TestAFeatureServerTakesMessagesBeforeAndAfterAMachineLoss(t *testing.T) {
	if !isolated(t, "baresip", "linphonec", "sipp") {
		return
	}
	s := newSite(t, config.ModeARP)
	s.addPhone(directory.Phone{Extension: "101"})
	ann, bob := s.newPhone(linphone, setup{}), s.newPhone(baresip, setup{Provisioned: password})
	pbx := carrier{s.newClient("pbx")}
	s.apply(directory.File{Trunks: []directory.Trunk{{Name: "pbx", Host: pbx.IP.String(), Serves: []string{"acme"}}}})
	s.addPhone(directory.Phone{Extension: bob.Extension, Forward: &directory.Forward{Busy: "trunk:pbx/voicemail"}})
	pbx.sipp()
	for calls := 1; calls <= 2; calls++ {
		ann.say(ann.dial, ann.uri(bob.number()))
		bob.expect(bob.ringing)
		bob.say("%s", bob.hangUp)
		pbx.rings()
		if pbx.talksWith(ann); calls == 1 {
			s.takeOver(lose)
			pbx.talksWith(ann)
		}
		ann.hangUpOn(pbx)
		s.recorded(calls)
		if messages, _ := os.ReadFile(pbx.path("messages")); strings.Count(string(messages), "X-Stayline-Tenant: acme\r\nX-Stayline-Mailbox: 101") < calls {
			t.Errorf("the feature server was not told the mailbox:\n%s", messages)
		}
		s.send(pbx, "lamp.xml", bob.Extension, map[string]any{"Domain": s.domain, "Count": calls})
		bob.expect(fmt.Sprintf("Voice-Message: %d/0", calls))
	}
}
