package priority

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// realTimeRank is the lowest, which is enough to go ahead of every ordinary thread.
const realTimeRank = 1

// RaiseProcess puts every thread of a small process ahead of all ordinary ones, and so the threads that they start.
// All must be level, since Go's runtime spins while it waits for another. It reports whether they are real-time
// threads, which takes CAP_SYS_NICE or RLIMIT_RTPRIO; otherwise they are raised as far as Raise would.
func RaiseProcess() (realTime bool) {
	raised := map[int]bool{}
	// A thread may be started meanwhile by one that is not raised yet.
	for count := -1; count != len(raised); {
		count = len(raised)
		for _, thread := range threads() {
			raised[thread] = true
			if realTime = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: realTimeRank}, 0) == nil; !realTime {
				raise(thread)
			}
		}
	}
	return realTime
}

func threads() (ids []int) {
	entries, _ := os.ReadDir("/proc/self/task") // Without them, nothing is raised.
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}
