package main

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cores divides the machine. Each server has an equal part of system.
type cores struct {
	system, phones unix.CPUSet
	servers        []unix.CPUSet
}

func splitCores(count, servers int) (c cores, err error) {
	if err := unix.SchedGetaffinity(0, &c.phones); err != nil {
		return c, err
	}
	if have := c.phones.Count(); count < 1 || count%servers != 0 || count >= have {
		return c, fmt.Errorf("-cores is %d, but must be a multiple of %d and leave the phones some of this machine's %d", count, servers, have)
	}
	c.servers = make([]unix.CPUSet, servers)
	for core := 0; c.system.Count() < count; core++ {
		if c.phones.IsSet(core) {
			c.servers[c.system.Count()*servers/count].Set(core)
			c.system.Set(core)
			c.phones.Clear(core)
		}
	}
	return c, nil
}

// moveTo confines this process to the cores, and so the processes that it starts next.
func moveTo(set unix.CPUSet) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if failure := unix.SchedSetaffinity(thread.PID, &set); failure != nil && failure != unix.ESRCH {
			return failure
		}
	}
	return err
}

// othersCPU returns the user and system time of the sandbox's other processes, which are all the system's.
func othersCPU() (sum time.Duration) {
	processes, _ := procfs.AllProcs() // The sandbox has mounted /proc.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && process.PID != os.Getpid() {
			sum += time.Duration(stat.CPUTime() * float64(time.Second))
		}
	}
	return sum
}
