package path

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
)

var (
	home, gone = netip.MustParseAddrPort("192.0.2.1:5060"), netip.MustParseAddrPort("192.0.2.2:5060")
	view       = &cluster.View{
		Servers:   map[ident.Incarnation]cluster.Server{1: {Incarnation: 1, Name: "s1"}},
		Addresses: map[netip.Addr]cluster.Address{home.Addr(): {IP: home.Addr(), Home: "s1", Holder: 1, Epoch: 1}},
	}
	now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func flow(transport sip.Transport, local netip.AddrPort, port uint16) sip.Flow {
	return sip.Flow{Transport: transport, Local: local, Remote: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port)}
}

func device(name string, flows ...sip.Flow) registrar.Contact {
	return registrar.Contact{Device: name, Flows: flows}
}

func TestPhoneWhoseAddressIsGoneIsTriedFromHomeOnlyOverUDP(t *testing.T) {
	p, found := ToPhone(view, Home{IPv4: home}, device("desk", flow(sip.UDP, gone, 1)))
	if !found || p.Flow != flow(sip.UDP, home, 1) || !p.Guessed || !p.Proxy.Gone(view) {
		t.Errorf("%+v", p)
	}
	if _, found := ToPhone(view, Home{IPv4: home}, device("desk", flow(sip.TLS, gone, 1))); found {
		t.Error("a TLS phone is tried over UDP")
	}
}

func TestLostPhoneIsFoundOnlyAsTheSameDevice(t *testing.T) {
	p := Path{Flow: flow(sip.TLS, home, 1), Device: "desk"}
	p.Lose(now)
	if p.LookDue(now) || !p.LookDue(p.Deadline()) {
		t.Fatal("the look comes at the wrong time")
	}
	p.Look()
	mobile, desk := device("mobile", flow(sip.TLS, home, 2)), device("desk", flow(sip.TLS, home, 3))
	if p.Update(view, []registrar.Contact{mobile}, "") != Nothing || p.Update(view, []registrar.Contact{mobile, desk}, "") != Returned {
		t.Fatal("the wrong device was taken")
	}
	if spare, _ := p.TakeSpare(view); spare != desk.Flows[0] {
		t.Error(spare)
	}
}

func TestPhoneIsFollowedToAnotherPortOnlyOnceItsOwnIsNotRegistered(t *testing.T) {
	p := Path{Flow: flow(sip.UDP, home, 1), Device: "desk"}
	if !p.Check(time.Now()) || p.Update(view, []registrar.Contact{device("desk", p.Flow, flow(sip.UDP, home, 2))}, "") != Nothing {
		t.Error("a registered flow was left")
	}
	if !p.Check(time.Now()) || p.Update(view, []registrar.Contact{device("desk", flow(sip.UDP, home, 2))}, "") != Rebound {
		t.Error("the new port was not followed")
	}
}

func TestByeIsRetriedOnlyForALostEndAndOnlyForAWhile(t *testing.T) {
	var p Path
	if p.Retry() {
		t.Error("an end with a connection is retried")
	}
	p.Lose(now)
	for i := range 4 {
		if p.Retry() != (i < 3) {
			t.Error("wrong after", i)
		}
	}
}

func TestCallerIsKnownAmongItsExtensionsDevices(t *testing.T) {
	at := func(name, uri string, port uint16) registrar.Contact {
		return registrar.Contact{Device: name, URI: uri, Flows: []sip.Flow{flow(sip.UDP, home, port)}}
	}
	desk, soft, twin := at("desk", "sip:100@10.0.0.2:5060;rinstance=1", 1), at("soft", "sip:100@10.0.0.3:5060", 2), at("twin", "sip:100@10.0.0.3:5062", 3)
	for _, c := range []struct {
		transport    sip.Transport
		target, want string
	}{
		{sip.TCP, "sip:100@10.0.0.2:5060", "desk"},
		{sip.TCP, "sip:100@10.0.0.2:40000;transport=tcp", "desk"},
		{sip.TCP, "sip:100@10.0.0.3:5062;transport=tcp", "twin"},
		{sip.TCP, "sip:100@10.0.0.3:40000;transport=tcp", ""},
		{sip.TCP, "sip:100@10.0.0.4:5060", ""},
		{sip.UDP, "sip:100@10.0.0.2:5070", ""},
		{sip.TLS, "sip:100@10.0.0.2:5060", ""},
	} {
		p := Path{Flow: flow(c.transport, home, 9)}
		if p.Update(view, []registrar.Contact{soft, twin, desk}, c.target); p.Device != c.want {
			t.Errorf("%s over %v is taken for %q, want %q", c.target, c.transport, p.Device, c.want)
		}
	}
}
