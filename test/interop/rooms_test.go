//go:build slow

package interop

import (
	"net/http"
	"slices"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

const meetingPath = "/v1/tenants/acme/rooms/800/meeting"

// mixOf is the sound of just these of the phones together.
func mixOf(all []*phone, heard ...*phone) sound {
	return func(frame []byte) bool {
		for i, p := range all {
			if level, share := measure(frame, tones[i]); level < audible || slices.Contains(heard, p) != (share > 0.2) {
				return false
			}
		}
		return true
	}
}

func (s *site) meeting(parties int) (meeting api.Meeting) {
	s.t.Helper()
	eventually(s.t, "the room has its parties", func() bool {
		return s.api.Do(s.t.Context(), api.Request{Path: meetingPath}, &meeting) == nil && len(meeting.Parties) == parties
	})
	return meeting
}

func (s *site) strikeMixer(parties int, strike fault) {
	s.t.Helper()
	s.settled()
	mixer := s.meeting(parties).Mixer
	strike(s, s.hostOf(mixer))
}

func TestARoomKeepsItsPartiesAndMutesThroughFaults(t *testing.T) {
	t.Parallel()
	for mode, faults := range map[config.AddressMode][]fault{config.ModeARP: {kill, freeze, restart}, config.ModeFixed: {kill}} {
		t.Run(string(mode), func(t *testing.T) {
			if isolated(t, "baresip", "linphonec", "nft", "ip") {
				newSite(t, mode).confer(faults)
			}
		})
	}
}

func (s *site) confer(faults []fault) {
	ann, bob, cy := s.newPhone(baresip, setup{}), s.newPhone(linphone, setup{server: 1, nat: true}), s.newPhone(baresip, setup{server: 2, Transport: "tls", Opus: true})
	all := []*phone{ann, bob, cy}
	var file directory.File
	ask, err := file.AddSound(toneFile(signals["enter_pin"], 30))
	nettest.Must(s.t, err)
	file.Tenants = []directory.Tenant{{
		Name: "acme", Domain: s.domain, Prompts: map[string]string{"enter_room_pin": ask}, Rooms: []directory.Room{{Extension: "800", PIN: "1234", ModeratorPIN: "9876"}},
	}}
	s.apply(file)
	for i, pin := range []string{"9876#", "1234#", "1234#"} {
		all[i].dials("800", "enter_pin")
		all[i].presses(pin)
	}
	ann.listen()(mixOf(all, bob, cy), "the two others")
	cy.presses("*1")
	for _, strike := range faults {
		ann.listen()(mixOf(all, bob), "that one is muted")
		s.strikeMixer(3, strike)
		cy.listen()(mixOf(all, ann, bob), "the two others")
		bob.listen()(mixOf(all, ann), "the one who is not muted")
	}
	party := meetingPath + "/parties/" + string(s.meeting(3).Parties[2].Call)
	nettest.Must(s.t, s.api.Do(s.t.Context(), api.Request{Method: http.MethodPatch, Path: party, Body: api.Mute{Muted: new(false)}}, nil))
	bob.listen()(mixOf(all, ann, cy), "the two others")
	nettest.Must(s.t, s.api.Do(s.t.Context(), api.Request{Method: http.MethodPatch, Path: meetingPath, Body: api.Lock{Locked: new(true)}}, nil))
	nettest.Must(s.t, s.api.Do(s.t.Context(), api.Request{Method: http.MethodDelete, Path: party}, nil))
	cy.isHungUpOn()
	s.settled()
	cy.dials("800", "enter_pin")
	cy.presses("1234#")
	cy.isHungUpOn()
	ann.presses("*3")
	bob.isHungUpOn()
	ann.hangsUp()
	var causes []string
	for _, record := range s.recorded(4) {
		causes = append(causes, record.Cause)
	}
	if slices.Sort(causes); !slices.Equal(causes, []string{"completed", "removed", "removed", "room_locked"}) {
		s.t.Errorf("the records' causes are %q", causes)
	}
}

func TestASupervisorIsHeardOnlyAsItChoosesThroughFaults(t *testing.T) {
	if !isolated(t, "baresip", "linphonec", "nft", "ip") {
		return
	}
	s := newSite(t, config.ModeARP)
	agent, customer, boss := s.newPhone(linphone, setup{Transport: "tls"}), s.newPhone(baresip, setup{server: 1}), s.newPhone(baresip, setup{server: 2})
	all := []*phone{agent, customer, boss}
	s.addPhone(directory.Phone{Extension: boss.Extension, Supervisor: &directory.Supervisor{Agents: []string{agent.Extension}}})
	agent.call(customer)
	boss.say(boss.dial, boss.uri("*33"+agent.Extension))
	boss.expect(boss.connected)
	for _, c := range []struct {
		key                       string
		strike                    fault
		agentHears, customerHears []*phone
	}{
		{"", restart, []*phone{customer}, []*phone{agent}},
		{"6", freeze, []*phone{customer, boss}, []*phone{agent, boss}},
		{"5", kill, []*phone{customer, boss}, []*phone{agent}},
	} {
		s.settled()
		boss.presses(c.key)
		agent.listen()(mixOf(all, c.agentHears...), "its mix")
		s.takeOver(c.strike)
		boss.listen()(mixOf(all, agent, customer), "both ends")
		agent.listen()(mixOf(all, c.agentHears...), "its mix")
		customer.listen()(mixOf(all, c.customerHears...), "its mix")
	}
	agent.hangUpOn(customer)
	boss.isHungUpOn()
	s.recorded(2)
}
