package main

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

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
