package warden

import (
	"bytes"
	"fmt"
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
	// The flag is set well before a killed process's descriptors close, which waits for its memory and packet rings.
	const exiting = 4
	if now.Sub(w.lookedAt) < lookEvery {
		return w.state
	}
	w.lookedAt = now
	n, _ := unix.Pread(w.stat, w.buffer[:], 0) // It reads nothing once the thread is gone, and the line then closes.
	switch letter, flags := parseStat(w.buffer[:max(n, 0)]); {
	case flags&exiting != 0:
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

// parseStat returns the state and the flags of a stat file (proc_pid_stat(5)), or zeros.
func parseStat(stat []byte) (letter byte, flags uint64) {
	const flagsField = 6
	field := 0
	for value := range bytes.FieldsSeq(stat[bytes.LastIndexByte(stat, ')')+1:]) {
		switch field {
		case 0:
			letter = value[0]
		case flagsField:
			for _, digit := range value {
				flags = 10*flags + uint64(digit-'0')
			}
			return letter, flags
		}
		field++
	}
	return 0, 0
}
