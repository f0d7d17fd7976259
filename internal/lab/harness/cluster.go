package harness

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"stayline/internal/base/yamlfile"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
)

const startTimeout = 2 * time.Minute

func (h *harness) buildNetwork(ctx context.Context) (err error) {
	s := h.Scenario
	config := network.Config{Sites: h.sites(), AddressMove: s.Network.AddressMove.Duration(), Firewall: s.Network.Firewall}
	config.SiteLoss, config.SiteJitter, config.TiebreakerRTT = s.Network.ClusterLoss, s.Network.ClusterJitter.Duration(), s.Network.TiebreakerRTT.Duration()
	config.Routed, config.IPv6 = s.Network.Routed, s.IPv6Share > 0
	config.Lines = func(ctx context.Context) *exec.Cmd { return exec.CommandContext(ctx, h.Self, "lab", "lines") }
	if s.Network.Sites > 1 {
		config.SiteRTT = s.Network.ClusterRTT.Duration()
	}
	if h.network, err = network.New(ctx, config); err != nil {
		return err
	}
	if s.Addresses == scenario.BGP && config.AddressMove > 0 {
		h.notRun("address_move_ms: with BGP, the router takes its own time")
	}
	if s.NATShare > 0 && s.Transports.UDP < 1 {
		if err := h.network.DropOutOfWindow(); err != nil {
			h.notRun("the NAT's check of TCP windows needs connection tracking: %v", err)
		}
	}
	return nil
}

func (h *harness) startCluster(ctx context.Context) error {
	planned, err := h.plan(ctx)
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
	h.mountLoopDisks()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starting, started := context.WithTimeout(ctx, startTimeout)
	defer started()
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
	if err := h.cluster.WaitReady(starting); err != nil {
		h.record(func(o *judge.Observed) { err = fmt.Errorf("the cluster did not start: %w %v", err, o.Problems) })
		return err
	}
	if err := h.provision(ctx); err != nil {
		return err
	}
	if !h.AtOnce {
		h.awaitSteady(ctx)
	}
	return h.noteGates(ctx)
}

func (h *harness) provision(ctx context.Context) error {
	path, err := h.writeYAML("directory.yaml", h.layout.Directory(h.Scenario))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	began := time.Now()
	if output, err := exec.CommandContext(ctx, h.Binary, "apply", path, "--dir", h.cluster.Dir).CombinedOutput(); err != nil {
		return fmt.Errorf("provision the cluster: %w: %s", err, output)
	}
	h.record(func(o *judge.Observed) { o.Beginning.Provisioning = time.Since(began) })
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
