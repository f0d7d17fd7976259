package main

import (
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// othersCPU returns the user and system time of the sandbox's other processes, which are all the system's.
// It leaves out members that have nodes of their own.
func othersCPU(sys system) (sum time.Duration) {
	var skipped []*exec.Cmd
	if c, ours := sys.(*cluster); ours {
		skipped = c.running[c.servers:]
	}
	processes, _ := procfs.AllProcs() // The sandbox has mounted /proc.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && process.PID != os.Getpid() && !slices.ContainsFunc(skipped, func(cmd *exec.Cmd) bool { return cmd.Process.Pid == process.PID }) {
			sum += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return sum
}

// takeCores moves the first count cores of a set to a new one.
func takeCores(from *unix.CPUSet, count int) (taken unix.CPUSet) {
	for core := 0; taken.Count() < count && from.Count() > 1; core++ {
		if from.IsSet(core) {
			from.Clear(core)
			taken.Set(core)
		}
	}
	return taken
}
