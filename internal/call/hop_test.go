package call_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// tapped is a call whose messages are noted, and may then be sent elsewhere.
type tapped struct {
	call.Machine
	tap func(*call.Message)
}

func (c tapped) Step(env *call.Env, event call.Event) call.Effects {
	effects := c.Machine.Step(env, event)
	for i := range effects.Send {
		c.tap(&effects.Send[i])
	}
	return effects
}

// tapCarrier notes the last message of each kind that the call sends to any of the given machines, for all of
// which the carrier answers.
func (w *world) tapCarrier(carrier *end, others ...netip.Addr) map[string]sip.Packet {
	last, h := map[string]sip.Packet{}, w.calls()[0]
	h.machine = tapped{h.machine, func(m *call.Message) {
		if ip := m.Flow.Remote.Addr(); ip == carrier.Flow.Remote.Addr() || slices.Contains(others, ip) {
			kind, _, _ := strings.Cut(strings.TrimPrefix(string(m.Data), "SIP/2.0 "), " ")
			last[kind] = m.Packet
			m.Data = []byte(strings.Replace(string(m.Data), "SIP/2.0/"+m.Flow.Transport.String(), "SIP/2.0/"+carrier.Flow.Transport.String(), 1))
			m.Flow = carrier.Flow
		}
	}}
	return last
}

// naming has the ends give another host in their Contact than their own.
func (w *world) naming(e *end, host string) {
	w.garble = func(data []byte) []byte {
		return []byte(strings.ReplaceAll(string(data), "Contact: <"+e.Contact(), "Contact: <sip:gateway@"+host))
	}
}

func TestRequestsGoToTheGatewayBehindAProxy(t *testing.T) {
	for name, c := range map[string]struct {
		transport sip.Transport
		contact   string
	}{
		"by name":        {sip.UDP, "second.test"},
		"by address":     {sip.UDP, "198.51.100.2"},
		"on TCP":         {sip.TCP, "198.51.100.2;transport=tcp"},
		"by name on TCP": {sip.TCP, "second.test;transport=tcp"},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				proxy, gateway := w.carrier("first"), w.carrier("second").Flow.Remote
				proxy.Flow.Transport = c.transport
				w.naming(proxy, c.contact)
				proxy.OnCall = func(*calltest.Call) {}
				a := w.phone("100").Dial(outside)
				w.await("the INVITE", func() bool { return len(proxy.Calls) > 0 })
				b, sent := proxy.Calls[0], w.tapCarrier(proxy, gateway.Addr())
				b.Progress(true)
				w.wait(time.Second)
				b.Answer()
				w.wait(time.Second)
				a.HangUp()
				w.clears(b)
				for _, method := range []string{"PRACK", "ACK", "BYE"} {
					expect(w, "where "+method+" went", sent[method].Flow.Remote, gateway)
				}
			})
		})
	}
}

func TestAGatewayIsLookedUpForItsTransportAndWithNoPortButItsOwn(t *testing.T) {
	for contact, c := range map[string]struct {
		flow sip.Transport
		want sip.Host
	}{
		"second.test":                    {sip.UDP, sip.Host{Name: "second.test"}},
		"second.test;transport=TCP":      {sip.UDP, sip.Host{Name: "second.test", Transport: sip.TCP}},
		"second.test;transport=tcp":      {sip.TCP, sip.Host{Name: "second.test", Transport: sip.TCP}},
		"second.test;transport=tls":      {sip.TLS, sip.Host{Name: "second.test", Transport: sip.TLS}},
		"second.test:5070;transport=tcp": {sip.TCP, sip.Host{Name: "second.test:5070", Transport: sip.TCP}},
	} {
		scripted(t, func(w *world) {
			proxy := w.carrier("first")
			proxy.Flow.Transport = c.flow
			w.naming(proxy, contact)
			w.phone("100").Dial(outside)
			w.rings(proxy).Answer()
			w.wait(time.Second)
			expect(w, "the lookup of "+contact, w.lastLookup, c.want)
		})
	}
}

func TestANamedGatewayKeepsItsCallThroughATakeover(t *testing.T) {
	scripted(t, func(w *world) {
		proxy, gateway := w.carrier("first"), w.carrier("second")
		w.naming(proxy, "second.test")
		gateway.OnRequest = func(*sipgo.Request) (int, string) { return sipgo.StatusForbidden, "" }
		a := w.phone("100").Dial(outside)
		b := w.rings(proxy)
		w.tapCarrier(proxy, gateway.Flow.Remote.Addr())
		b.Answer()
		w.wait(time.Second)
		w.downTrunks = []string{"second"} // DNS fails from now on.
		w.crash(gap)
		w.wait(time.Second)
		expect(w, "the gateway's re-INVITEs", len(gateway.Requests(sipgo.INVITE)), 1)
		w.tapCarrier(proxy, gateway.Flow.Remote.Addr())
		a.HangUp()
		w.clears(b)
	})
}

func TestAGatewaysNameIsLookedUpAgainAfterAFailure(t *testing.T) {
	scripted(t, func(w *world) {
		proxy, gateway := w.carrier("first"), w.carrier("second").Flow.Remote
		w.naming(proxy, "second.test")
		w.downTrunks = []string{"second"}
		a := w.phone("100").Dial(outside)
		b := w.rings(proxy)
		sent := w.tapCarrier(proxy, gateway.Addr())
		b.Answer()
		w.talks(a, b)
		w.downTrunks = nil
		w.wait(15 * time.Second)
		expect(w, "where the last ACK went", sent["ACK"].Flow.Remote, gateway)
	})
}

func TestCancelFollowsItsInviteAndAnUnknownNameItsFlow(t *testing.T) {
	for _, answered := range []bool{false, true} {
		scripted(t, func(w *world) {
			proxy := w.carrier("first")
			w.naming(proxy, map[bool]string{false: "198.51.100.77", true: "unknown.test"}[answered])
			a := w.phone("100").Dial(outside)
			b := w.rings(proxy)
			if answered {
				b.Answer()
			}
			w.wait(time.Second)
			a.HangUp()
			w.clears(b)
		})
	}
}

func TestASecondForksAnswerIsClearedAtItsOwnGateway(t *testing.T) {
	scripted(t, func(w *world) {
		proxy, second := w.carrier("first"), w.carrier("second")
		var answer string
		w.garble = func(data []byte) []byte {
			if text := string(data); strings.HasPrefix(text, "SIP/2.0 200") && strings.Contains(text, proxy.Contact()) {
				answer = text
			}
			return data
		}
		w.connect(w.phone("100"), outside, proxy)
		head, tail, _ := strings.Cut(strings.ReplaceAll(answer, proxy.Contact(), second.Contact()), "\r\nCall-ID")
		w.arrive(proxy, proxy.Flow, []byte(head+"-fork\r\nCall-ID"+tail))
		w.wait(time.Second)
		expect(w, "the second gateway's BYEs", len(second.Requests(sipgo.BYE)), 1)
	})
}

func TestAGatewayThatClosedItsConnectionIsCalledAtItsContact(t *testing.T) {
	scripted(t, func(w *world) {
		host, gateway := w.carrier("first"), w.carrier("first")
		host.Flow.Transport, gateway.Flow.Transport, gateway.Flow.Connection = sip.TCP, sip.TCP, 7
		listening := netip.AddrPortFrom(gateway.Flow.Remote.Addr(), 5070)
		w.naming(gateway, listening.String()+";transport=tcp")
		a, b := w.connect(gateway, reception, w.phone("100"))
		w.wait(3 * time.Second)
		gateway.caller.Trunk, gateway.Flow.Connection, gateway.Flow.Remote = "", 0, listening
		b.HangUp()
		w.clears(a)
		expect(w, "the messages to the trunk's host", len(host.Got), 0)
	})
}

func TestAResponseMayOpenAConnectionToItsCarrier(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, desk := w.carrier("first"), w.phone("100")
		carrier.Flow.Transport, carrier.Flow.Connection = sip.TCP, 7
		a := carrier.Dial(reception)
		b, closed := w.rings(desk), carrier.Flow
		w.wait(time.Second)
		carrier.Flow.Connection = 0
		w.feed(w.calls()[0], call.FlowFailed{Flow: closed})
		sent := w.tapCarrier(carrier)
		b.Answer()
		w.talks(a, b)
		expect(w, "whom the 200 may dial", sent["200"].Dial, "first.test")
	})
}

// repinned is a call whose trunk is registered from the third server's address, once it is up.
type repinned struct{ call.Machine }

func (c repinned) Step(env *call.Env, event call.Event) call.Effects {
	env.Trunks = thirdPin{env.Trunks}
	return c.Machine.Step(env, event)
}

type thirdPin struct{ call.Trunks }

func (p thirdPin) Flows(trunk string) []sip.Flow {
	flows := p.Trunks.Flows(trunk)
	for i := range flows {
		flows[i].Local = address(3)
	}
	return flows
}

func TestACallReturnsToItsTrunksAddressOnceThatHasRegistered(t *testing.T) {
	for _, ignores := range []bool{false, true} {
		play(t, crashFixed, -1, func(w *world) {
			carrier := w.carrier("first")
			a, b := w.connect(w.phone("100"), outside, carrier)
			carrier.OnRequest = func(req *sipgo.Request) (int, string) {
				if req.Via().Host != address(3).Addr().String() {
					return sipgo.StatusForbidden, ""
				}
				return 0, ""
			}
			w.downTrunks, carrier.Off = []string{"first"}, ignores
			w.strike(crashFixed)
			w.wait(3 * time.Second)
			h := w.calls()[0]
			w.downTrunks, carrier.Off, h.machine = nil, false, repinned{h.machine}
			w.wait(2 * time.Second)
			expect(w, "the accepted re-INVITEs", b.Reinvites, 1)
			w.talks(a, b)
		})
	}
}

func TestAContactForTLSKeepsItsPortWhileTheTrunkHasNoAddress(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		carrier, desk := w.carrier("first"), w.phone("100")
		carrier.Flow.Transport = sip.TLS
		a := desk.Dial(outside)
		w.home = netip.AddrPortFrom(w.home.Addr(), 5061)
		carrier.Flow.Local = w.home
		b := w.rings(carrier)
		b.Answer()
		w.talks(a, b)
		w.downTrunks = []string{"first"}
		w.strike(crashFixed)
		carrier.Flow.Local = netip.AddrPortFrom(w.home.Addr(), 5061)
		w.wait(2 * time.Second)
		expect(w, "the Contact's port", lastRequest(w, carrier, sipgo.INVITE).Contact().Address.Port, 5061)
	})
}

func TestAURIOnTLSIsGivenOurTLSPort(t *testing.T) {
	w := newWorld(t, none, -1)
	w.provision(func(f *directory.File) {
		f.Tenants[0].Phones[1].Forward = &directory.Forward{Always: "sip:box@voicemail.test;transport=tls"}
	})
	box := w.carrier("voicemail") // The world finds a host by its trunk's name.
	box.Flow.Transport, box.Flow.Local = sip.TLS, netip.AddrPortFrom(w.home.Addr(), 5061)
	w.phone("100").Dial("101")
	expect(w, "the Contact's port", w.rings(box).Invite.Contact().Address.Port, 5061)
	expect(w, "the lookup", w.lastLookup, sip.Host{Name: "voicemail.test", Transport: sip.TLS})
}

func TestAUDPTrunksNextHopMayAskForTCPOrBeBehindANAT(t *testing.T) {
	for contact, want := range map[string]sip.Flow{
		"198.51.100.9:5080;transport=tcp": {Transport: sip.TCP, Remote: netip.MustParseAddrPort("198.51.100.9:5080")},
		"100.64.1.2":                      {Remote: netip.MustParseAddrPort("198.51.100.1:5060")},
	} {
		for _, inbound := range []bool{false, true} {
			scripted(t, func(w *world) {
				proxy, desk := w.carrier("first"), w.phone("100")
				w.naming(proxy, contact)
				var a, b *calltest.Call
				if inbound {
					b = proxy.Dial(reception)
					a = w.rings(desk)
				} else {
					a = desk.Dial(outside)
					b = w.rings(proxy)
				}
				sent := w.tapCarrier(proxy, want.Remote.Addr())
				map[bool]*calltest.Call{true: a, false: b}[inbound].Answer()
				w.wait(time.Second)
				a.HangUp()
				w.clears(b)
				want.Local = w.home
				expect(w, "the way of the BYE", sent["BYE"].Flow, want)
			})
		}
	}
}

// otherHosts is a carrier whose first host takes no new calls, or has left DNS.
type otherHosts struct {
	call.Trunks
	healthy, all []sip.Flow
}

func (h otherHosts) Flows(string) []sip.Flow    { return h.healthy }
func (h otherHosts) AllFlows(string) []sip.Flow { return h.all }

func TestACallStaysWithItsHostWhenThatTakesNoNewCalls(t *testing.T) {
	for _, state := range []string{"down", "no longer in DNS", "down, and the only one"} {
		t.Run(state, func(t *testing.T) {
			scripted(t, func(w *world) {
				carrier := w.carrier("first")
				carrier.Flow.Transport = sip.TCP
				b, a := w.connect(carrier, reception, w.phone("100"))
				own, other := carrier.Flow, carrier.Flow
				other.Remote = netip.MustParseAddrPort("198.51.100.99:5060")
				hosts := map[string]otherHosts{
					"down":                   {w, []sip.Flow{other}, []sip.Flow{other, own}},
					"no longer in DNS":       {w, []sip.Flow{other}, []sip.Flow{other}},
					"down, and the only one": {w, nil, []sip.Flow{own}},
				}[state]
				w.view.Trunks = map[string]cluster.Trunk{"first": {IP: own.Local.Addr()}}
				sent, h, env := w.tapCarrier(carrier, other.Remote.Addr()), w.calls()[0], w.env()
				env.Trunks = hosts
				w.apply([]*hosted{h}, h.machine.Step(env, call.FlowFailed{Flow: own}))
				a.HangUp()
				w.clears(b)
				expect(w, "where the BYE went", sent["BYE"].Flow.Remote, own.Remote)
				expect(w, "that it may open a connection", sent["BYE"].Dial != "", true)
			})
		})
	}
}

func TestADialogThatLeavesAFixedAddressHasNoNameInItsContactUnlessTheCarrierInsists(t *testing.T) {
	const name = "sbc.acme.test"
	for insists, want := range map[bool]string{false: address(3).Addr().String(), true: name} {
		play(t, crashFixed, -1, func(w *world) {
			w.adaptFirst(func(t *directory.Trunk) { t.ContactHost = name })
			carrier := w.carrier("first")
			a, b := w.connect(w.phone("100"), outside, carrier)
			carrier.OnRequest = func(req *sipgo.Request) (int, string) {
				if insists && req.IsInvite() && req.Contact().Address.Host != name {
					return sipgo.StatusForbidden, ""
				}
				return 0, ""
			}
			w.strike(crashFixed)
			w.wait(3 * time.Second)
			expect(w, "the accepted re-INVITEs", b.Reinvites, 1)
			expect(w, "the Contact's host", lastRequest(w, carrier, sipgo.INVITE).Contact().Address.Host, want)
			w.talks(a, b)
		})
	}
}
