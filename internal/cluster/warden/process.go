package warden

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// watched is the server's process.
type watched struct {
	pid  int
	stat *os.File // Of its first thread.
	// stoppedAt is its processor time at the last look, if it was stopped then.
	stoppedAt time.Duration
}

// over goes only by what the kernel says of the process. One that merely does not run may be waiting for a
// core, a page or a stolen virtual processor, and has its whole lease in which to recover.
func (w *watched) over(buffer []byte) bool {
	// The flag is set well before a killed process's descriptors close, which waits for its memory and packet rings.
	const exiting = 4
	n, _ := w.stat.ReadAt(buffer, 0) // It ends with io.EOF, and reads nothing once the thread is gone.
	state, flags := parseStat(buffer[:n])
	if state != 'T' && state != 't' {
		w.stoppedAt = 0
		return flags&exiting != 0
	}
	// A tracer stops a thread for an instant at each system call, so one look is not enough.
	before := w.stoppedAt
	w.stoppedAt = processorTime(w.pid)
	return w.stoppedAt == before
}

// processorTime is that of all of a process's threads, as clock_getcpuclockid(3) gives it; zero once it is gone.
func processorTime(pid int) time.Duration {
	const schedulerClock = 2
	var ts unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &ts)
	return time.Duration(ts.Nano())
}

// parseStat returns two fields of a stat file (proc_pid_stat(5)), or zeros.
func parseStat(stat []byte) (state byte, flags uint64) {
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < 7 {
		return 0, 0
	}
	flags, _ = strconv.ParseUint(string(fields[6]), 10, 64)
	return fields[0][0], flags
}
