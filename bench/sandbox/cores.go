package sandbox

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Cores divides the machine between the system that is measured and its phones.
type Cores struct {
	System, Phones unix.CPUSet
	Servers        []unix.CPUSet // Equal parts of System.
}

// SplitCores gives the system count of the cores that this process may use, and the phones the rest.
func SplitCores(count, servers int) (c Cores, err error) {
	if err := unix.SchedGetaffinity(0, &c.Phones); err != nil {
		return c, err
	}
	if have := c.Phones.Count(); count < 1 || count >= have {
		return c, fmt.Errorf("-cores is %d, but must leave the phones some of this machine's %d", count, have)
	}
	if count%servers != 0 {
		return c, fmt.Errorf("-cores is %d, but must be a multiple of %d", count, servers)
	}
	c.Servers = make([]unix.CPUSet, servers)
	for core := 0; c.System.Count() < count; core++ {
		if c.Phones.IsSet(core) {
			c.Servers[c.System.Count()*servers/count].Set(core)
			c.System.Set(core)
			c.Phones.Clear(core)
		}
	}
	return c, nil
}

// MoveTo confines this process to the cores, and so the processes that it starts next.
func MoveTo(set unix.CPUSet) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if failure := unix.SchedSetaffinity(thread.PID, &set); failure != nil && failure != unix.ESRCH {
			return failure
		}
	}
	return err
}
