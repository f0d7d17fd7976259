package harness

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/slowdisk"
	"stayline/internal/lab/trace"
)

// node is one node of the cluster and the machine under it. harness.mu guards what changes.
type node struct {
	config.Node
	host     network.Host
	site     int
	disk     *slowdisk.Disk // Nil unless the scenario slows a disk.
	loopDisk *os.File       // Nil unless it freezes one.

	process    *process // The latest.
	pauses     int
	draining   bool
	poweredOff bool
	reconnect  func() error // Ends the cut of a machine loss.
	isolated   trace.Time   // Since when it cannot have renewed a lease; zero if it can.
}

type process struct {
	cmd     *exec.Cmd
	started time.Time
	exited  chan struct{}
	peakMB  int
	log     *logPipe    // Nil unless the scenario blocks a log.
	ended   atomic.Bool // The lab has ended it, or it has ended by itself.
}

// notePeak reads /proc, since the peak that wait reports includes the lab's own memory before the exec.
func (p *process) notePeak() {
	proc, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return
	}
	if status, err := proc.NewStatus(); err == nil {
		p.peakMB = int(status.VmHWM >> 20)
	}
}

func (n *node) running() bool { return n.process != nil && !n.process.ended.Load() }

// live reports whether no fault keeps the node from its work.
func (n *node) live() bool { return n.running() && n.isolated == 0 && !n.draining }

// start needs harness.mu. It does nothing if the node is running.
func (h *harness) start(n *node) error {
	if n.running() {
		return nil
	}
	if n.process != nil {
		<-n.process.exited
	}
	if err := h.powerOn(n); err != nil {
		return err
	}
	cmd, err := h.cluster.Command(h.Binary, n.Name)
	if err != nil {
		return err
	}
	defer cmd.Stderr.(io.Closer).Close()
	var log *logPipe
	if h.plans(func(f scenario.Fault) bool { return f.Kind == scenario.BlockedLog }) {
		if log, err = pipeLog(cmd, h.cluster.LogFile(n.Name)); err != nil {
			return err
		}
	}
	cmd.Env = h.cores.nodeEnvironment(h.Scenario)
	err = h.cores.startNode(func() error {
		if h.network == nil {
			return cmd.Start()
		}
		return h.network.Start(n.host, cmd)
	})
	if err != nil {
		return err
	}
	p := &process{cmd: cmd, log: log, started: time.Now(), exited: make(chan struct{})}
	n.process, n.pauses, n.draining = p, 0, false
	go func() {
		if _ = cmd.Wait(); log != nil {
			go log.in.Close() //nolint:errcheck // It waits for a blocked write, and loses nothing.
		}
		expected := p.ended.Swap(true)
		close(p.exited)
		if expected {
			return
		}
		h.record(func(o *judge.Observed) {
			o.Problems = append(o.Problems, fmt.Sprintf("%s ended by itself (%v); see %s", n.Name, cmd.ProcessState, h.cluster.LogFile(n.Name)))
		})
	}()
	return nil
}

func (h *harness) powerOn(n *node) error {
	if h.network == nil || !n.poweredOff {
		return nil
	}
	var fixed []netip.Addr
	if n.Addresses.Mode == config.ModeFixed {
		fixed = n.Addresses.Own
	}
	if err := h.network.Boot(n.host, fixed); err != nil {
		return err
	}
	n.poweredOff = false
	if n.reconnect != nil {
		return n.reconnect()
	}
	return nil
}

// kill ends the process, whose exit is then no problem of the run.
func (n *node) kill() {
	if n.process != nil {
		n.process.ended.Store(true)
		_ = n.process.cmd.Process.Kill() // Fails only if it is gone already.
	}
}

// stopNodes may be called twice.
func (h *harness) stopNodes() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, n := range h.nodes {
		if n.running() {
			n.process.notePeak()
		}
	}
	for _, n := range h.nodes {
		n.kill()
	}
	for _, n := range h.nodes {
		if n.process != nil {
			<-n.process.exited
			used := usage(string(n.Name), n.process.cmd.ProcessState)
			used.PeakMB = n.process.peakMB
			h.observed.Usage = append(h.observed.Usage, used)
		}
		if n.disk != nil {
			_ = n.disk.Unmount() // It also goes with the lab's mount namespace.
		}
		h.endIsolation(n, now())
	}
	h.nodes = nil
}

// restoreMajority starts dead members if the scenario left too few for the records to be read.
func (h *harness) restoreMajority(ctx context.Context) {
	var started []*node
	err := h.change(func() error {
		if slices.ContainsFunc(h.nodes, h.hasMajority) {
			return nil
		}
		h.observed.Notes = append(h.observed.Notes, "the faults left no majority, so the dead nodes were started to read the records")
		started = slices.DeleteFunc(slices.Clone(h.nodes), (*node).running)
		return h.startAll(started)
	})
	if err != nil || len(started) == 0 {
		return
	}
	h.avoid(ctx, nil)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ctx.Err() == nil && h.ask().Ready(ctx) != nil {
		time.Sleep(time.Second)
	}
}

func names(nodes []*node) []ident.NodeName {
	list := make([]ident.NodeName, len(nodes))
	for i, n := range nodes {
		list[i] = n.Name
	}
	return list
}
