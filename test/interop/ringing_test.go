package interop

import (
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/provision/directory"
)

// The call rings on for a while after the machine's loss, and is answered in the middle of the freeze.
func TestARingGroupRingsOnThroughFaults(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"udp", "tls"} {
		t.Run(transport, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec", "nft", "ip") {
				return
			}
			s := newSite(t, config.ModeARP)
			behind := setup{nat: true, Transport: transport}
			phones := []*phone{s.newPhone(baresip, behind), s.newPhone(linphone, behind), s.newPhone(baresip, behind)}
			s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Groups: []directory.Group{{Extension: "200", Members: []directory.Destination{"100", "101", "102"}}}}}})
			for i, strike := range []fault{lose, freeze} {
				caller, callee, other := phones[i], phones[1-i], phones[2]
				s.whole()
				caller.say(caller.dial, caller.uri("200"))
				callee.expect(callee.ringing)
				other.expect(other.ringing)
				time.Sleep(4 * time.Second)
				answer := func() { callee.say("%s", callee.answer) }
				if i == 1 {
					time.AfterFunc(50*time.Millisecond, answer)
				}
				if s.takeOver(strike); i == 0 {
					time.Sleep(3 * time.Second)
					answer()
				}
				caller.expect(caller.connected)
				caller.talksWith(callee)
				callee.hangUpOn(caller)
				if record := s.recorded(i + 1)[i]; record.Takeovers != 1 || len(record.Legs) != 3 {
					t.Errorf("%+v", record)
				}
			}
			for i, want := range []int{1, 1, 2} {
				if rang := strings.Count(string(phones[i].log()), phones[i].ringing); rang != want {
					t.Errorf("%s rang %d times, not %d", phones[i].Extension, rang, want)
				}
			}
		})
	}
}
