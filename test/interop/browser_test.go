//go:build slow

package interop

import (
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/provision/directory"
)

// jssipVariable names JsSIP as one script. scripts/with-browsers makes that.
const jssipVariable = "STAYLINE_JSSIP"

var chromium, firefox = browser("chromium"), browser("firefox-esr")

func browser(program string) *model {
	start := func(p *phone) {
		var addresses []string
		for i := range network.Host(servers) {
			ip := ((p.server + i) % servers).ServiceAddress(0)
			if p.IPv6 {
				ip = network.IPv6(ip)
			}
			addresses = append(addresses, netip.AddrPortFrom(ip, 7443).String())
		}
		settings, err := json.Marshal(map[string]any{
			"Servers": addresses, "Certificate": p.Certificate, "Extension": p.Extension, "Domain": p.Domain, "Password": p.Password,
			"Info": p.Info, "Hertz": tones[p.host-servers], "JsSIP": os.Getenv(jssipVariable),
		})
		nettest.Must(p.t, err)
		nettest.Must(p.t, os.WriteFile(p.path("phone.json"), settings, 0o600))
		script, err := filepath.Abs("testdata/browser.mjs")
		nettest.Must(p.t, err)
		p.run("node", script, program)
	}
	return &model{
		start: start, dial: "dial %s", answer: "answer", hangUp: "hangup", hold: "hold", resume: "resume", transfer: "transfer %s",
		ringing: `call \d+ rings`, held: `call is held`, connected: `call (\d+) connected`, ended: `call \d+ ended`,
		heard: "heard.raw", keyTime: 700 * time.Millisecond,
	}
}

func withEachBrowser(t *testing.T, mode config.AddressMode, test func(*site, *model)) {
	withEachBrowserOn(t, mode, network.Config{}, test)
}

func withEachBrowserOn(t *testing.T, mode config.AddressMode, layout network.Config, test func(*site, *model)) {
	if os.Getenv(jssipVariable) == "" {
		nettest.Lacks(t, "it needs scripts/with-browsers")
	}
	for program, m := range map[string]*model{"chromium": chromium, "firefox-esr": firefox} {
		t.Run(program, func(t *testing.T) {
			if isolated(t, program, "node", "baresip", "linphonec", "sipp", "nft", "ip") {
				test(newSiteOn(t, mode, layout, func(node *config.Node) { node.Lease = config.DefaultLease }), m)
			}
		})
	}
}

// longestSilence returns the longest time for which the phone does not play the other's tone while something happens.
// A browser conceals the start of a gap.
func (p *phone) longestSilence(other *phone, during func()) (longest time.Duration) {
	recorded := func() []byte {
		audio, err := os.ReadFile(p.path(p.heard))
		nettest.Must(p.t, err)
		return audio[:len(audio)/frameBytes*frameBytes]
	}
	before := len(recorded())
	during()
	p.talksWith(other)
	var silence time.Duration
	for frame := range slices.Chunk(recorded()[before:], frameBytes) {
		if silence += 20 * time.Millisecond; other.tone(frame) {
			silence = 0
		}
		longest = max(longest, silence)
	}
	return longest
}

func TestBrowserBehindNATTalksThroughEachFault(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0, nat: true}), s.newPhone(baresip, setup{server: 0, Transport: "tls"})
		ann.call(bob)
		for name, strike := range map[string]fault{"a lost machine": lose, "a kill": kill, "a freeze": freeze, "a drain": restart} {
			s.settled()
			s.t.Logf("%s silenced the browser for %v", name, ann.longestSilence(bob, func() { s.strikeHolder(ann, strike) }))
		}
		ann.say("restart")
		ann.expect("ICE is restarted")
		ann.talksWith(bob)
		ann.hangUpOn(bob)
		s.recorded(1)

		s.settled()
		bob.call(ann)
		s.strikeHolder(ann, lose)
		ann.talksWith(bob)
		bob.hangUpOn(ann)
		if s.recorded(2); strings.Contains(string(ann.log()), "disconnected") {
			s.t.Error("the browser lost its WebSocket or its audio path")
		}
	})
}

func TestBrowserWhoseHandshakeMeetsACrashIsHeard(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0}), s.newPhone(baresip, setup{server: 1})
		filter := func(rules string) {
			nettest.Must(s.t, s.net.Within(ann.host, func() error { return feed(rules, "nft", "-f", "-") }))
		}
		// The flight that begins with the browser's certificate is spoilt until the server is lost.
		filter("table ip loss { chain out { type filter hook output priority 0; meta l4proto udp @th,64,8 22 @th,168,8 11 @th,64,8 set 99; }; }\n")
		ann.say(ann.dial, ann.uri(bob.number()))
		bob.rings()()
		ann.expect("media is connecting")
		time.Sleep(200 * time.Millisecond)
		s.strikeHolder(ann, lose)
		filter("delete table ip loss\n")
		ann.talksWith(bob)
		ann.hangUpOn(bob)
		s.recorded(1)
	})
}

func TestBrowserOnIPv6CallsAPhoneOnIPv4(t *testing.T) {
	withEachBrowserOn(t, config.ModeARP, network.Config{IPv6: true}, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0, IPv6: true}), s.newPhone(baresip, setup{server: 1})
		ann.call(bob)
		s.takeOver(lose)
		ann.talksWith(bob)
		ann.hangUpOn(bob)
		s.recorded(1)
	})
}

func TestBrowsersCallEachOther(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0}), s.newPhone(chromium, setup{server: 1, nat: true})
		for _, pair := range [][2]*phone{{ann, bob}, {bob, ann}} {
			s.settled()
			pair[0].call(pair[1])
			s.takeOver(lose)
			ann.talksWith(bob)
			pair[1].holds()
			pair[0].hearsMusic()
			pair[1].say("resume")
			ann.talksWith(bob)
			pair[0].hangUpOn(pair[1])
		}
		s.recorded(2)
	})
}

func TestBrowserRestartsICEAtAnotherFixedAddress(t *testing.T) {
	withEachBrowser(t, config.ModeFixed, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0}), s.newPhone(baresip, setup{server: 2})
		ann.call(bob)
		s.t.Logf("a kill silenced the browser for %v", ann.longestSilence(bob, func() { s.takeOver(kill) }))
		s.whole()
		s.t.Logf("a drain silenced the browser for %v", ann.longestSilence(bob, func() { drain(s, 1) }))
		bob.hangUpOn(ann)
		s.recorded(1)
	})
}

func TestBrowserHoldsACarrierThatCalledIt(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann := s.newPhone(m, setup{server: 0})
		carrier := s.newCarrier(0, ann.Extension)
		carrier.sipp(0)
		ann.rings()()
		carrier.talksWith(ann)
		ann.holds()
		s.takeOver(lose)
		carrier.hearsMusic()
		ann.say("resume")
		carrier.talksWith(ann)
		ann.say("restart")
		ann.expect("ICE is restarted")
		carrier.talksWith(ann)
		ann.hangUpOn(carrier)
		s.recorded(1)
	})
}

func TestBrowserWhoseHoldCrossesTheHeirsReinvite(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0}), s.newPhone(baresip, setup{server: 1})
		ann.call(bob)
		for _, how := range []string{"sent", "begun", "sent guarded"} {
			s.settled()
			ann.say("cross %s", how)
			ann.expect("> cross")
			s.strikeHolder(ann, lose)
			ann.expect("call is held")
			bob.hearsMusic()
			ann.say("resume")
			ann.talksWith(bob)
		}
		ann.hangUpOn(bob)
		s.recorded(1)
	})
}

func TestBrowserInTransfers(t *testing.T) {
	for name, how := range map[string]func(*model) transfer{
		"blind_of_carrier": func(m *model) transfer { return transfer{m, nil, baresip, false} },
		"attended":         func(m *model) transfer { return transfer{m, baresip, m, true} },
		"passed_on":        func(m *model) transfer { return transfer{m, m, nil, false} },
	} {
		t.Run(name, func(t *testing.T) { withEachBrowser(t, config.ModeARP, func(s *site, m *model) { how(m).test(s) }) })
	}
}

func TestBrowserDialsThroughAMenu(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		s.addMenus()
		bob := s.newPhone(baresip, setup{server: 1})
		for calls, byInfo := range []bool{false, true} {
			ann := s.newPhone(m, setup{server: 0, Info: byInfo})
			ann.after(func() { ann.say(ann.dial, ann.uri("500")) }, "main")
			s.takeOver(lose)
			s.settled()
			ann.enters("2", "sales")
			ann.presses(bob.Extension)
			bob.rings()()
			ann.talksWith(bob)
			ann.hangUpOn(bob)
			s.recorded(calls + 1)
		}
	})
}

func TestBrowsersMeetInARoom(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0}), s.newPhone(chromium, setup{server: 1})
		s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: s.domain, Rooms: []directory.Room{{Extension: "800"}}}}})
		for _, p := range []*phone{ann, bob} {
			p.say(p.dial, p.uri("800"))
			p.expect(p.connected)
		}
		ann.talksWith(bob)
		s.strikeMixer(2, kill)
		ann.talksWith(bob)
	})
}

func TestBrowserWaitsInAQueueForABrowser(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		caller, agent := s.newPhone(m, setup{server: 0}), s.newPhone(m, setup{server: 1})
		queue := directory.Queue{Extension: "600", Agents: []directory.Destination{directory.Destination(agent.Extension)}, RingSeconds: 60}
		s.apply(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: s.domain, Queues: []directory.Queue{queue}}}})
		caller.say(caller.dial, caller.uri(queue.Extension))
		pickUp := agent.rings()
		s.takeOver(lose)
		caller.hearsMusic()
		pickUp()
		caller.talksWith(agent)
		agent.hangUpOn(caller)
		s.recorded(1)
	})
}
