// Package priority gives a goroutine a thread that outranks the rest of the process.
package priority

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A real-time class is not used: Go's runtime spins while it waits for other threads, which would starve them.
const (
	nice  = -15
	slice = 100 * time.Microsecond
)

// Raise locks the calling goroutine to its thread, which ends with it, and asks the kernel to run that thread
// first. It reports whether the process was allowed to, which takes CAP_SYS_NICE or RLIMIT_NICE.
func Raise() bool {
	runtime.LockOSThread()
	return raise(unix.Gettid())
}

func raise(thread int) bool {
	// Since Linux 6.12 a thread with a short slice runs sooner after it wakes, and that needs no privilege.
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(thread, attr, 0) // The thread works without it.
	}
	return unix.Setpriority(unix.PRIO_PROCESS, thread, nice) == nil
}
