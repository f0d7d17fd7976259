package warden

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/codec"
	"stayline/internal/base/priority"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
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
