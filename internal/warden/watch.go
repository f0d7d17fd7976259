package warden

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/codec"
	"stayline/internal/gate"
	"stayline/internal/priority"
)

const (
	programName = "stayline-warden"
	// A server renews ten times a lease, so one that uses no processor time for stillLooks looks has missed
	// two renewals. Looks are counted rather than time, so that a stall of the whole machine counts once.
	looksPerLease = 16
	stillLooks    = 4
	repeats       = 3
	line          = 0 // The descriptor that leads to the server.
)

// init makes any program that can start a warden able to be one, a test included.
func init() {
	if len(os.Args) == 0 || os.Args[0] != programName {
		return
	}
	if err := serve(os.Getppid()); err != nil {
		fmt.Fprintln(os.Stderr, programName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serve(server int) error {
	// A service manager signals all that is left once the server has died, which is when there is work to do.
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	_ = os.WriteFile("/proc/self/comm", []byte(programName), 0) // Only for ps, which would show "exe".
	priority.Raise()
	last, err := watch(server)
	if err != nil || last.Will == nil {
		return err
	}
	// The server is told first. It must not go on renewing a lease behind a gate that is barred.
	if err := unix.Send(line, []byte{1}, unix.MSG_NOSIGNAL); err != nil && !errors.Is(err, unix.EPIPE) && !errors.Is(err, unix.ECONNRESET) {
		return err
	}
	if err := gate.Bar(last.Gate); err != nil {
		return err
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: last.From.AsSlice()})
	if err != nil {
		return err
	}
	for range repeats {
		for to, datagram := range last.Will {
			_, _ = conn.WriteToUDPAddrPort(datagram, to) // If all are lost, the lease runs out.
		}
		time.Sleep(last.Lease / looksPerLease)
	}
	return nil
}

// watch returns the last orders when the server has died or frozen.
func watch(server int) (last orders, err error) {
	buffer := make([]byte, 1<<16)
	var used time.Duration
	for still := 0; (still < stillLooks || runnable(server)) && !exiting(server); {
		var timeout *unix.Timespec
		if last.Lease > 0 {
			timeout = new(unix.NsecToTimespec(int64(last.Lease / looksPerLease)))
		}
		ready, err := unix.Ppoll([]unix.PollFd{{Fd: line, Events: unix.POLLIN}}, timeout, nil)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return last, err
		case ready > 0:
			n, err := unix.Read(line, buffer)
			if n <= 0 {
				return last, err
			}
			if last, err = codec.Decode[orders](buffer[:n]); err != nil {
				return last, err
			}
		}
		if now := processorTime(server); now != used {
			used, still = now, 0
		} else if ready == 0 {
			still++
		}
	}
	return last, nil
}

// processorTime is that of all of a process's threads, as clock_getcpuclockid(3) gives it; zero once it is gone.
func processorTime(pid int) time.Duration {
	const schedulerClock = 2
	var ts unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &ts)
	return time.Duration(ts.Nano())
}

// runnable reports whether a thread of the process waits for a processor. Such a server is starved, not
// frozen, and has its whole lease in which to recover.
func runnable(pid int) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid)) // The pattern is well formed.
	return slices.ContainsFunc(files, func(file string) bool {
		state, _ := threadState(file)
		return state == 'R'
	})
}

// exiting is true well before a killed process's descriptors close, which waits for its memory and packet rings.
func exiting(pid int) bool {
	const pfExiting = 4
	_, flags := threadState(fmt.Sprintf("/proc/%d/task/%[1]d/stat", pid))
	return flags&pfExiting != 0
}

// threadState reads two fields of a stat file (proc_pid_stat(5)). They are zero if the thread is gone.
func threadState(file string) (state rune, flags uint) {
	if stat, err := os.ReadFile(file); err == nil {
		var skipped int
		afterName := stat[bytes.LastIndexByte(stat, ')')+1:]
		_, _ = fmt.Sscanf(string(afterName), " %c %d %d %d %d %d %d", &state, &skipped, &skipped, &skipped, &skipped, &skipped, &flags)
	}
	return state, flags
}
