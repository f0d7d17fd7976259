package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/bench/pair"
	"stayline/bench/sandbox"
	"stayline/internal/lab/harness"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/localcluster"
	"stayline/internal/provision/directory"
)

// rival shares its cores between both servers, since the standby has little to do.
type rival struct{ pair *pair.Pair }

func (r *rival) start(_ context.Context, lan *network.Network, cores sandbox.Cores, population *scenario.Population) (_ [][]netip.Addr, err error) {
	if err = sandbox.MoveTo(cores.System); err == nil {
		r.pair, err = pair.Start(lan, pair.Profiles["default"], population)
	}
	servers := make([][]netip.Addr, len(cores.Servers))
	for i := range servers {
		servers[i] = []netip.Addr{pair.Floating}
	}
	return servers, err
}

func (*rival) audit(context.Context, []outcome) (string, error) { return "it keeps no records", nil }

func (r *rival) stop() {
	if r.pair != nil {
		r.pair.Stop(*keep)
	}
}

const members = 3

// cluster is Stayline with its default settings. The first servers are the store's members, unless those have cores of their own.
type cluster struct {
	memberCores unix.CPUSet
	servers     int
	dir         string
	client      *api.Client
	admins      []string
	running     []*exec.Cmd
}

func (c *cluster) start(ctx context.Context, lan *network.Network, cores sandbox.Cores, population *scenario.Population) (servers [][]netip.Addr, err error) {
	nodes, err := localcluster.Plan(localcluster.Options{Servers: c.servers, Members: members, Separate: c.memberCores.Count() > 0})
	if err != nil {
		return nil, err
	}
	if len(nodes) > c.servers && c.memberCores.Count() == 0 {
		return nil, errors.New("the scenario needs at least three servers, or -member-cores")
	}
	nodes = slices.Concat(nodes[len(nodes)-c.servers:], nodes[:len(nodes)-c.servers]) // Servers first.
	harness.PlaceOnHosts(nodes)
	if c.dir, err = os.MkdirTemp("", "stayline-calls-"); err != nil {
		return nil, err
	}
	local, err := localcluster.Create(c.dir, nodes)
	if err != nil {
		return nil, err
	}
	for i, node := range nodes {
		cmd, err := local.Command(*binary, node.Name)
		own := c.memberCores
		if node.Server {
			own, servers = cores.Servers[i], append(servers, node.Addresses.Own)
		}
		if err := errors.Join(err, lan.Boot(network.Host(i), nil), sandbox.MoveTo(own)); err != nil {
			return nil, err
		}
		if err := lan.Start(network.Host(i), cmd); err != nil {
			return nil, err
		}
		c.running = append(c.running, cmd)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := errors.Join(sandbox.MoveTo(cores.Phones), local.WaitReady(ctx)); err != nil {
		return nil, err
	}
	c.client, c.admins = local.Client(), local.Addresses()
	_, err = c.client.Change(ctx, directory.Change{File: oneMachine.directory(population, servers)})
	return servers, err
}

// profile starts a CPU profile of each node, and returns what waits for them.
func (c *cluster) profile(ctx context.Context, prefix string) (wait func()) {
	var group sync.WaitGroup
	for i, address := range c.admins {
		group.Go(func() {
			err := c.client.At(address).Stream(ctx, api.Request{Method: "GET", Path: "/v1/self/profiles/cpu"}, func(body io.Reader) error {
				data, err := io.ReadAll(body)
				return errors.Join(err, os.WriteFile(fmt.Sprintf("%s-node%d.pprof", prefix, i+1), data, 0o600))
			})
			if err != nil {
				fmt.Fprintln(os.Stderr, "no profile:", err)
			}
		})
	}
	return group.Wait
}

func (c *cluster) audit(ctx context.Context, made []outcome) (string, error) {
	return audit(ctx, c.client, "", made)
}

func (c *cluster) stop() {
	for _, cmd := range c.running {
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
	if c.client != nil {
		c.client.Close()
	}
	if *keep {
		fmt.Fprintln(os.Stderr, "kept", c.dir)
	} else {
		_ = os.RemoveAll(c.dir)
	}
}
