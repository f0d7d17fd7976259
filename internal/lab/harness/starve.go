package harness

import (
	"errors"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// starve confines each node to one core, and starts busy programs there.
func starve(nodes []*node, programs int, usual unix.CPUSet) (injection, error) {
	var busy []*exec.Cmd
	undo := func() error {
		for _, cmd := range busy {
			_ = cmd.Process.Kill() // Fails only if it is gone already.
			go cmd.Wait()          //nolint:errcheck // It was killed.
		}
		for _, n := range nodes {
			n.process.confine(&usual)
		}
		return nil
	}
	free := usual
	for _, n := range nodes {
		core := takeCores(&free, 1)
		if free.Count() == 0 {
			return injection{}, errors.Join(errors.New("busy programs need a core for each victim, and one more"), undo())
		}
		for range programs {
			// It waits until it is confined, and then spins.
			cmd := exec.Command("sh", "-c", "read go; while :; do :; done")
			cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			input, err := cmd.StdinPipe()
			if err == nil {
				err = cmd.Start()
			}
			if err != nil {
				return injection{}, errors.Join(err, undo())
			}
			busy = append(busy, cmd)
			if err := errors.Join(unix.SchedSetaffinity(cmd.Process.Pid, &core), input.Close()); err != nil {
				return injection{}, errors.Join(err, undo())
			}
		}
		n.process.confine(&core)
	}
	return injection{undo: undo}, nil
}

// confine moves the process and its children.
func (p *process) confine(cores *unix.CPUSet) {
	confine(p.cmd.Process.Pid, cores)
	for _, child := range p.children() {
		confine(child.Pid, cores)
	}
}
