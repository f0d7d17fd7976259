package warden

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
)

// state is what the kernel says of a process. One that merely does not run may be waiting for a core, a page or a
// stolen virtual processor, and counts as running.
type state uint8

const (
	running  state = iota
	stopping       // Seen stopped once. A tracer stops a thread for an instant at each system call.
	stopped
	gone
)

// watched is the node's process.
type watched struct {
	pid      int
	stat     int // The stat file of its first thread.
	buffer   [512]byte
	state    state
	lookedAt clock.Boot
	used     time.Duration // Its processor time, when it was last seen stopped.
}

func watch(pid int) (*watched, error) {
	stat, err := unix.Open(fmt.Sprintf("/proc/%d/task/%[1]d/stat", pid), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("watch the node's process: %w", err)
	}
	return &watched{pid: pid, stat: stat}, nil
}

// look gives the last answer again if that is recent.
func (w *watched) look(now clock.Boot) state {
	if now.Sub(w.lookedAt) < lookEvery {
		return w.state
	}
	w.lookedAt = now
	n, _ := unix.Pread(w.stat, w.buffer[:], 0) // It reads nothing once the thread is gone, and the line then closes.
	switch letter, dying := parseStat(w.buffer[:max(n, 0)]); {
	case dying:
		w.state = gone
	case letter != 'T' && letter != 't':
		w.state, w.used = running, 0
	default:
		before := w.used
		if w.state, w.used = stopping, processorTime(w.pid); w.used == before {
			w.state = stopped
		}
	}
	return w.state
}

// processorTime is that of all of a process's threads, as clock_getcpuclockid(3) gives it; zero once it is gone.
func processorTime(pid int) time.Duration {
	const schedulerClock = 2
	var ts unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &ts)
	return time.Duration(ts.Nano())
}

// parseStat returns the state in a thread's stat file (proc_pid_stat(5)), and whether the thread is on its way out.
// A fatal signal is pending from the moment that it is sent. The flags follow only once the thread has had a core,
// and the process's descriptors close later still.
func parseStat(stat []byte) (letter byte, dying bool) {
	const (
		flagsField, pendingField = 6, 28
		exiting, signalled       = 0x4, 0x400
	)
	field := 0
	for value := range bytes.FieldsSeq(stat[bytes.LastIndexByte(stat, ')')+1:]) {
		switch field {
		case 0:
			letter = value[0]
		case flagsField:
			dying = hasAny(value, exiting|signalled)
		case pendingField:
			return letter, dying || hasAny(value, 1<<(unix.SIGKILL-1))
		}
		field++
	}
	return letter, dying
}

func hasAny(decimal []byte, bits uint64) bool {
	number, _ := strconv.ParseUint(string(decimal), 10, 64) // The kernel wrote it.
	return number&bits != 0
}
