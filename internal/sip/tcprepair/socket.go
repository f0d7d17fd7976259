package tcprepair

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/sip"
)

// The values of TCP_REPAIR_QUEUE.
const (
	receiveQueue = 1
	sendQueue    = 2
)

// socket keeps the first error of a series of calls, and makes none after it.
type socket struct {
	fd  int
	err error
}

func (s *socket) set(option, value int) {
	if s.err == nil {
		s.err = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, option, value)
	}
}

func (s *socket) setBytes(option int, value []byte) {
	if s.err == nil {
		s.err = unix.SetsockoptString(s.fd, unix.IPPROTO_TCP, option, string(value))
	}
}

func (s *socket) get(option int) (value int) {
	if s.err == nil {
		value, s.err = unix.GetsockoptInt(s.fd, unix.IPPROTO_TCP, option)
	}
	return value
}

func (s *socket) getBytes(option int, value []byte) {
	if s.err != nil {
		return
	}
	size := uint32(len(value))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.IPPROTO_TCP, uintptr(option),
		uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		s.err = errno
	}
}

func (s *socket) queued(request uint) (bytes int) {
	if s.err == nil {
		bytes, s.err = unix.IoctlGetInt(s.fd, request)
	}
	return bytes
}

// next returns the numbers after the last bytes written and received, and leaves the send queue selected.
func (s *socket) next() (at sip.Sequence) {
	s.set(unix.TCP_REPAIR_QUEUE, receiveQueue)
	at.Receive = uint32(s.get(unix.TCP_QUEUE_SEQ))
	s.set(unix.TCP_REPAIR_QUEUE, sendQueue)
	at.Send = uint32(s.get(unix.TCP_QUEUE_SEQ))
	return at
}

// unread returns next and the bytes that wait to be read, as they were at one moment.
func (s *socket) unread() (at sip.Sequence, bytes int) {
	for bytes = s.queued(unix.SIOCINQ); ; {
		before := bytes
		if at, bytes = s.next(), s.queued(unix.SIOCINQ); bytes == before || s.err != nil {
			return at, bytes
		}
	}
}

func (s *socket) window() (w window) {
	s.getBytes(unix.TCP_REPAIR_WINDOW, unsafe.Slice((*byte)(unsafe.Pointer(&w)), unsafe.Sizeof(w)))
	return w
}

// leaveRepair also sets SO_REUSEADDR, which the kernel clears, and without which nothing could listen on the port.
func (s *socket) leaveRepair(how int) error {
	return errors.Join(s.err,
		unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, how),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
}
