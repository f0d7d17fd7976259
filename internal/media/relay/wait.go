package relay

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// processors is how many cores the runtime found that it may use.
var processors = runtime.GOMAXPROCS(0)

var processorsMu sync.Mutex

// addProcessors gives the scheduler one more processor for each thread that will keep one while it waits.
func addProcessors(count int) (undo func()) {
	add := func(n int) {
		processorsMu.Lock()
		defer processorsMu.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
	}
	add(count)
	return func() { add(-count) }
}

// wait returns when a descriptor is ready, at the timeout, or at a signal, which is how the collector
// stops it. It does not tell the scheduler: giving up the processor and finding one again wakes two more
// threads each time, and makes audio queue behind signalling.
func wait(fds []unix.PollFd, timeout time.Duration) {
	ts := unix.NsecToTimespec(int64(timeout))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)), uintptr(unsafe.Pointer(&ts)), 0, 0, 0)
}

// threadTime returns the CPU time of the calling thread.
func threadTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
