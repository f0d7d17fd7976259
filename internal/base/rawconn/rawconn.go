// Package rawconn gives access to the descriptor under a socket.
package rawconn

import (
	"errors"
	"syscall"
)

// Control calls use with the socket's descriptor, and returns its error or that of a closed socket.
func Control(raw syscall.RawConn, use func(fd int) error) error {
	var inner error
	outer := raw.Control(func(fd uintptr) { inner = use(int(fd)) })
	return errors.Join(outer, inner)
}
