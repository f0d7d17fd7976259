package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster/gate"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/tcprepair"
)

const (
	gatePoll = 20 * time.Millisecond
	// maxUnacknowledged keeps what the peer may lack within a mark. The kernel's own buffer is no firm bound.
	maxUnacknowledged, maxFrozen = 96 << 10, 124 << 10
	// receiveBuffer is the size with which Linux begins.
	receiveBuffer = 64 << 10
	roomPoll      = 2 * time.Millisecond
)

var (
	errGateClosed = errors.New("the gate is closed")
	errFrozen     = errors.New("the connection is being moved")
)

// wire is the socket under a stream. It lies below TLS, so that handshakes pass the gate too and its
// counts are those of TCP.
type wire struct {
	*net.TCPConn
	stream *stream
	raw    syscall.RawConn
	hush   *hush
	// start is read once, since a socket cannot be used meanwhile, and bytes are counted from there.
	// It is zero without CAP_NET_ADMIN.
	start         tcprepair.State
	since         time.Time
	written, read atomic.Uint32
	unanswered    atomic.Bool // Something has been read since the last write.
	frozen        atomic.Bool
	ending        atomic.Bool // What comes is thrown away, and gets no mark.
	receipt       receipt     // Only the reading goroutine uses it.
	// usable is held for each read and write, and alone while the socket is in repair mode.
	usable sync.RWMutex

	// handshake has what was written before the stream opened.
	handshake []byte
}

// newWire takes the state of a new socket, or the one from which it was restored.
func newWire(c *stream, conn *net.TCPConn, start tcprepair.State) *wire {
	raw, _ := conn.SyscallConn() // Fails only for a nil connection.
	w := &wire{TCPConn: conn, stream: c, raw: raw, hush: newHush(raw), start: start, since: time.Now()}
	w.start.Next.Send, w.start.Unacknowledged = start.Next.Send-uint32(len(start.Unsent())), nil
	// With no time to linger, a close discards what the kernel has not sent, even the close of a killed process.
	_ = conn.SetLinger(0)
	_ = rawconn.Control(raw, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(kernelLimit.Milliseconds()))
	})
	return w
}

// offsets returns those of the next bytes to write and to read.
func (w *wire) offsets() sip.Sequence {
	return sip.Sequence{Send: w.start.Next.Send + w.written.Load(), Receive: w.start.Next.Receive + w.read.Load()}
}

// endHandshake returns the state of a new socket.
func (w *wire) endHandshake() tcprepair.State {
	state := w.start.At(w.offsets(), w.handshake).After(time.Since(w.since))
	w.handshake = nil
	return state
}

// acknowledged returns the offset of the first byte that the peer may lack. A write between its two readings makes that too low.
func (w *wire) acknowledged() uint32 {
	written := w.offsets().Send
	return written - uint32(w.waiting())
}

func (w *wire) info() (info unix.TCPInfo) {
	_ = rawconn.Control(w.raw, func(fd int) error {
		read, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *read
		}
		return err
	})
	return info
}

func (w *wire) retryWithin(most time.Duration) {
	_ = rawconn.Control(w.raw, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(most.Milliseconds()))
	})
}

// waiting returns how many of the bytes that have been written the peer has not acknowledged.
func (w *wire) waiting() (bytes int) {
	_ = rawconn.Control(w.raw, func(fd int) (err error) {
		bytes, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return err
	})
	return bytes
}

// awaitRoom returns once so many more bytes may be staged. It fails if the peer takes none for writeTimeout.
func (w *wire) awaitRoom(size int) error {
	began := time.Now()
	waiting, since := w.waiting(), began
	for waiting > 0 && waiting+size > w.room() {
		if !clock.Pause(w.stream.site.ctx, min(max(roomPoll, time.Since(began)/10), gatePoll)) {
			return net.ErrClosed
		}
		if now := w.waiting(); now < waiting || w.excused(os.ErrDeadlineExceeded) {
			waiting, since = now, time.Now()
		} else if time.Since(since) > writeTimeout {
			return os.ErrDeadlineExceeded
		}
	}
	return nil
}

// room is larger for a frozen socket, which gets no more ACKs, so that what is queued can go into its last mark.
func (w *wire) room() int {
	if w.frozen.Load() {
		return maxFrozen
	}
	return maxUnacknowledged
}

// acknowledgeOnly has the gate drop the socket's resets, and its ACKs for anything past an offset. A dropped bare ACK
// is not repeated until the peer asks again, so the kernel is told to delay them. Data that the gate has dropped is
// still queued, and setting TCP_NODELAY sends it.
func (w *wire) acknowledgeOnly(offset uint32) {
	priority := gate.AcknowledgeOnly(offset)
	if w.ending.Load() {
		priority = priority.Loose()
	}
	_ = rawconn.Control(w.raw, func(fd int) error {
		return errors.Join(
			setPriority(fd, priority), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0),
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		)
	})
}

// pace suits a socket to sending only while its marks have caught up with what it has received. A busy peer must
// run out of window now and then for that, so the buffer may not grow. And all that waits must then leave at once, which
// BBR would spread out (journal/bugs/phones-busy-connection-gap.md).
func (w *wire) pace() {
	_ = rawconn.Control(w.raw, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBuffer), unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
	})
}

// acknowledge sends the ACK that the kernel has been delaying, if there is one.
func (w *wire) acknowledge() {
	_ = rawconn.Control(w.raw, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	})
}

func setPriority(fd int, priority gate.Priority) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, int(priority))
}

// missesBytes reports whether nothing has come on a restored socket, though the peer says that it has sent more.
func (w *wire) missesBytes() bool { return w.missesAfter(0) }

// missesAfter is the same for any socket, of which so many bytes have been read.
func (w *wire) missesAfter(read uint32) (misses bool) {
	w.usable.Lock()
	defer w.usable.Unlock()
	if w.read.Load() == read && !w.frozen.Load() && w.stream.site.open() {
		_ = rawconn.Control(w.raw, func(fd int) (err error) {
			if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); unread == 0 {
				misses, err = tcprepair.PeerIsPast(fd, w.start.Next.Receive+read)
			}
			return err
		})
	}
	return misses
}

// countAsSent has the kernel treat the bytes that it holds back as lost on their way.
func (w *wire) countAsSent() {
	w.usable.Lock()
	defer w.usable.Unlock()
	if !w.frozen.Load() {
		_ = rawconn.Control(w.raw, tcprepair.CountAsSent)
	}
}

// freeze lets nothing more in. Read returns what the kernel has, and then errFrozen.
func (w *wire) freeze() {
	w.usable.Lock()
	defer w.usable.Unlock()
	_ = rawconn.Control(w.raw, tcprepair.Deafen)
	w.frozen.Store(true)
	_ = w.SetReadDeadline(time.Now())
}

func (w *wire) Read(p []byte) (int, error) {
	var n int
	var inner error
	receive := func(fd uintptr) {
		w.usable.RLock()
		defer w.usable.RUnlock()
		frozen := w.frozen.Load()
		n, inner = unix.Read(int(fd), p)
		switch {
		case inner == nil:
			w.read.Add(uint32(n))
			w.receipt.note(int(fd), n == len(p), &w.stream.site.t.pauses)
		case frozen && errors.Is(inner, unix.EAGAIN):
			inner = errFrozen
		}
	}
	try := func(fd uintptr) bool {
		receive(fd)
		dry := errors.Is(inner, unix.EAGAIN)
		if dry && !w.hush.over.Load() && !ask(w.stream, (*connection.Machine).Registering) && w.unanswered.Swap(false) {
			w.hush.acknowledge(int(fd))
		}
		return !dry
	}
	err := w.raw.Read(try)
	for !w.frozen.Load() && w.excused(err) {
		if _ = w.SetReadDeadline(time.Now().Add(connection.WatchEvery)); !w.frozen.Load() { // That may have undone freeze's deadline.
			err = w.raw.Read(try)
		}
	}
	if err != nil && w.frozen.Load() {
		err = w.raw.Control(receive)
	}
	switch {
	case err != nil:
		return 0, err
	case inner != nil:
		return 0, inner
	case n == 0:
		return 0, io.EOF
	}
	w.unanswered.Store(true)
	w.hush.heard()
	w.stream.arrived(w.receipt.newest)
	return n, nil
}

// excused reports whether err is a time limit that an outage has used up. A stranger's limits always hold, so that
// strangers do not pile up meanwhile.
func (w *wire) excused(err error) bool {
	c := w.stream
	return errors.Is(err, os.ErrDeadlineExceeded) && c.isOpen() && ask(c, (*connection.Machine).Standing) != connection.Stranger &&
		c.site.ctx.Err() == nil && (c.site.t.excusesPeers() || c.site.t.cuts.excuses() || c.backsOff())
}

// Write is for the TLS handshake, whose bytes need no mark.
func (w *wire) Write(p []byte) (int, error) {
	w.handshake = append(w.handshake, p...)
	return w.send(p)
}

// send writes what has been staged. It asks the gate before each system call, since a write to a slow peer may
// take several. Nobody repeats a message on a connection, so it waits out a suspension. A gate that opens
// again means that nothing was taken over; after a fence it never does.
func (w *wire) send(p []byte) (int, error) {
	site := w.stream.site
	done := 0
	w.unanswered.Store(false)
	for done < len(p) {
		var inner error
		err := w.raw.Write(func(fd uintptr) bool {
			w.usable.RLock()
			defer w.usable.RUnlock()
			if !site.open() {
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
		if err == nil && errors.Is(inner, errGateClosed) && clock.Pause(site.ctx, gatePoll) {
			continue
		}
		if w.excused(err) {
			_ = w.SetWriteDeadline(time.Now().Add(writeTimeout))
			continue
		}
		if err = errors.Join(err, inner); err != nil {
			return done, err
		}
	}
	return done, nil
}

// abort closes the socket with a reset or, if it may, without any packet at all.
func (w *wire) abort(silently bool) {
	w.hush.end()
	w.usable.Lock()
	frozen := w.frozen.Swap(true) // Nothing takes it out of repair mode from here on.
	_ = rawconn.Control(w.raw, func(fd int) error {
		if silently {
			return tcprepair.Silence(fd)
		}
		if frozen {
			_ = tcprepair.Hear(fd)
		}
		return setPriority(fd, gate.Unrestricted)
	})
	w.usable.Unlock()
	_ = w.Close()
}
