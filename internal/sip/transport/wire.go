package transport

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
)

const gatePoll = 20 * time.Millisecond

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
	start         sip.Sequence
	written, read atomic.Uint32
	unanswered    atomic.Bool // Something has been read since the last write.
	frozen        atomic.Bool
}

func newWire(c *stream, conn *net.TCPConn) *wire {
	raw, _ := conn.SyscallConn() // Fails only for a nil connection.
	w := &wire{TCPConn: conn, stream: c, raw: raw, hush: newHush(raw)}
	// With no time to linger, a close discards what the kernel has not sent, even the close of a killed process.
	_ = conn.SetLinger(0)
	_ = rawconn.Control(raw, func(fd int) (err error) {
		w.start, err = tcprepair.Sequence(fd)
		return err
	})
	return w
}

func (w *wire) repairable() bool { return w.start != sip.Sequence{} }

func (w *wire) sequence() sip.Sequence {
	if !w.repairable() {
		return w.start
	}
	return sip.Sequence{Send: w.start.Send + w.written.Load(), Receive: w.start.Receive + w.read.Load()}
}

// freeze lets nothing more in. Read returns what the kernel has, and then errFrozen.
func (w *wire) freeze() {
	_ = rawconn.Control(w.raw, tcprepair.Deafen)
	w.frozen.Store(true)
	_ = w.SetReadDeadline(time.Now())
}

func (w *wire) Read(p []byte) (int, error) {
	var n int
	var inner error
	receive := func(fd uintptr) {
		frozen := w.frozen.Load()
		n, inner = unix.Read(int(fd), p)
		switch {
		case !errors.Is(inner, unix.EAGAIN):
		case frozen:
			inner = errFrozen
		case !w.hush.over.Load() && w.stream.register.Load() == nil && w.unanswered.Swap(false):
			w.hush.acknowledge(int(fd))
		}
	}
	err := w.raw.Read(func(fd uintptr) bool {
		receive(fd)
		return !errors.Is(inner, unix.EAGAIN)
	})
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
	w.read.Add(uint32(n))
	w.unanswered.Store(true)
	w.hush.heard()
	return n, nil
}

// Write asks the gate before each system call, since a write to a slow peer may take several. Nobody repeats
// a message on a connection, so it waits out a short suspension. A gate that opens again means that nothing
// was taken over; after a fence it never does.
func (w *wire) Write(p []byte) (int, error) {
	site := w.stream.site
	done, giveUp := 0, time.Now().Add(writeTimeout)
	w.unanswered.Store(false)
	for done < len(p) {
		var inner error
		err := w.raw.Write(func(fd uintptr) bool {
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
		if err == nil && errors.Is(inner, errGateClosed) && time.Now().Before(giveUp) && clock.Pause(site.ctx, gatePoll) {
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
	if silently {
		_ = rawconn.Control(w.raw, tcprepair.Silence)
	}
	_ = w.Close()
}
