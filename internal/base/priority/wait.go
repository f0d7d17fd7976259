package priority

import (
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Cores is how many cores the runtime found that the process may use.
var Cores = runtime.GOMAXPROCS(0)

var processors sync.Mutex

// AddProcessors gives the scheduler one more processor for each goroutine that will use Wait.
func AddProcessors(count int) (undo func()) {
	add := func(n int) {
		processors.Lock()
		defer processors.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
	}
	add(count)
	return func() { add(-count) }
}

// Wait returns when a descriptor is ready, at the timeout, or at a signal, which is how the collector stops
// it. The goroutine keeps its processor meanwhile: giving it up and finding one again wakes other threads
// each time, and means queueing behind the rest of the process.
func Wait(fds []unix.PollFd, timeout time.Duration) {
	ts := unix.NsecToTimespec(int64(timeout))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(fds))), uintptr(len(fds)), uintptr(unsafe.Pointer(&ts)), 0, 0, 0)
}
