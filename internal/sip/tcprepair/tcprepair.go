// Package tcprepair takes an established TCP connection out of one Linux kernel and puts it into another,
// unnoticed by the peer. Everything but Deafen needs CAP_NET_ADMIN.
package tcprepair

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
)

// The values of TCP_REPAIR_QUEUE.
const (
	receiveQueue = 1
	sendQueue    = 2
)

// The fields of struct tcp_info that package unix leaves out or does not name.
const (
	infoState, infoOptions, infoScales = 0, 5, 6

	established = 1

	hasTimestamps, hasSACK, hasScaling = 1, 2, 4
)

const (
	// largestMSS is the most that TCP_MAXSEG takes.
	largestMSS = 32767
	// clockLead puts the restored timestamp clock, which counts milliseconds, ahead of anything that the old
	// socket may still send. A peer drops a segment whose timestamp goes back (RFC 7323 §5.3).
	clockLead = 2000
)

// State is a connection from which everything received has been read.
type State struct {
	Local  netip.AddrPort `cbor:"1,keyasint"`
	Remote netip.AddrPort `cbor:"2,keyasint"`
	Next   sip.Sequence   `cbor:"3,keyasint"`
	// Unacknowledged are the last bytes before Next.Send.
	Unacknowledged []byte `cbor:"4,keyasint,omitempty"`
	Options        uint8  `cbor:"5,keyasint"`
	Scales         uint8  `cbor:"6,keyasint"`
	MSS            int    `cbor:"7,keyasint"`
	Clock          int    `cbor:"8,keyasint"`
	Window         window `cbor:"9,keyasint"`
}

// window is struct tcp_repair_window.
type window [20]byte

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

// leaveRepair also sets SO_REUSEADDR, which the kernel clears, and without which nothing could listen on the port.
func (s *socket) leaveRepair() error {
	return errors.Join(s.err,
		unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
}

// Sequence returns the numbers of the next bytes to write and to read. Nothing else may use the socket meanwhile.
func Sequence(fd int) (sip.Sequence, error) {
	s := socket{fd: fd}
	if s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON); s.err != nil {
		return sip.Sequence{}, s.err
	}
	at := s.next()
	at.Receive -= uint32(s.queued(unix.SIOCINQ))
	if err := s.leaveRepair(); err != nil {
		return sip.Sequence{}, err
	}
	return at, nil
}

// Deafen makes the kernel drop what comes for a socket without a word, so that the peer sends it again. On a
// listener that includes segments of connections which it does not know, and would otherwise reset.
// It works by asking for a TTL that nothing has once it has passed a router (RFC 5082).
func Deafen(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 255) }

// Silence makes the socket's close send nothing.
func Silence(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
}

// Save reads the state of a connection that has been deafened and read dry. After success the connection
// can only be closed, which sends nothing.
func Save(conn *net.TCPConn) (State, error) {
	state := State{Local: conn.LocalAddr().(*net.TCPAddr).AddrPort(), Remote: conn.RemoteAddr().(*net.TCPAddr).AddrPort()}
	raw, err := conn.SyscallConn()
	if err == nil {
		err = rawconn.Control(raw, state.read)
	}
	return state, err
}

func (state *State) read(fd int) error {
	s := socket{fd: fd}
	var info [8]byte
	s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.getBytes(unix.TCP_INFO, info[:])
	s.getBytes(unix.TCP_REPAIR_WINDOW, state.Window[:])
	state.Options, state.Scales = info[infoOptions], info[infoScales]
	state.MSS, state.Clock, state.Next = s.get(unix.TCP_MAXSEG), s.get(unix.TCP_TIMESTAMP), s.next()
	if unread := s.queued(unix.SIOCINQ); s.err == nil && (unread > 0 || info[infoState] != established) {
		s.err = fmt.Errorf("the connection is in state %d with %d bytes unread", info[infoState], unread)
	}
	if waiting := s.queued(unix.SIOCOUTQ); waiting > 0 {
		// The queue's first segment may have been acknowledged in part, and is read whole.
		var n int
		queue := make([]byte, waiting+1<<16)
		if n, _, s.err = unix.Recvfrom(fd, queue, unix.MSG_PEEK|unix.MSG_DONTWAIT); s.err == nil {
			state.Unacknowledged = queue[:n:n]
		}
	}
	if s.err != nil {
		return s.leaveRepair()
	}
	return nil
}

// Restore makes the connection anew, without a packet. Its local address need not be this machine's yet.
// The dialer's Control and keep-alives apply as to any connection.
func Restore(ctx context.Context, dialer net.Dialer, state State) (*net.TCPConn, error) {
	control := dialer.Control
	dialer.Control = func(network, address string, raw syscall.RawConn) error {
		if err := control(network, address, raw); err != nil {
			return err
		}
		return rawconn.Control(raw, state.prepare)
	}
	conn, err := dialer.DialTCP(ctx, "tcp4", state.Local, state.Remote)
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

func (state *State) prepare(fd int) error {
	s := socket{fd: fd, err: unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1)}
	s.set(unix.TCP_MAXSEG, min(state.MSS, largestMSS))
	s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.set(unix.TCP_REPAIR_QUEUE, receiveQueue)
	s.set(unix.TCP_QUEUE_SEQ, int(state.Next.Receive))
	s.set(unix.TCP_REPAIR_QUEUE, sendQueue)
	s.set(unix.TCP_QUEUE_SEQ, int(state.Next.Send-uint32(len(state.Unacknowledged))))
	return s.err
}

func (state *State) complete(fd int) error {
	var options []byte
	add := func(flag uint8, code, value uint32) {
		if state.Options&flag != 0 {
			options = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(options, code), value)
		}
	}
	add(hasTimestamps, unix.TCPOPT_TIMESTAMP, 0)
	add(hasSACK, unix.TCPOPT_SACK_PERMITTED, 0)
	add(hasScaling, unix.TCPOPT_WINDOW, uint32(state.Scales&0xf)|uint32(state.Scales>>4)<<16)
	s := socket{fd: fd}
	if len(options) > 0 {
		s.setBytes(unix.TCP_REPAIR_OPTIONS, options)
	}
	s.set(unix.TCP_TIMESTAMP, state.Clock+clockLead)
	s.setBytes(unix.TCP_REPAIR_WINDOW, state.Window[:])
	if s.err != nil {
		return s.err
	}
	// In repair mode the bytes count as sent, so the peer may acknowledge them, and otherwise gets them again.
	for rest := state.Unacknowledged; len(rest) > 0; {
		n, err := unix.Write(fd, rest)
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	return s.leaveRepair()
}
