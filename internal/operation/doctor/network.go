package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster/bgp"
	"stayline/internal/cluster/lease"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/setup"
)

// ports reports whether they are all free, which means that the node is not running.
func (e *exam) ports() bool {
	const check = "ports"
	if e.running != nil {
		e.note(OK, check, "the running node has them")
		return false
	}
	errs := []error{tryPort("tcp", e.node.Endpoint.For(ident.Marks))}
	for service := range ident.PortCount {
		network := "tcp"
		if service == ident.Grantor || service == ident.MediaLink {
			network = "udp"
		}
		errs = append(errs, tryPort(network, e.node.Endpoint.For(service)))
	}
	if e.node.Server {
		// The service addresses are not here yet, but a program that listens on all addresses shows on this one.
		sip := netip.AddrPortFrom(e.node.Endpoint.Addr(), e.node.SIP.Port)
		errs = append(errs, tryPort("udp", sip), tryPort("tcp", sip))
		if ports := e.node.SIP; ports.TLSCert != "" {
			errs = append(errs, tryPort("tcp", netip.AddrPortFrom(sip.Addr(), ports.TLSPort)), tryPort("tcp", netip.AddrPortFrom(sip.Addr(), ports.WSSPort)))
		}
	}
	switch err := errors.Join(errs...); {
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		e.note(Failure, check, "this machine does not have the address %s; mend endpoint", e.node.Endpoint.Addr())
	case err != nil:
		first := slices.IndexFunc(errs, func(err error) bool { return err != nil })
		e.note(Failure, check, "%v; stop what uses it, unless that is this node waiting for the other members", errs[first])
	default:
		e.note(OK, check, "%s and the next %d are free", e.node.Endpoint, ident.PortCount-1)
		return true
	}
	return false
}

func tryPort(network string, address netip.AddrPort) (err error) {
	var socket io.Closer
	if network == "udp" {
		socket, err = net.ListenPacket(network, address.String())
	} else {
		socket, err = net.Listen(network, address.String())
	}
	if err != nil {
		return err
	}
	return socket.Close()
}

func (e *exam) addresses() {
	const check = "addresses"
	a := e.node.Addresses
	networks, err := setup.Networks()
	if err != nil {
		e.note(Failure, check, "%v", err)
		return
	}
	for _, ip := range a.Own {
		hasIPv6 := func(n setup.Network) bool {
			return n.Prefix.Addr().Is6() && (a.Interface == "" || n.Interface == a.Interface)
		}
		if ip.Is6() && !slices.ContainsFunc(networks, hasIPv6) {
			e.note(Failure, check, "%s needs IPv6, which is off here; set net.ipv6.conf.%s.disable_ipv6 to 0", ip, cmp.Or(a.Interface, "all"))
			return
		}
		if a.Mode == config.ModeARP && !setup.OnLink(networks, a.Interface, ip) {
			e.note(Failure, check, "%s is not on the subnet of an interface called %s; mend addresses.interface or addresses.own", ip, a.Interface)
			return
		}
	}
	for _, peer := range a.BGP.Peers {
		if !slices.ContainsFunc(networks, func(n setup.Network) bool { return n.Prefix.Contains(peer) }) {
			e.note(Failure, check, "the router %s is on none of this machine's subnets; mend addresses.bgp.peers", peer)
			return
		}
	}
	if _, err := bgp.ReadPassword(a.BGP); err != nil {
		e.note(Failure, check, "%v; mend addresses.bgp.password_file", err)
		return
	}
	var first, last uint16
	ephemeral, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	switch _, err := fmt.Sscan(string(ephemeral), &first, &last); {
	case err == nil && first <= e.node.Media.LastPort && last >= e.node.Media.FirstPort:
		e.note(Warning, check, "the audio ports overlap the kernel's own, %d to %d; move media.last_port or net.ipv4.ip_local_port_range", first, last)
	case a.Mode == config.ModeFixed:
		e.note(Warning, check, "%v do not move, so a phone behind NAT loses its call with this server unless it has a second flow", a.Own)
	default:
		e.note(OK, check, "%v move by %s", a.Own, a.Mode)
	}
}

const (
	trips        = 10
	tripPatience = time.Second
)

// roundTrips times TCP handshakes, which the other kernel answers even before its node has started.
func (e *exam) roundTrips(ctx context.Context, nodes []api.Node) {
	members := map[ident.NodeName]string{}
	var names []ident.NodeName
	for _, node := range nodes {
		if node.Member {
			members[node.Name], names = node.Admin, append(names, node.Name)
		}
	}
	if len(names) == 0 {
		for _, founder := range e.node.Members {
			members[founder.Name], names = founder.Endpoint.For(ident.Admin).String(), append(names, founder.Name)
		}
	}
	for _, name := range names {
		if name != e.node.Name {
			e.roundTrip(ctx, "round trip to "+string(name), members[name])
		}
	}
}

func (e *exam) roundTrip(ctx context.Context, check, address string) {
	var times []time.Duration
	var err error
	for range trips {
		var connection net.Conn
		began := time.Now()
		connection, err = (&net.Dialer{Timeout: tripPatience}).DialContext(ctx, "tcp", address)
		times = append(times, time.Since(began))
		if err == nil {
			_ = connection.Close()
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			e.note(Failure, check, "%v; check that the machine is up, and that the firewall lets the nodes' ports through", err)
			return
		}
	}
	e.judgeRoundTrips(check, address, times, err)
}

// judgeRoundTrips is given the error of the last.
func (e *exam) judgeRoundTrips(check, address string, times []time.Duration, err error) {
	slices.Sort(times)
	// A renewal counts from when it was sent, so a lease lengthens itself to about 2.5 round trips, as far as it may.
	median, longest := round(times[len(times)/2]), lease.Longest(e.node.Lease)
	switch {
	case median > longest/2:
		e.note(Failure, check, "%v leaves too little of a lease of at most %v; set lease to at least %v", median, longest, 2*median.Round(time.Millisecond))
	case median > longest/5:
		e.note(Warning, check, "%v leaves little slack in a lease of at most %v; set lease to at least %v", median, longest, 2*median.Round(time.Millisecond))
	case err != nil:
		e.note(Warning, check, "%v, but nothing listens at %s; start that node", median, address)
	default:
		e.note(OK, check, "%v (worst %v), against a lease of %v", median, round(times[len(times)-1]), max(e.node.Lease, median*5/2))
	}
}
