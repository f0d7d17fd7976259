package endpoint

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/carrier"
	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/phone"
	"stayline/internal/lab/endpoint/traffic"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// A share's network is cut into sixteenths:
//
//	| tunnel, trunk hosts | carriers' audio | hidden by NAT | phones and offices ... |
//
// A network may also be a single address, which several shares may have. Then each endpoint and stream has a port
// of its own.
const (
	parts                                         = 16
	hostsPart, audioPart, hiddenPart, officesPart = 0, 1, 2, 3
	tunnelOffset, firstHostOffset                 = 1, 2
	longestPrefix                                 = 24

	// The carriers' ports are not 5060, which some program on the machine may hold on all addresses.
	trunkPort, tunnelPort = 5080, 5081
	// On a single address, a trunk or share adds its index to one of these.
	firstTrunkPort, firstTunnelPort = 5100, 6000

	// A near_wrap stream wraps its sequence in this window around the first fault, where that does most harm.
	wrapBefore, wrapAfter = 500 * time.Millisecond, time.Second
)

func partSize(net netip.Prefix) int { return 1 << (32 - net.Bits()) / parts }

func address(net netip.Prefix, part, offset int) netip.Addr {
	ip := net.Masked().Addr().As4()
	binary.BigEndian.PutUint32(ip[:], binary.BigEndian.Uint32(ip[:])+uint32(part*partSize(net)+offset))
	return netip.AddrFrom4(ip)
}

// TrunkHosts returns each carrier's SIP address, given the shares' networks.
func TrunkHosts(population *scenario.Population, nets []netip.Prefix) []netip.AddrPort {
	hosts := make([]netip.AddrPort, len(population.Trunks))
	for i := range hosts {
		if net := nets[i%len(nets)]; net.IsSingleIP() {
			hosts[i] = netip.AddrPortFrom(net.Addr(), uint16(firstTrunkPort+i))
		} else {
			hosts[i] = netip.AddrPortFrom(address(net, hostsPart, firstHostOffset+i/len(nets)), trunkPort)
		}
	}
	return hosts
}

func tunnel(net netip.Prefix, share int) netip.AddrPort {
	if net.IsSingleIP() {
		return netip.AddrPortFrom(net.Addr(), uint16(firstTunnelPort+share))
	}
	return netip.AddrPortFrom(address(net, hostsPart, tunnelOffset), tunnelPort)
}

func (c *Config) check() error {
	switch {
	case c.Shares < 1 || c.Shares > ua.MaxShares || c.Share < 0 || c.Share >= c.Shares:
		return fmt.Errorf("there is no share %d of %d; a run has 1 to %d, counted from 0", c.Share, c.Shares, ua.MaxShares)
	case len(c.Nets) != c.Shares:
		return fmt.Errorf("%d shares need as many networks, and there are %d", c.Shares, len(c.Nets))
	case len(c.Servers) != c.Scenario.Servers:
		return fmt.Errorf("the scenario has %d servers, and there are addresses for %d", c.Scenario.Servers, len(c.Servers))
	}
	for _, addresses := range c.Servers {
		if !slices.ContainsFunc(addresses, netip.Addr.Is4) {
			return errors.New("each server needs an IPv4 service address")
		}
	}
	for _, net := range c.Nets {
		if !net.Addr().Is4() || net.Bits() > longestPrefix && !net.IsSingleIP() {
			return fmt.Errorf("the network %s must be IPv4, and either one address or /%d or larger", net, longestPrefix)
		}
		if !net.IsSingleIP() && firstHostOffset+len(c.Population.Trunks)/c.Shares >= partSize(net) {
			return fmt.Errorf("the network %s is too small for its part of %d trunks", net, len(c.Population.Trunks))
		}
	}
	return nil
}

// layout decides which endpoints a share has, and where they are.
type layout struct {
	*Config
	net        netip.Prefix
	shareOf    []int // By tenant.
	tenants    []int
	callWeight float64
	// only is the host of a network that is a single address.
	only      *audio.Host
	hostsUsed int
}

// newLayout gives each tenant, busiest first, to the share with the least load so far.
func newLayout(config *Config) *layout {
	l := &layout{Config: config, net: config.Nets[config.Share]}
	if l.net.IsSingleIP() {
		l.only = audio.NewHost(l.net.Addr())
	}
	loads := make([]float64, config.Shares)
	for i, tenant := range config.Population.Tenants {
		share := slices.Index(loads, slices.Min(loads))
		loads[share] += tenant.CallWeight + float64(len(tenant.Phones))/float64(len(config.Population.Phones))
		l.shareOf = append(l.shareOf, share)
		if share == config.Share {
			l.tenants = append(l.tenants, i)
			l.callWeight += tenant.CallWeight
		}
	}
	return l
}

func (l *layout) provisioned() map[netip.Addr]bool {
	provisioned := map[netip.Addr]bool{}
	for _, address := range slices.Concat(l.Servers...) {
		provisioned[address] = true
	}
	return provisioned
}

func (l *layout) service(server int, who scenario.Phone) netip.AddrPort {
	port := cmp.Or(l.Port, 5060)
	switch who.Transport {
	case scenario.TLS:
		port = cmp.Or(l.TLSPort, 5061)
	case scenario.WSS:
		port = 7443
	case scenario.UDP, scenario.TCP:
	}
	who.Server = server
	return netip.AddrPortFrom(who.Address(l.Servers), port)
}

func (l *layout) habits(world *ua.World, quirks scenario.Quirks, rtt time.Duration, behindNAT bool) audio.Habits {
	s := l.Scenario
	habits := audio.Habits{
		RTT: rtt, StrictSource: quirks.StrictSource, FollowsAnySource: quirks.FollowsAnySource,
		SilenceSuppression: quirks.SilenceSuppression, RTCP: quirks.RTCP,
	}
	if behindNAT {
		habits.NATTimeout = s.NATTimeout.Duration()
	}
	if quirks.NearWrap {
		at := s.Run / 2
		if len(s.Faults) > 0 {
			at = slices.MinFunc(s.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) }).At
		}
		habits.WrapAt = trace.At(l.Start.Add((s.Warmup + at).Duration() + world.Between(-wrapBefore, wrapAfter)))
	}
	return habits
}

// audio sizes the share's engine.
func (l *layout) audio() audio.Config {
	const probes = 500
	s := l.Scenario
	calls := float64(s.ConcurrentCalls) * l.callWeight
	config := audio.Config{Streams: int(2 * calls), Interface: l.Interface, Loss: s.Network.EndpointLoss, Browsers: s.Transports.WSS > 0}
	config.IPv6 = slices.ContainsFunc(slices.Concat(l.Servers...), netip.Addr.Is6)
	if l.only == nil {
		config.Network = l.net
	} else {
		calls = calls*3/2 + probes // The half is for ringing and transfers.
		for _, burst := range s.Bursts {
			if burst.Kind == scenario.CallsToBusiestNumber {
				calls += burst.Share * float64(s.ConcurrentCalls)
			}
		}
		config.Ports = int(2 * calls)
	}
	return config
}

func (l *layout) phones(world *ua.World, network *link.Network) (map[int]*phone.Phone, error) {
	phones := map[int]*phone.Phone{}
	for _, t := range l.tenants {
		tenant := &l.Population.Tenants[t]
		var offices offices
		for _, i := range tenant.Phones {
			who := l.Population.Phones[i]
			habits := l.habits(world, who.Quirks, who.RTT, who.NAT)
			site := phone.Site{Network: network, Servers: []netip.AddrPort{l.service(who.Server, who)}, TLS: l.tlsFor}
			if who.SecondServer >= 0 {
				site.Servers = append(site.Servers, l.service(who.SecondServer, who))
			}
			if err := l.seat(&site, who, &offices, link.Conditions{RTT: who.RTT, NATTimeout: habits.NATTimeout}); err != nil {
				return nil, fmt.Errorf("share %d, phone %d: %w; use more shares", l.Share, len(phones)+1, err)
			}
			phones[i] = phone.New(world, l.Scenario, who, tenant.Domain, habits, site)
		}
	}
	return phones, nil
}

// offices are those of one tenant, of which the last is being filled.
type offices struct {
	last   *audio.Host
	seated int
}

// seat gives a public phone an address of its own, and any other a place in a small office. On a single address
// there is none to hide behind a NAT, which then only filters.
func (l *layout) seat(site *phone.Site, who scenario.Phone, offices *offices, conditions link.Conditions) error {
	var ports int
	if who.Transport == scenario.UDP {
		if ports = 1; who.NAT && who.Quirks.NATRebinds {
			ports = 2
		}
	}
	if l.only != nil {
		site.Host = l.only
		for range ports {
			port, err := site.Network.Bind(netip.AddrPortFrom(l.only.Address, 0), conditions)
			if err != nil {
				return err
			}
			site.Ports = append(site.Ports, port)
		}
		return nil
	}
	seat := 0
	switch {
	case site.Servers[0].Addr().Is6(): // Its NAT only filters, as a firewall does.
		b := l.newHost().Address.As4()
		site.Host = audio.NewHost(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, b[0], b[1], b[2], b[3], 14: 1, 15: b[3]}))
	case who.NAT:
		if seat = offices.seated % link.PortsPerAddress; seat == 0 {
			offices.last = l.newHost()
		}
		offices.seated++
		site.Host = offices.last
		site.Hidden = netip.AddrPortFrom(address(l.net, hiddenPart, offices.seated%partSize(l.net)), site.Network.SharedPort(seat+1))
	default:
		site.Host = l.newHost()
	}
	if l.hostsUsed >= (parts-officesPart)*partSize(l.net) {
		return fmt.Errorf("%s has no address left", l.net)
	}
	for i := range ports {
		site.Ports = append(site.Ports, site.Network.Shared(site.Host.Address, seat+i*link.PortsPerAddress, conditions))
	}
	return nil
}

func (l *layout) newHost() *audio.Host {
	l.hostsUsed++
	return audio.NewHost(address(l.net, officesPart, l.hostsUsed-1))
}

func (l *layout) tlsFor(server netip.Addr) *tls.Config {
	return &tls.Config{
		RootCAs: l.Roots, ServerName: cmp.Or(l.ServerName, server.String()),
		CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}, // As desk phones offer.
	}
}

func (l *layout) carriers(world *ua.World, network *link.Network) ([]*carrier.Carrier, error) {
	config := carrier.Config{
		World: world, Network: network, Scenario: l.Scenario, Trunks: l.Population.Trunks, Hosts: TrunkHosts(l.Population, l.Nets),
		Habits: func(trunk scenario.Trunk) audio.Habits { return l.habits(world, trunk.Quirks, trunk.RTT, false) },
	}
	if len(config.Trunks) == 0 {
		return nil, nil
	}
	for _, trunk := range config.Trunks {
		config.Pinned = append(config.Pinned, l.service(trunk.Server, scenario.Phone{Slot: trunk.Slot}))
	}
	for share, net := range l.Nets {
		config.Tunnels = append(config.Tunnels, tunnel(net, share))
	}
	forwards := map[string]int{}
	for i, tenant := range l.Population.Tenants {
		forwards[tenant.ForwardTo] = l.shareOf[i]
	}
	config.ShareOf = func(number string) (int, bool) {
		if share, ok := forwards[number]; ok {
			return share, true
		}
		return traffic.ShareOfNumber(number)
	}
	gateways, next := make([]*audio.Host, max(1, partSize(l.net))), 0
	for i := range gateways {
		gateways[i] = cmp.Or(l.only, audio.NewHost(address(l.net, audioPart, i)))
	}
	config.AudioHost = func() *audio.Host {
		next++
		return gateways[next%len(gateways)]
	}
	return carrier.Start(config)
}
