package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"stayline/audit/history"
)

// listenForAudio has the kernel date each packet. A reader that is kept from its socket would otherwise take what has
// waited there for a gap and then for stale audio.
func listenForAudio(address netip.Addr) (*net.UDPConn, error) {
	conn, err := listen(address)
	if err != nil {
		return nil, err
	}
	raw, _ := conn.SyscallConn() // it fails only without a socket
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	if err = errors.Join(err, closed); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// readAudio returns the next packet of such a socket, and when it arrived.
func readAudio(conn *net.UDPConn, buffer []byte) (packet []byte, from netip.AddrPort, at history.Time, err error) {
	var control struct {
		unix.Cmsghdr
		unix.Timespec
	}
	encoded := make([]byte, binary.Size(control))
	n, length, _, from, err := conn.ReadMsgUDPAddrPort(buffer, encoded)
	if err == nil {
		err = binary.Read(bytes.NewReader(encoded[:length]), binary.NativeEndian, &control)
	}
	return buffer[:max(n, 0)], from, history.At(time.Unix(control.Unix())), err
}
