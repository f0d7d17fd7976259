package rig

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

type coreSets struct{ relays, phones unix.CPUSet }

// splitCores gives the relays some of the cores that this process may use, and moves it to the others.
func splitCores(forRelays int) (sets coreSets, err error) {
	if err := unix.SchedGetaffinity(0, &sets.phones); err != nil {
		return sets, err
	}
	if have := sets.phones.Count(); forRelays < 1 || forRelays >= have {
		return sets, fmt.Errorf("-cores is %d, but must leave the phones some of this machine's %d", forRelays, have)
	}
	for core := 0; sets.relays.Count() < forRelays; core++ {
		if sets.phones.IsSet(core) {
			sets.phones.Clear(core)
			sets.relays.Set(core)
		}
	}
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if err == nil {
			err = unix.SchedSetaffinity(thread.PID, &sets.phones)
		}
	}
	return sets, err
}

// cpuTimes are user and system time together.
type cpuTimes struct{ relays, phones time.Duration }

func (c cpuTimes) since(before cpuTimes) cpuTimes {
	return cpuTimes{c.relays - before.relays, c.phones - before.phones}
}

func (r *Run) readCPU() (c cpuTimes, err error) {
	for _, p := range r.processes {
		used, err := cpuOf(p.Process.Pid)
		if err != nil {
			return c, err
		}
		c.relays += used
	}
	c.phones, err = cpuOf(os.Getpid())
	return c, err
}

func cpuOf(pid int) (time.Duration, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), err
}
