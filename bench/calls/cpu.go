package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuTime is the user and system time of the sandbox's processes.
type cpuTime struct {
	servers time.Duration
	members time.Duration // Of those that have nodes of their own, with their child processes.
	phones  time.Duration // This process's.
}

func readCPU(sys system) (sum cpuTime) {
	var separate []*exec.Cmd
	if c, ours := sys.(*cluster); ours {
		separate = c.running[c.servers:]
	}
	processes, _ := procfs.AllProcs() // The sandbox has mounted /proc.
	for _, process := range processes {
		stat, err := process.Stat()
		switch spent := time.Duration(stat.CPUTime() * float64(time.Second)); {
		case err != nil:
		case process.PID == os.Getpid():
			sum.phones = spent
		case slices.ContainsFunc(separate, func(cmd *exec.Cmd) bool { return cmd.Process.Pid == process.PID || cmd.Process.Pid == stat.PPID }):
			sum.members += spent
		default:
			sum.servers += spent
		}
	}
	return sum
}

// perCall describes what was spent since an earlier reading.
func (now cpuTime) perCall(before cpuTime, calls int) string {
	text := fmt.Sprintf(", %5d us CPU", (now.servers-before.servers).Microseconds()/int64(calls))
	if now.members > 0 {
		text += fmt.Sprintf(" and %d at the members", (now.members-before.members).Microseconds()/int64(calls))
	}
	return text + fmt.Sprintf(" (the phones: %d)", (now.phones-before.phones).Microseconds()/int64(calls))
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
