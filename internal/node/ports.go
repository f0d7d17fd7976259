package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/rawconn"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
)

const portBlocked trouble.Kind = "port_blocked"

const (
	knockEvery, knockPatience = 2 * time.Second, 500 * time.Millisecond
	// A port is blocked once blockedAfter knocks in a row have had no answer while another port of its node had.
	blockedAfter = 3
)

// portWatch names a blocked TCP port of the store or the API. The cluster goes round such a port, and so would hide
// it until the next fault. Each node watches the next by name, so the cost does not grow with the cluster.
type portWatch struct {
	self ident.NodeName
	// answers reports whether the other kernel did, be it with a refusal.
	answers func(context.Context, netip.AddrPort) bool
	missed  map[netip.AddrPort]int
}

func (n *node) watchPorts(ctx context.Context) error {
	dialer := net.Dialer{Timeout: knockPatience, Control: rawconn.BetweenNodes, LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(n.cfg.Endpoint.Addr(), 0))}
	watch := portWatch{self: n.cfg.Name, answers: func(ctx context.Context, port netip.AddrPort) bool {
		conn, err := dialer.DialContext(ctx, "tcp", port.String())
		if err == nil {
			_ = conn.Close()
		}
		return err == nil || errors.Is(err, syscall.ECONNREFUSED)
	}}
	for clock.Pause(ctx, knockEvery) {
		if blocked := watch.knock(ctx, n.view.Load()); len(blocked) > 0 {
			trouble.Node.Raise(portBlocked, fmt.Sprintf("TCP %v gives no answer, though other ports there do; check the firewall", blocked))
		}
	}
	return nil
}

// knock tries each port once, and returns those that are blocked.
func (w *portWatch) knock(ctx context.Context, view *cluster.View) (blocked []netip.AddrPort) {
	missed := map[netip.AddrPort]int{}
	for _, ports := range w.targets(view) {
		answered := make([]bool, len(ports))
		var knocking sync.WaitGroup
		for i, port := range ports {
			knocking.Go(func() { answered[i] = w.answers(ctx, port) })
		}
		knocking.Wait()
		for i, port := range ports {
			if !answered[i] && slices.Contains(answered, true) {
				missed[port] = w.missed[port] + 1
			}
		}
	}
	w.missed = missed
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(missed), netip.AddrPort.Compare), func(port netip.AddrPort) bool { return missed[port] < blockedAfter })
}

// targets lists the ports of the next member, if this node is one, and those of the next server.
func (w *portWatch) targets(view *cluster.View) (targets [][]netip.AddrPort) {
	next := func(nodes []cluster.Member, services ...ident.Service) {
		slices.SortFunc(nodes, func(a, b cluster.Member) int { return cmp.Compare(a.Name, b.Name) })
		if i := slices.IndexFunc(nodes, func(m cluster.Member) bool { return m.Name == w.self }); i >= 0 && len(nodes) > 1 {
			var ports []netip.AddrPort
			for _, service := range services {
				ports = append(ports, nodes[(i+1)%len(nodes)].Endpoint.For(service))
			}
			targets = append(targets, ports)
		}
	}
	var servers []cluster.Member
	for _, server := range view.Servers {
		if !server.Fenced {
			servers = append(servers, cluster.Member{Name: server.Name, Endpoint: server.Endpoint})
		}
	}
	next(slices.Clone(view.Members.List), ident.StoreClient, ident.StorePeer, ident.MemberProbe, ident.Admin)
	next(servers, ident.PeerLink, ident.MediaLink, ident.Admin)
	return targets
}
