package harness

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// freeze returns once every thread of the nodes has stopped.
func freeze(nodes []*node, withChildren bool) injection {
	var children []*os.Process
	for _, n := range nodes {
		if withChildren {
			children = append(children, n.process.children()...)
		}
	}
	signalAll(children, unix.SIGSTOP)
	for _, n := range nodes {
		n.pauses++
		_ = n.process.cmd.Process.Signal(unix.SIGSTOP)
	}
	for _, n := range nodes {
		_ = unix.Waitid(unix.P_PID, n.process.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	return injection{undo: func() error {
		for _, n := range nodes {
			if n.pauses = max(0, n.pauses-1); n.pauses == 0 {
				_ = n.process.cmd.Process.Signal(unix.SIGCONT)
			}
		}
		signalAll(children, unix.SIGCONT)
		return nil
	}}
}

func signalAll(processes []*os.Process, signal os.Signal) {
	for _, process := range processes {
		_ = process.Signal(signal) // Fails only if it is gone already.
	}
}

func (p *process) children() (children []*os.Process) {
	all, _ := procfs.AllProcs()
	for _, proc := range all {
		if stat, err := proc.Stat(); err == nil && stat.PPID == p.cmd.Process.Pid {
			child, _ := os.FindProcess(proc.PID) // Documented never to fail on Unix.
			children = append(children, child)
		}
	}
	return children
}
