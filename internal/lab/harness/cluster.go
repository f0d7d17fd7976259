package harness

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"stayline/internal/admin/api"
	"stayline/internal/config"
	"stayline/internal/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/site"
	"stayline/internal/localcluster"
	"stayline/internal/yamlfile"
)

const (
	// addressesPerServer is the number of survivors over which a dead server's phones can spread.
	addressesPerServer = 4
	startTimeout       = 2 * time.Minute
)

// sites deals the members out evenly, and so the servers: both come in an unbroken row.
func (h *harness) sites() []int {
	s := h.Scenario
	count := s.Servers
	if s.StorePlacement == scenario.Separate {
		count += s.StoreMembers
	}
	sites := make([]int, count)
	for i := range sites {
		sites[i] = i % s.Network.Sites
	}
	return sites
}

func (h *harness) buildNetwork(ctx context.Context) (err error) {
	s := h.Scenario
	config := network.Config{Sites: h.sites(), AddressMove: s.Network.AddressMove.Duration()}
	if s.Network.Sites > 1 {
		config.SiteRTT = s.Network.ClusterRTT.Duration()
	}
	if h.network, err = network.New(ctx, config); err != nil {
		return err
	}
	if s.NATShare > 0 && s.Transports.UDP < 1 {
		if err := h.network.DropOutOfWindow(); err != nil {
			h.notRun("the NAT's check of TCP windows needs connection tracking: %v", err)
		}
	}
	return nil
}

// plan returns the nodes' configurations, and lays out the endpoints.
func (h *harness) plan() ([]config.Node, error) {
	s := h.Scenario
	nodes, err := localcluster.Plan(localcluster.Options{
		Servers: s.Servers, Members: s.StoreMembers, Separate: s.StorePlacement == scenario.Separate,
		Net: h.Loopback, AddressesPerServer: addressesPerServer, Lease: s.Lease.Duration(),
	})
	if err != nil {
		return nil, err
	}
	h.layout = &site.Layout{}
	if h.AudioSample < 1 {
		h.layout.AudioOn, h.layout.AudioSample = 1, h.AudioSample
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
	sip := config.SIP{TLSCert: filepath.Join(h.Dir, "sip.crt"), TLSKey: filepath.Join(h.Dir, "sip.key")}
	h.layout.TLSCA, h.layout.TLSName = sip.TLSCert, tlsName
	for i := range nodes {
		if node := &nodes[i]; node.Server {
			node.SIP, node.MaxCalls = sip, s.MaxCalls
			if s.Addresses == scenario.Fixed {
				node.Addresses.Mode = config.ModeFixed
			}
			h.layout.Servers = append(h.layout.Servers, site.Server{Name: node.Name, Addresses: node.Addresses.Own})
		}
	}
	return nodes, writeCertificate(sip.TLSCert, sip.TLSKey)
}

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

func (h *harness) startCluster(ctx context.Context) error {
	planned, err := h.plan()
	if err != nil {
		return err
	}
	if h.cluster, err = localcluster.Create(filepath.Join(h.Dir, "cluster"), planned); err != nil {
		return err
	}
	h.client = h.cluster.Client()
	for i, config := range h.cluster.Nodes {
		h.nodes = append(h.nodes, &node{Node: config, host: network.Host(i), site: h.sites()[i], poweredOff: true})
	}
	h.mountSlowDisks()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, n := range h.nodes {
		h.mu.Lock()
		err := h.start(n)
		h.mu.Unlock()
		if err != nil {
			return fmt.Errorf("start %s: %w", n.Name, err)
		}
		go func(exited <-chan struct{}) { // A node that cannot start ends the wait.
			select {
			case <-exited:
				cancel()
			case <-ctx.Done():
			}
		}(n.process.exited)
	}
	if err := h.cluster.WaitReady(ctx); err != nil {
		h.record(func(o *judge.Observed) { err = fmt.Errorf("the cluster did not start: %w %v", err, o.Problems) })
		return err
	}
	if err := h.provision(ctx); err != nil {
		return err
	}
	return h.noteGates(ctx)
}

func (h *harness) provision(ctx context.Context) error {
	path, err := h.writeYAML("directory.yaml", h.layout.Directory(h.Scenario))
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, h.Binary, "apply", path, "--dir", h.cluster.Dir).CombinedOutput(); err != nil {
		return fmt.Errorf("provision the cluster: %w: %s", err, output)
	}
	return nil
}

func (h *harness) noteGates(ctx context.Context) error {
	status, err := h.client.Status(ctx)
	if slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Server && !n.KernelGate }) {
		h.record(func(o *judge.Observed) { o.Notes = append(o.Notes, "servers ran without the kernel's gate") })
	}
	return err
}

func (h *harness) writeYAML(name string, value any) (path string, err error) {
	text, err := yamlfile.Marshal(value)
	if err != nil {
		return "", err
	}
	path = filepath.Join(h.Dir, name)
	return path, os.WriteFile(path, text, 0o600)
}
