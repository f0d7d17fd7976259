package main

import (
	"context"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/operation/localcluster"
)

type cluster struct {
	*localcluster.Cluster
	dir     string
	running []*exec.Cmd // In the order of Nodes.
}

func (c *cluster) start(ctx context.Context, network netip.Prefix) error {
	nodes, err := localcluster.Plan(localcluster.Options{Servers: *servers, Separate: true, Net: network})
	if err != nil {
		return err
	}
	if c.dir, err = os.MkdirTemp("", "register"); err != nil {
		return err
	}
	if c.Cluster, err = localcluster.Create(c.dir, nodes); err != nil {
		return err
	}
	for _, node := range nodes {
		cmd, err := c.Command(*binary, node.Name)
		if err == nil && node.Server && *cpus != "" {
			cmd.Args = append([]string{"taskset", "-c", *cpus}, cmd.Args...)
			cmd.Path, err = exec.LookPath("taskset")
		}
		if err == nil {
			err = cmd.Start()
		}
		if err != nil {
			return err
		}
		c.running = append(c.running, cmd)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return c.WaitReady(ctx)
}

func (c *cluster) stop() {
	for _, cmd := range c.running {
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
	_ = os.RemoveAll(c.dir)
}

// serverCPU returns the time that the servers have run so far, the kernel's share included.
func (c *cluster) serverCPU() (sum time.Duration) {
	for i, cmd := range c.running {
		// This is how clock_getcpuclockid(3) names another process's clock.
		clock := int32(^cmd.Process.Pid<<3 | 2)
		var spent unix.Timespec
		if c.Nodes[i].Server && unix.ClockGettime(clock, &spent) == nil {
			sum += time.Duration(spent.Nano())
		}
	}
	return sum
}
