package rig

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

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
