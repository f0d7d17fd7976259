package priority

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two for programs such as this (https://go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// Bell is what a raised goroutine waits on. A channel would wake it through an ordinary thread, and Go's poller
// may go unconsulted for 10 ms in a busy process.
type Bell struct {
	event *os.File // An eventfd; as a File it is safe to write after Close.
	fds   []unix.PollFd
}

// NewBell returns a bell that also rings while any of the descriptors can be read.
func NewBell(readable ...int) (*Bell, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("eventfd: %w", err)
	}
	b := &Bell{event: os.NewFile(uintptr(fd), "eventfd")}
	for _, fd := range append([]int{fd}, readable...) {
		b.fds = append(b.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	}
	return b, nil
}

// Ring ends the present Wait, or else the next. Any goroutine may call it.
func (b *Bell) Ring() {
	_, _ = b.event.Write(binary.NativeEndian.AppendUint64(nil, 1)) // Fails only after Close.
}

// Wait returns when the bell rings, at the timeout (unless nil), or at a signal. It is for one goroutine.
func (b *Bell) Wait(timeout *unix.Timespec) {
	b.fds[0].Revents = 0
	if block(&b.fds[0], len(b.fds), timeout); b.fds[0].Revents != 0 {
		_, _ = b.event.Read(make([]byte, 8)) // Resets the counter.
	}
}

// Close comes after the last Wait.
func (b *Bell) Close() { _ = b.event.Close() }

// block gives up the goroutine's processor at once. From an ordinary system call the runtime's monitor would have
// to take it, and each time that the monitor does, it wakes some sixty times before it slows down again.
// The stack must not grow meanwhile.
//
//go:nosplit
//go:norace
func block(fds *unix.PollFd, count int, timeout *unix.Timespec) {
	entersyscallblock()
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), uintptr(count), uintptr(unsafe.Pointer(timeout)), 0, 0, 0)
	exitsyscall()
}
