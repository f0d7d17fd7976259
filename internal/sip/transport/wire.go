package transport

import (
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/clock"
	"stayline/internal/sip"
)

// The values of TCP_REPAIR_QUEUE.
const (
	receiveQueue = 1
	sendQueue    = 2
)

const gatePoll = 20 * time.Millisecond

var errGateClosed = errors.New("the gate is closed")

// wire is the socket under a stream. It lies below TLS, so that handshakes pass the gate too and its
// counts are those of TCP.
type wire struct {
	net.Conn
	site          *site
	raw           syscall.RawConn
	start         sip.Sequence // Zero without CAP_NET_ADMIN.
	written, read atomic.Uint32
}

func newWire(s *site, conn *net.TCPConn) *wire {
	raw, _ := conn.SyscallConn() // Fails only for a nil connection.
	w := &wire{Conn: conn, site: s, raw: raw}
	// With no time to linger, a close discards what the kernel has not sent, even the close of a killed process.
	_ = conn.SetLinger(0)
	_ = withFD(raw, func(fd int) (err error) {
		w.start, err = readSequence(fd)
		return err
	})
	return w
}

// readSequence needs repair mode, in which a socket cannot be read or written. So it is used once, before
// the first byte, and bytes are counted from there.
func readSequence(fd int) (sip.Sequence, error) {
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON); err != nil {
		return sip.Sequence{}, err
	}
	var errs []error
	next := func(queue int) uint32 {
		errs = append(errs, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR_QUEUE, queue))
		value, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUEUE_SEQ)
		errs = append(errs, err)
		return uint32(value)
	}
	at := sip.Sequence{Send: next(sendQueue), Receive: next(receiveQueue)}
	unread, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
	at.Receive -= uint32(unread)
	err = errors.Join(append(errs, err,
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), // Leaving repair mode clears it.
	)...)
	if err != nil {
		return sip.Sequence{}, err
	}
	return at, nil
}

func (w *wire) sequence() sip.Sequence {
	if w.start == (sip.Sequence{}) {
		return w.start
	}
	return sip.Sequence{Send: w.start.Send + w.written.Load(), Receive: w.start.Receive + w.read.Load()}
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.read.Add(uint32(n))
	return n, err
}

// Write asks the gate before each system call, since a write to a slow peer may take several. Nobody repeats
// a message on a connection, so it waits out a short suspension. A gate that opens again means that nothing
// was taken over; after a fence it never does.
func (w *wire) Write(p []byte) (int, error) {
	done, giveUp := 0, time.Now().Add(writeTimeout)
	for done < len(p) {
		var inner error
		err := w.raw.Write(func(fd uintptr) bool {
			if !w.site.open() {
				inner = errGateClosed
				return true
			}
			var n int
			if n, inner = unix.SendmsgN(int(fd), p[done:], nil, nil, unix.MSG_NOSIGNAL); inner == nil {
				done += n
				w.written.Add(uint32(n))
			}
			return !errors.Is(inner, unix.EAGAIN)
		})
		if err == nil && errors.Is(inner, errGateClosed) && time.Now().Before(giveUp) && clock.Pause(w.site.ctx, gatePoll) {
			continue
		}
		if err = errors.Join(err, inner); err != nil {
			return done, err
		}
	}
	return done, nil
}

// abort closes the socket with a reset or, in repair mode, without any packet at all.
func (w *wire) abort(silently bool) {
	if silently && w.start != (sip.Sequence{}) {
		_ = withFD(w.raw, func(fd int) error {
			return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
		})
	}
	_ = w.Close()
}
