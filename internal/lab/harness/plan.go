package harness

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/limit"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/site"
	"stayline/internal/operation/localcluster"
)

// addressesPerServer is the number of survivors over which a dead server's phones can spread.
const addressesPerServer = 4

// sites deals the members out evenly, and so the servers: both come in an unbroken row. A tie-breaker comes first.
func (h *harness) sites() []int {
	s := h.Scenario
	count, sites := s.Servers, slices.Repeat([]int{network.TiebreakerSite}, h.tiebreakers())
	if s.StorePlacement == scenario.Separate {
		count += s.StoreMembers - len(sites)
	}
	for i := range count {
		sites = append(sites, i%s.Network.Sites)
	}
	return sites
}

func (h *harness) tiebreakers() int {
	if h.Scenario.Network.TiebreakerRTT > 0 {
		return 1
	}
	return 0
}

// knowsPlaces is false for a release that would refuse the settings.
func (h *harness) knowsPlaces(ctx context.Context) bool {
	help, _ := exec.CommandContext(ctx, h.Binary, "join", "--help").Output() // A program that does not run fails at its start.
	return bytes.Contains(help, []byte("--site"))
}

// namePlaces tells each node its site and rack. The servers of a site are dealt out evenly, and so are its other nodes.
func (h *harness) namePlaces(nodes []config.Node) {
	layout, dealt := h.Scenario.Network, map[int]int{}
	for i, site := range h.sites() {
		if site == network.TiebreakerSite {
			nodes[i].Site = "tiebreaker"
			continue
		}
		if layout.Sites+h.tiebreakers() > 1 {
			nodes[i].Site = fmt.Sprint("site", site+1)
		}
		if layout.Racks > 1 {
			nodes[i].Rack = fmt.Sprint("r", dealt[site]%layout.Racks+1)
		}
		dealt[site]++
	}
}

// plan returns the nodes' configurations, and lays out the endpoints.
func (h *harness) plan(ctx context.Context) ([]config.Node, error) {
	s := h.Scenario
	nodes, err := localcluster.Plan(localcluster.Options{
		Servers: s.Servers, Members: s.StoreMembers, Separate: s.StorePlacement == scenario.Separate, Alone: h.tiebreakers(),
		Net: h.Loopback, AddressesPerServer: addressesPerServer, Lease: s.Lease.Duration(),
	})
	if err != nil {
		return nil, err
	}
	if h.knowsPlaces(ctx) {
		h.namePlaces(nodes)
	}
	h.layout = &site.Layout{}
	if sample := min(h.AudioSample, cmp.Or(s.AudioSample, 1)); sample < 1 {
		h.layout.AudioOn, h.layout.AudioSample = 1, sample
		h.record(func(o *judge.Observed) { o.NotRun = append(o.NotRun, h.layout.NotRun()...) })
	}
	if h.network == nil {
		base := h.Loopback.Addr().As4()
		h.layout.Shares = []netip.Prefix{netip.PrefixFrom(netip.AddrFrom4([4]byte{base[0], base[1] + 1}), 16)}
	} else {
		PlaceOnHosts(nodes)
		h.layout.Interface = network.Bridge
		for share := range shareCount(s) {
			h.layout.Shares = append(h.layout.Shares, network.EndpointNet(share))
		}
	}
	h.noteLimitsOfIPv6()
	sip := config.SIP{TLSCert: filepath.Join(h.Dir, "sip.crt"), TLSKey: filepath.Join(h.Dir, "sip.key")}
	h.layout.TLSCA, h.layout.TLSName = sip.TLSCert, tlsName
	for i := range nodes {
		if node := &nodes[i]; node.Server {
			node.SIP, node.MaxCalls = sip, limit.Positive(s.MaxCalls)
			switch s.Addresses {
			case scenario.Floating:
				if h.network != nil {
					node.Addresses.MoveTime = s.Network.AddressMove.Duration()
				}
			case scenario.Fixed:
				node.Addresses.Mode = config.ModeFixed
			case scenario.BGP:
				h.route(node, network.Host(i))
			}
			h.addIPv6(node)
			h.layout.Servers = append(h.layout.Servers, site.Server{Name: node.Name, Addresses: node.Addresses.Own})
		}
	}
	return nodes, localcluster.WriteCertificate(sip.TLSCert, sip.TLSKey, tlsName)
}

const tlsName = "sip.lab.test"

// PlaceOnHosts moves nodes that were planned for loopback to the hosts of the lab's network.
func PlaceOnHosts(nodes []config.Node) {
	var members []config.Member
	for i := range nodes {
		node, host := &nodes[i], network.Host(i)
		node.Endpoint = ident.Endpoint{AddrPort: netip.AddrPortFrom(host.IP(), node.Endpoint.Port())}
		if node.Member {
			members = append(members, config.Member{Name: node.Name, Endpoint: node.Endpoint})
		}
		if node.Server {
			node.Addresses.Mode, node.Addresses.Interface = config.ModeARP, network.Interface
		}
		for n := range node.Addresses.Own {
			node.Addresses.Own[n] = host.ServiceAddress(n)
		}
	}
	for i := range nodes {
		nodes[i].Members = members
	}
}
