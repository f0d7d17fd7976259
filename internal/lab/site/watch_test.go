package site

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

// The server has one address, so only the ports tell what needs a lease.
func TestAWatchShowsTheJudgeWhatAFrozenServerSent(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	nettest.Must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	ip := netip.MustParseAddr("127.0.0.1")
	node := config.Node{Name: "s1", Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, config.DefaultPort)}}
	node.SIP.Port, node.SIP.TLSPort, node.Media.FirstPort, node.Media.LastPort = 5060, 5061, 10000, 20000
	layout := &Layout{Servers: []Server{{Name: node.Name, Addresses: []netip.Addr{ip}}}}
	s, err := scenario.Load("../../../scenarios/small-server-loss.yaml")
	nettest.Must(t, err)
	s.Faults = []scenario.Fault{{ID: "freeze", Kind: scenario.Pause, For: 0.5, Expect: scenario.SurviveCalls}}
	faults := []Injected{{Plan: s.Faults[0], Nodes: []ident.NodeName{node.Name}, At: time.Now().Add(leeway)}}

	send := func(from, to uint16) {
		conn, err := net.DialUDP("udp4", &net.UDPAddr{IP: ip.AsSlice(), Port: int(from)}, &net.UDPAddr{IP: ip.AsSlice(), Port: int(to)})
		if err == nil {
			_, err = conn.Write([]byte("x"))
			_ = conn.Close()
		}
		if err != nil {
			t.Error(err)
		}
	}
	time.AfterFunc(time.Until(faults[0].At), func() {
		send(5060, 9)
		send(10000, 9)
		send(40000, node.Endpoint.For(ident.MediaLink).Port())
		send(40000, node.Endpoint.For(ident.Grantor).Port())
	})
	links, err := layout.Watch(t.Context(), s, faults, Watched{Node: node, Interface: "lo"})
	nettest.Must(t, err)

	var observed judge.Observed
	layout.AddFaults(s, faults, links, &observed)
	packets := 0
	for _, emission := range observed.Emissions {
		packets += emission.Packets
	}
	if packets != 3 || len(observed.Isolations) != 1 || len(observed.NotRun) != 0 {
		t.Errorf("the judge gets %d packets, not 3, with the isolations %v and not run %v", packets, observed.Isolations, observed.NotRun)
	}

	blind, late, short := links[0], links[0], links[0]
	blind.Emissions, late.From, short.To = nil, observed.Faults[0].End, observed.Faults[0].End
	for name, links := range map[string][]Link{"no": nil, "a blind": {blind}, "a late": {late}, "a short": {short}} {
		observed = judge.Observed{}
		if layout.AddFaults(s, faults, links, &observed); len(observed.NotRun) != 1 {
			t.Errorf("with %s watch, not run is %v", name, observed.NotRun)
		}
	}
}
