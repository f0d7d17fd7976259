package tcprepair

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
)

const (
	// largestMSS is the most that TCP_MAXSEG takes.
	largestMSS = 32767
	// ClockLead puts the restored timestamp ahead of anything that the old socket may still send. A peer drops a
	// segment whose timestamp goes back (RFC 7323 §5.3).
	ClockLead = 2 * time.Second
	// firstFlight is how many segments a new socket may surely send without an ACK (RFC 6928 allows 10).
	firstFlight = 4
	// backlogBuffer takes all that a peer may lack, which a new socket's buffer does not.
	backlogBuffer = 208 << 10
)

// Unsent returns the bytes that Restore leaves for its caller to write first. So they go at once, where the
// kernel would wait a second before it repeated them. Bytes that cannot all go in one flight count as sent
// instead, since the kernel ignores an ACK for what it has not sent.
func (state State) Unsent() []byte {
	if len(state.Unacknowledged) > min(firstFlight*state.MSS, int(state.Window.Send)/2) {
		return nil
	}
	return state.Unacknowledged
}

// Restore makes the connection anew, without a packet. Its local address need not be this machine's yet.
// The dialer's Control and keep-alives apply as to any connection.
func Restore(ctx context.Context, dialer net.Dialer, state State) (*net.TCPConn, error) {
	state = state.After(ClockLead)
	control := dialer.Control
	dialer.Control = func(network, address string, raw syscall.RawConn) error {
		if err := control(network, address, raw); err != nil {
			return err
		}
		return rawconn.Control(raw, state.prepare)
	}
	conn, err := dialer.DialTCP(ctx, "tcp", state.Local, state.Remote)
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err == nil {
		err = rawconn.Control(raw, state.complete)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// prepare leaves the socket deaf. It is connected before it has its options, and would read a segment's window without its scale.
func (state State) prepare(fd int) error {
	s := socket{fd: fd, err: errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1), Deafen(fd))}
	s.set(unix.TCP_MAXSEG, min(state.MSS, largestMSS))
	s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.set(unix.TCP_REPAIR_QUEUE, receiveQueue)
	s.set(unix.TCP_QUEUE_SEQ, int(state.Next.Receive))
	s.set(unix.TCP_REPAIR_QUEUE, sendQueue)
	s.set(unix.TCP_QUEUE_SEQ, int(state.Next.Send-uint32(len(state.Unacknowledged))))
	return s.err
}

func (state State) complete(fd int) error {
	s := socket{fd: fd}
	s.setBytes(unix.TCP_REPAIR_OPTIONS, state.options())
	s.set(unix.TCP_TIMESTAMP, int(state.timestamp()))
	window, err := binary.Append(nil, binary.NativeEndian, state.Window)
	s.setBytes(unix.TCP_REPAIR_WINDOW, window)
	if err = errors.Join(err, s.err); err != nil {
		return err
	}
	if len(state.Unacknowledged) > len(state.Unsent()) {
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, backlogBuffer); err != nil {
			return err
		}
		// Their ACK echoes the last holder's clock, and so seems ClockLead late. Before Linux 6.15 this is refused, and
		// what the peer lacks is repeated some seconds later.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(time.Second.Milliseconds()))
	}
	// In repair mode the bytes count as sent, so the peer may acknowledge them, and otherwise gets them again.
	for rest := state.Unacknowledged[len(state.Unsent()):]; len(rest) > 0; {
		n, err := unix.Write(fd, rest)
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	Track(state.Local, state.Remote) // Only now, since until the socket was there the kernel may have answered a segment with a reset.
	return errors.Join(s.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP), Hear(fd))
}

// options returns the list for TCP_REPAIR_OPTIONS.
func (state State) options() (list []byte) {
	add := func(code, value uint32) {
		list = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(list, code), value)
	}
	if state.Options&hasTimestamps != 0 {
		add(unix.TCPOPT_TIMESTAMP, 0)
	}
	if state.Options&hasSACK != 0 {
		add(unix.TCPOPT_SACK_PERMITTED, 0)
	}
	// A new socket has chosen a scale of its own, so scales of 0 are set for a peer that does not scale.
	var scales uint32
	if state.Options&hasScaling != 0 {
		scales = uint32(state.Scales&0xf) | uint32(state.Scales>>4)<<16
	}
	add(unix.TCPOPT_WINDOW, scales)
	return list
}

// timestamp returns the value for TCP_TIMESTAMP. Since Linux 6.7 its low bit makes the clock count microseconds.
func (state State) timestamp() uint32 {
	if state.Options&hasMicroseconds != 0 {
		return state.Clock | 1
	}
	return state.Clock &^ 1
}
