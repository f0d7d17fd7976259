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
	eachThread(func(thread int) {
		if realTime = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: realTimeRank}, 0) == nil; !realTime {
			raise(thread)
		}
	})
	return realTime
}

// RaiseThreads is Raise for every thread of a process that is too busy to be a real-time one. No goroutine need then be
// locked to its thread, and wait for an ordinary one each time that it is preempted.
func RaiseThreads() { eachThread(func(thread int) { raise(thread) }) }

// eachThread includes the threads that are started meanwhile, by one that has not been changed yet.
func eachThread(change func(thread int)) {
	changed := map[int]bool{}
	for count := -1; count != len(changed); {
		count = len(changed)
		for _, thread := range threads() {
			changed[thread] = true
			change(thread)
		}
	}
}

func threads() (ids []int) {
	entries, _ := os.ReadDir("/proc/self/task") // Without them, nothing is raised.
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}
