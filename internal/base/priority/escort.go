package priority

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// escortSteps of niceness give a thread nine times the weight of the others, and leave it behind a raised one.
const escortSteps = 10

// shortSlice is for every thread that has been escorted, even once it is ordinary again. An ordinary thread pays for each turn
// with a wait of many times its length, and may be holding what an escorted one needs. It takes Linux 6.12.
const shortSlice = 300 * time.Microsecond

var (
	usualNice = niceOf(0)
	// escorted holds each thread's latest Escort. A mutex would have one wait for another that is on an ordinary
	// thread. Without, two that swap threads at one instant may leave one ordinary until its next move.
	escorted sync.Map
	// allEscorted is set during EscortAll.
	allEscorted atomic.Bool
)

// Escort puts whichever thread runs one busy goroutine ahead of the rest of the process, where the process is
// allowed to. The zero Escort is ready for use.
//
// Raise would not do. The runtime preempts such a goroutine every 10 ms, and one that is locked to its thread
// then waits until an ordinary thread has had a core and has handed its processor back.
type Escort struct {
	// Level leaves the thread level with the others, and only counts its time.
	Level bool

	thread int // 0 for none.
	// The goroutine's CPU time is the thread's plus offset. It was used when it last left a thread.
	offset, used time.Duration
}

// Follow must be called often by the goroutine. It costs a system call that does next to nothing.
func (e *Escort) Follow() {
	thread := unix.Gettid()
	// While the goroutine waited, another may have had its thread, and left that ordinary.
	if latest, _ := escorted.Load(thread); thread == e.thread && (latest == e || e.Level) {
		return
	}
	if !e.Level { // First, since asking for a thread's time is where the kernel finds that an ordinary one has had its turn.
		escorted.Store(thread, e)
		renice(thread, usualNice, usualNice-escortSteps)
	}
	if thread == e.thread {
		return
	}
	e.Leave()
	e.thread, e.offset = thread, e.used-cpuTimeOf(thread)
}

// Leave makes the thread an ordinary one again. It comes before the goroutine blocks or ends.
func (e *Escort) Leave() {
	thread := e.thread
	e.used, e.thread = e.CPUTime(), 0
	if escorted.CompareAndDelete(thread, e) && !allEscorted.Load() {
		renice(thread, usualNice-escortSteps, usualNice)
	}
}

// EscortAll puts every ordinary thread level with the escorted ones while work runs. That is for work in which those have
// to wait for any other, as in a collection. One goroutine calls it.
func EscortAll(work func()) {
	allEscorted.Store(true)
	for _, thread := range threads() {
		renice(thread, usualNice, usualNice-escortSteps)
	}
	work()
	allEscorted.Store(false)
	for _, thread := range threads() {
		if _, is := escorted.Load(thread); !is {
			renice(thread, usualNice-escortSteps, usualNice)
		}
		if _, is := escorted.Load(thread); is { // Perhaps only since the line above.
			renice(thread, usualNice, usualNice-escortSteps)
		}
	}
}

// CPUTime returns what the goroutine has used while it was followed.
func (e *Escort) CPUTime() time.Duration {
	if e.thread == 0 {
		return e.used
	}
	return max(e.used, cpuTimeOf(e.thread)+e.offset)
}

// renice leaves alone a thread whose niceness is not the expected one, since Raise may have taken it.
func renice(thread, from, to int) {
	attr, err := unix.SchedGetAttr(thread, 0)
	if err != nil || int(attr.Nice) != from {
		return
	}
	attr.Nice, attr.Runtime = int32(to), uint64(shortSlice)
	if usualNice >= 0 {
		attr.Flags |= unix.SCHED_FLAG_RESET_ON_FORK // The threads that it starts are then ordinary ones.
	}
	_ = unix.SchedSetAttr(thread, attr, 0) // The thread works without it.
}

func niceOf(thread int) int {
	rank, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	if err != nil {
		return 0
	}
	return 20 - rank
}

// cpuTimeOf returns 0 for a thread that has ended. Getrusage would be as coarse as the kernel's tick.
func cpuTimeOf(thread int) time.Duration {
	const threadClock = 6 // The low bits of the id that pthread_getcpuclockid gives.
	var ts unix.Timespec
	_ = unix.ClockGettime(^int32(thread)<<3|threadClock, &ts)
	return time.Duration(ts.Nano())
}
