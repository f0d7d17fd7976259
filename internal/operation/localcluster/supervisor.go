package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
)

const (
	stateFile    = "cluster.json"
	startTimeout = 2 * time.Minute
	stopTimeout  = 10 * time.Second
)

// State is the content of DIR/cluster.json, which exists while the cluster takes calls.
type State struct {
	Nodes []NodeState `json:"nodes"`
}

// NodeState is one node's process.
type NodeState struct {
	Name   ident.NodeName   `json:"name"`
	PID    int              `json:"pid"`
	Server bool             `json:"server"`
	Member bool             `json:"member"`
	SIP    []netip.AddrPort `json:"sip"`
}

type process struct {
	cmd    *exec.Cmd
	exited chan struct{}
}

type supervisor struct {
	*Cluster
	binary   string
	progress io.Writer

	mu        sync.Mutex
	processes map[ident.NodeName]process
	stopped   bool
}

// Up runs the nodes until ctx ends, and calls ready once they take calls. It restarts a node only on Restart.
func (c *Cluster) Up(ctx context.Context, binary string, progress io.Writer, ready func()) error {
	folder, err := os.Open(c.Dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return fmt.Errorf("the cluster in %s is up already", c.Dir)
	}
	state := filepath.Join(c.Dir, stateFile)
	_ = os.Remove(state) // Left by a run that was killed.
	defer os.Remove(state)

	s := &supervisor{Cluster: c, binary: binary, progress: progress, processes: map[ident.NodeName]process{}}
	defer s.stop()
	stopControl, err := s.serveControl(ctx, folder)
	if err != nil {
		return err
	}
	defer stopControl()
	if err := s.start(ctx, c.Nodes, c.WaitReady); err != nil && ctx.Err() == nil {
		return err
	}
	if ctx.Err() == nil {
		ready()
	}
	<-ctx.Done()
	return nil
}

// start fails as soon as one of the nodes exits.
func (s *supervisor) start(ctx context.Context, nodes []config.Node, wait func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	exits := make(chan error, len(nodes))
	for _, node := range nodes {
		if err := s.spawn(node.Name, func(err error) { exits <- err; cancel() }); err != nil {
			return err
		}
	}
	err := wait(ctx)
	select {
	case err = <-exits:
	default:
	}
	if err != nil {
		return err
	}
	return s.writeState()
}

func (s *supervisor) spawn(name ident.NodeName, exited func(error)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return errors.New("the cluster is stopping")
	}
	if old, started := s.processes[name]; started {
		select {
		case <-old.exited:
		case <-time.After(time.Second): // One that was killed a moment ago may still be on its way out.
			return fmt.Errorf("%s is still running, as process %d; stop it first", name, old.cmd.Process.Pid)
		}
	}
	cmd, err := s.Command(s.binary, name)
	if err != nil {
		return err
	}
	defer cmd.Stderr.(io.Closer).Close()
	if err := cmd.Start(); err != nil {
		return err
	}
	p := process{cmd, make(chan struct{})}
	s.processes[name] = p
	go func() {
		_ = cmd.Wait()
		exited(fmt.Errorf("%s ended (%v); its log, %s, ends with:\n%s", name, cmd.ProcessState, s.LogFile(name), lastLine(s.LogFile(name))))
		close(p.exited)
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.stopped {
			fmt.Fprintf(s.progress, "%s ended (%v)\n", name, cmd.ProcessState)
		}
	}()
	return nil
}

func lastLine(path string) []byte {
	log, _ := os.ReadFile(path)
	log = bytes.TrimSpace(log)
	return log[bytes.LastIndexByte(log, '\n')+1:]
}

func (s *supervisor) writeState() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	pids := map[ident.NodeName]int{}
	for name, p := range s.processes {
		pids[name] = p.cmd.Process.Pid
	}
	return s.WriteState(pids)
}

// WriteState replaces DIR/cluster.json in one step.
func (c *Cluster) WriteState(pids map[ident.NodeName]int) error {
	var state State
	for _, node := range c.Nodes {
		entry := NodeState{node.Name, pids[node.Name], node.Server, node.Member, []netip.AddrPort{}}
		for _, ip := range node.Addresses.Own {
			entry.SIP = append(entry.SIP, netip.AddrPortFrom(ip, node.SIP.Port))
		}
		state.Nodes = append(state.Nodes, entry)
	}
	text, err := json.MarshalIndent(state, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(c.Dir, stateFile)
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// stop interrupts the nodes, since SIGTERM would make them drain to one another.
func (s *supervisor) stop() {
	s.mu.Lock()
	s.stopped = true
	s.mu.Unlock()
	signal := func(signal os.Signal) {
		for _, p := range s.processes {
			_ = p.cmd.Process.Signal(signal)
		}
	}
	signal(os.Interrupt)
	signal(unix.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { signal(os.Kill) }).Stop()
	for _, p := range s.processes {
		<-p.exited
	}
}
