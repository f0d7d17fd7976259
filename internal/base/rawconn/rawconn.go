// Package rawconn gives access to the descriptor under a socket.
package rawconn

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Control calls use with the socket's descriptor, and returns its error or that of a closed socket.
func Control(raw syscall.RawConn, use func(fd int) error) error {
	var inner error
	outer := raw.Control(func(fd uintptr) { inner = use(int(fd)) })
	return errors.Join(outer, inner)
}

// GiveUpAfter fails a TCP connection whose data has not been taken for that long. Zero leaves that to the kernel, which waits
// 15 minutes. A listener's connections inherit it.
func GiveUpAfter(raw syscall.RawConn, silence time.Duration) error {
	return Control(raw, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silence.Milliseconds()))
	})
}
