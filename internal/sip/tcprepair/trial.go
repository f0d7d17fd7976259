package tcprepair

import (
	"context"
	"errors"
	"net"
	"syscall"

	"stayline/internal/base/rawconn"
)

// Try moves one end of a connection on the loopback interface to a new socket, and sends a byte from there.
// A kernel in FIPS mode fails it, since it has no signatures for Deafen.
func Try(ctx context.Context) error {
	pair, err := rawconn.NewPair(ctx)
	if err != nil {
		return err
	}
	defer pair.Close()
	state, err := Describe(pair.Near)
	if err != nil {
		return err
	}
	raw, err := pair.Near.SyscallConn()
	if err != nil {
		return err
	}
	if err := errors.Join(rawconn.Control(raw, Silence), pair.Near.Close()); err != nil {
		return err
	}
	adopted, err := Restore(ctx, net.Dialer{Control: func(string, string, syscall.RawConn) error { return nil }}, state)
	if err != nil {
		return err
	}
	defer adopted.Close()
	if _, err := adopted.Write([]byte{0}); err != nil {
		return err
	}
	_, err = pair.Far.Read(make([]byte, 1))
	return err
}
