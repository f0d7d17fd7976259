package harness

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"stayline/internal/lab/scenario"
)

// leastCores is the smallest machine that a process of the lab is told it has.
const leastCores = 4

// cores says where the nodes run, and where the rest of the lab does. The two are the same, or have no core in common.
type cores struct{ nodes, lab unix.CPUSet }

// divideCores gives the nodes the first so many of the process's cores, and moves the process to the others. With 0, all share all.
func divideCores(forNodes int) (c cores, err error) {
	if err := unix.SchedGetaffinity(0, &c.lab); err != nil {
		return c, err
	}
	if forNodes == 0 {
		c.nodes = c.lab
		return c, nil
	}
	c.nodes = takeCores(&c.lab, forNodes)
	confine(os.Getpid(), &c.lab)
	return c, nil
}

// takeCores moves the first so many cores out of a set, or all if it has fewer.
func takeCores(from *unix.CPUSet, count int) (taken unix.CPUSet) {
	for i := 0; taken.Count() < count && from.Count() > 0; i++ {
		if from.IsSet(i) {
			taken.Set(i)
			from.Clear(i)
		}
	}
	return taken
}

// confine moves every thread of a process. One that ends meanwhile needs no moving.
func confine(process int, to *unix.CPUSet) {
	eachThread(process, func(thread int) { _ = unix.SchedSetaffinity(thread, to) })
}

// eachThread includes the threads that are started meanwhile, by one that has not been changed yet.
func eachThread(process int, change func(thread int)) {
	for changed, count := map[int]bool{}, -1; count != len(changed); {
		count = len(changed)
		threads, _ := procfs.AllThreads(process)
		for _, thread := range threads {
			changed[thread.PID] = true
			change(thread.PID)
		}
	}
}

// startNode calls start on a thread that is on the nodes' cores, which a process inherits.
func (c *cores) startNode(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.SchedSetaffinity(0, &c.nodes); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &c.lab))
}

// nodeEnvironment shares the nodes' cores among the servers that the largest fault leaves.
func (c *cores) nodeEnvironment(s *scenario.Scenario) []string {
	survivors := s.Servers
	for _, fault := range s.Faults {
		survivors = min(survivors, s.Servers-fault.Count)
	}
	return withCores(max(leastCores, c.nodes.Count()/max(1, survivors)), &c.nodes)
}

// withCores returns the environment of a child. Twenty runtimes that each take the whole machine for theirs
// start so many threads that all of them wait. A GOMAXPROCS of the user's comes later, and wins.
func withCores(count int, of *unix.CPUSet) []string {
	return append([]string{fmt.Sprint("GOMAXPROCS=", min(count, of.Count()))}, os.Environ()...)
}
