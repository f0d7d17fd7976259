package warden

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/codec"
	"stayline/internal/gate"
	"stayline/internal/lease"
	"stayline/internal/priority"
)

const (
	programName   = "stayline-warden"
	looksPerLease = 16
	// A server that has sent no pulse for lateLooks has missed two renewals.
	lateLooks = 4
	// firstPause is between looks until the lease is known.
	firstPause = 10 * time.Millisecond
	repeats    = 3
	line       = 0 // The descriptor that leads to the server.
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
	w := watcher{buffer: make([]byte, 1<<16), server: watched{pid: server}}
	if err := w.watch(); err != nil || w.conn == nil {
		return err
	}
	// The server is told first. It must not go on renewing a lease behind a gate that is barred.
	if err := unix.Send(line, word, unix.MSG_NOSIGNAL); err != nil && !errors.Is(err, unix.EPIPE) && !errors.Is(err, unix.ECONNRESET) {
		return err
	}
	if err := gate.Bar(w.Gate); err != nil {
		return err
	}
	for range repeats {
		w.send(w.Will.Surrender)
		time.Sleep(w.Lease / looksPerLease)
	}
	return nil
}

// watcher is the warden's process.
type watcher struct {
	orders              // The last.
	conn   *net.UDPConn // Nil until the first orders.
	buffer []byte
	server watched
	// unheard counts the looks since the last pulse, and not the time, so that a stall of the whole machine counts once.
	unheard int
}

// watch returns when the server has died or been stopped.
func (w *watcher) watch() (err error) {
	if w.server.stat, err = os.Open(fmt.Sprintf("/proc/%d/task/%[1]d/stat", w.server.pid)); err != nil {
		return err
	}
	bell, err := priority.NewBell()
	if err != nil {
		return err
	}
	for {
		bell.Wait(new(unix.NsecToTimespec(int64(cmp.Or(w.Lease/looksPerLease, firstPause)))))
		w.unheard++
		if open, err := w.listen(); !open || w.server.over(w.buffer) {
			return err
		}
		if w.unheard%lateLooks == 0 && w.unheard > 0 && w.server.stoppedAt == 0 {
			w.send(w.Will.Excuse)
		}
	}
}

// listen takes all that the server has sent, and reports whether it can send more.
func (w *watcher) listen() (open bool, err error) {
	for {
		n, _, err := unix.Recvfrom(line, w.buffer, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.EAGAIN):
			return true, nil
		case n <= 0:
			return false, err
		case n == len(word):
			w.unheard = 0
			continue
		}
		if w.orders, err = codec.Decode[orders](w.buffer[:n]); err == nil && w.conn == nil {
			w.conn, err = net.ListenUDP("udp4", &net.UDPAddr{IP: w.From.AsSlice()})
		}
		if err != nil {
			return false, err
		}
	}
}

func (w *watcher) send(datagrams lease.Datagrams) {
	for to, datagram := range datagrams {
		_, _ = w.conn.WriteToUDPAddrPort(datagram, to) // If all are lost, the lease decides.
	}
}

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
