package interop

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// doubtTime is a little longer than the time after a fault in which a key is asked for again.
const doubtTime = 3500 * time.Millisecond

// addMenus provisions a main menu at 500, one at 501 that dials extensions, and a mailbox at 150. Extension 10 is what
// a number with a lost key would reach.
func (s *site) addMenus() {
	var file directory.File
	sound := func(name string, seconds uint32) string {
		stored, err := file.AddSound(toneFile(signals[name], seconds))
		nettest.Must(s.t, err)
		return stored
	}
	tenant := directory.Tenant{
		Name: "acme", Domain: s.domain, Prompts: map[string]string{"mailbox_menu": sound("mailbox_menu", 30)},
		Menus: []directory.Menu{
			{Extension: "500", Greeting: sound("main", 30), Keys: map[string]directory.Destination{"2": "501"}},
			{Extension: "501", Greeting: sound("sales", 30), DialExtensions: true},
		},
		Phones: []directory.Phone{{Extension: "150", Password: password, Voicemail: &directory.Voicemail{PIN: "4711"}}},
		Groups: []directory.Group{{Extension: "10", Members: []directory.Destination{"150"}}},
	}
	for _, name := range []string{"enter_again", "beep", "message_saved", "enter_pin", "greeting_menu", "no_more_messages"} {
		tenant.Prompts[name] = sound(name, 2)
	}
	file.Tenants = []directory.Tenant{tenant}
	s.apply(file)
}

// after does something, and waits until the phone then hears a signal.
func (p *phone) after(act func(), signal string) {
	p.t.Helper()
	hears := p.listen()
	act()
	hears(tone(signals[signal]), signal)
}

func (p *phone) enters(keys, signal string) {
	p.t.Helper()
	p.after(func() { p.presses(keys) }, signal)
}

// pressesDuring sends keys slowly, while something else happens.
func (p *phone) pressesDuring(keys string, act func()) {
	const pause = 1800 * time.Millisecond
	var typing sync.WaitGroup
	defer typing.Wait()
	p.presses(keys[:1])
	typing.Go(func() {
		for _, key := range keys[1:] {
			time.Sleep(pause - p.keyTime)
			p.presses(string(key))
		}
	})
	act()
}

// settled waits for the struck server and its addresses to return, and for the doubt that their moves cast on keys to pass.
func (s *site) settled() {
	s.whole()
	defer s.showTroubles()
	within(s.t, time.Minute, "the addresses are home", func() bool {
		status, err := s.api.Status(s.t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return len(n.Addresses) != len(status.Nodes[0].Addresses) })
	})
	time.Sleep(doubtTime)
}

// restart is a drain as an upgrade makes it.
func restart(s *site, host network.Host) {
	drain(s, host)
	kill(s, host)
}

// Each phone meets each fault in a menu, in a message and in its mailbox.
func TestMenusAndVoicemailGoOnThroughFaults(t *testing.T) {
	t.Parallel()
	const restarts = 2
	faults := []fault{kill, freeze, restarts: restart}
	for i, c := range []struct {
		name  string
		model *model
		setup setup
	}{
		{"baresip", baresip, setup{}}, {"baresip with SRTP", baresip, setup{Transport: "tls"}}, {"baresip behind NAT", baresip, setup{nat: true}},
		{"linphone", linphone, setup{}}, {"linphone by INFO", linphone, setup{Info: true}}, {"linphone with SRTP", linphone, setup{Transport: "tls"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if !isolated(t, "baresip", "linphonec", "nft", "ip") {
				return
			}
			s := newSite(t, config.ModeARP)
			ann, bob := s.newPhone(c.model, c.setup), s.newPhone(baresip, setup{server: 1})
			s.addMenus()
			s.goThroughMenus(ann, bob, faults[i%3], i%3 == restarts)
			s.leaveMessages(ann, faults[(i+1)%3])
			s.hearMessages(ann, faults[(i+2)%3])
			takeovers := 0
			for _, record := range s.recorded(5) {
				if takeovers += record.Takeovers; record.Cause != "completed" {
					t.Errorf("%+v", record)
				}
			}
			if takeovers != 2 {
				t.Errorf("a kill and a freeze are recorded as %d takeovers", takeovers)
			}
		})
	}
}

func (s *site) goThroughMenus(ann, bob *phone, strike fault, drains bool) {
	ann.dials("500", "main")
	ann.enters("2", "sales")
	var drained network.Host
	switch {
	case drains: // The entry stays whole, so its pauses must be short however long the drain takes.
		ann.pressesDuring("101", func() {
			s.takeOver(func(s *site, host network.Host) {
				drained = host
				drain(s, host)
			})
		})
	case ann.Info: // No key by INFO is lost.
		ann.presses("10")
		s.takeOver(strike)
		ann.presses("1")
	default:
		ann.presses("10")
		s.takeOver(strike)
		ann.enters("1", "enter_again")
		ann.listen()(tone(signals["sales"]), "the same menu")
		s.settled()
		ann.presses("101")
	}
	answer := bob.rings()
	if drains { // Any sooner, it might cut off the server's report of the last packet that it heard.
		kill(s, drained)
	}
	answer()
	ann.talksWith(bob)
	bob.hangUpOn(ann)
	s.settled()
}

// leaveMessages leaves one that is confirmed after a fault, and one that is ended by hanging up.
func (s *site) leaveMessages(ann *phone, strike fault) {
	ann.dials("150", "beep")
	began := time.Now()
	time.Sleep(2 * time.Second)
	s.takeOver(strike)
	s.whole()
	time.Sleep(time.Second)
	spoken := time.Since(began)
	ann.enters("#", "message_saved")
	// The phone heard the beep a second before its end.
	if length := time.Duration(s.hasMessages("new")[0].LengthMS) * time.Millisecond; (length - spoken + time.Second).Abs() > 1500*time.Millisecond {
		s.t.Errorf("a message of %v lasts %v", spoken-time.Second, length)
	}
	ann.isHungUpOn()

	ann.dials("150", "beep")
	time.Sleep(3 * time.Second)
	ann.hangsUp()
	s.hasMessages("new new")
	s.settled()
}

func (s *site) hearMessages(ann *phone, strike fault) {
	ann.say(ann.dial, ann.uri("*98"))
	ann.expect(ann.connected)
	time.Sleep(time.Second)
	ann.enters("150#", "enter_pin")
	ann.enters("4711#", "mailbox_menu")
	s.takeOver(strike)
	ann.listen()(tone(signals["mailbox_menu"]), "the same menu")
	s.settled()
	for _, key := range []string{"1", "7"} {
		hears := ann.listen()
		ann.presses(key)
		hears(ann.tone, "a message")
	}
	ann.enters("9", "no_more_messages")
	s.hasMessages("saved")

	ann.enters("2", "beep")
	time.Sleep(3 * time.Second)
	ann.enters("#", "greeting_menu")
	ann.enters("1", "mailbox_menu")
	ann.hangsUp()
	ann.say(ann.dial, ann.uri("150"))
	ann.expect(ann.connected)
	ann.listen()(ann.tone, "the recorded greeting")
	ann.hangsUp()
}

// hasMessages waits until the mailbox has messages in just these states, and returns them.
func (s *site) hasMessages(states string) (all []api.VoiceMessage) {
	s.t.Helper()
	eventually(s.t, "the messages are "+states, func() bool {
		var have []string
		all = nil
		for m, err := range api.List[api.VoiceMessage](s.t.Context(), s.api, "/v1/messages", nil) {
			if err != nil {
				return false
			}
			all, have = append(all, m), append(have, map[bool]string{false: "new", true: "saved"}[m.Heard])
		}
		return strings.Join(have, " ") == states
	})
	return all
}
