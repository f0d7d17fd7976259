package harness

import (
	"errors"
	"os/exec"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// starve confines each node to one core, and starts busy programs there.
func starve(nodes []*node, programs int) (injection, error) {
	var usual unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usual); err != nil {
		return injection{}, err
	}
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
		var core unix.CPUSet
		for i := 0; core.Count() == 0 && free.Count() > 0; i++ {
			if free.IsSet(i) {
				core.Set(i)
				free.Clear(i)
			}
		}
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

// confine moves every thread of the process and its children. One that ends meanwhile needs no moving.
func (p *process) confine(cores *unix.CPUSet) {
	ids := []int{p.cmd.Process.Pid}
	for _, child := range p.children() {
		ids = append(ids, child.Pid)
	}
	for _, id := range ids {
		threads, _ := procfs.AllThreads(id)
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, cores)
		}
	}
}
