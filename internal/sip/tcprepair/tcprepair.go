// Package tcprepair takes an established TCP connection out of one Linux kernel and puts it into another,
// unnoticed by the peer. Everything but Deafen and Hear needs CAP_NET_ADMIN.
package tcprepair

import (
	"crypto/rand"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
)

// The fields of struct tcp_info that package unix leaves out or does not name.
const (
	infoOptions, infoScales = 5, 6

	hasTimestamps, hasSACK, hasScaling, hasMicroseconds = 1, 2, 4, 64
)

// State is a connection from which everything received has been read.
type State struct {
	Local  netip.AddrPort `cbor:"1,keyasint"`
	Remote netip.AddrPort `cbor:"2,keyasint"`
	Next   sip.Sequence   `cbor:"3,keyasint"`
	// Unacknowledged are the last bytes before Next.Send. The peer may have them or not.
	Unacknowledged []byte `cbor:"4,keyasint,omitempty"`
	Options        uint8  `cbor:"5,keyasint"`
	Scales         uint8  `cbor:"6,keyasint"`
	MSS            int    `cbor:"7,keyasint"`
	// Clock is the timestamp (RFC 7323 §3).
	Clock  uint32 `cbor:"8,keyasint"`
	Window window `cbor:"9,keyasint"`
}

// window is struct tcp_repair_window.
type window struct {
	// UpdatedAt is the sequence number of the peer's last segment that set Send.
	UpdatedAt         uint32 `cbor:"1,keyasint"`
	Send              uint32 `cbor:"2,keyasint"`
	LargestSend       uint32 `cbor:"3,keyasint"`
	Receive           uint32 `cbor:"4,keyasint"`
	ReceiveMeasuredAt uint32 `cbor:"5,keyasint"`
}

// At returns the state of the same connection at other offsets, as far as that can be known without its socket.
// The peer's next segment corrects the windows.
func (state State) At(next sip.Sequence, unacknowledged []byte) State {
	const usualWindow = 0xffff
	state.Next, state.Unacknowledged = next, unacknowledged
	state.Window.UpdatedAt, state.Window.ReceiveMeasuredAt = next.Receive-1, next.Receive
	state.Window.Send, state.Window.Receive = max(state.Window.LargestSend, 1), usualWindow
	state.Window.LargestSend = state.Window.Send
	return state
}

// After returns the state with its clock moved on.
func (state State) After(elapsed time.Duration) State {
	tick := time.Millisecond
	if state.Options&hasMicroseconds != 0 {
		tick = time.Microsecond
	}
	state.Clock += uint32(elapsed / tick)
	return state
}

// Describe returns a connection's options, and the numbers of the next bytes to write and to read. Nothing else
// may use the socket meanwhile, but data may arrive.
func Describe(conn *net.TCPConn) (State, error) {
	state := State{Local: conn.LocalAddr().(*net.TCPAddr).AddrPort(), Remote: conn.RemoteAddr().(*net.TCPAddr).AddrPort()}
	raw, err := conn.SyscallConn()
	if err != nil {
		return State{}, err
	}
	err = rawconn.Control(raw, func(fd int) error {
		s := socket{fd: fd}
		if s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON); s.err != nil {
			return s.err
		}
		var info [8]byte
		s.getBytes(unix.TCP_INFO, info[:])
		state.Options, state.Scales = info[infoOptions], info[infoScales]
		state.MSS, state.Clock, state.Window = s.get(unix.TCP_MAXSEG), uint32(s.get(unix.TCP_TIMESTAMP)), s.window()
		var unread int
		state.Next, unread = s.unread()
		state.Next.Receive -= uint32(unread)
		return s.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP)
	})
	if err != nil {
		return State{}, err
	}
	return state, nil
}

// PeerIsPast reports whether the peer has shown that it sent bytes beyond an offset. It also provokes an ACK, which
// shows that for the next call. Nothing else may use the socket meanwhile.
func PeerIsPast(fd int, offset uint32) (bool, error) {
	s := socket{fd: fd}
	s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	past := int32(s.window().UpdatedAt-offset) > 0
	return past && s.err == nil, s.leaveRepair(unix.TCP_REPAIR_OFF)
}

// CountAsSent moves what waits in the send queue on as far as the windows allow, without a packet, so that it is
// retransmitted. Nothing else may use the socket meanwhile.
func CountAsSent(fd int) error {
	s := socket{fd: fd}
	s.set(unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	s.set(unix.TCP_REPAIR_QUEUE, sendQueue)
	s.set(unix.TCP_NODELAY, 1)
	return s.leaveRepair(unix.TCP_REPAIR_OFF_NO_WP)
}

// Deafen makes the kernel drop what comes for a socket without a word, so that the peer sends it again. On a
// listener that includes segments of connections which it does not know, and would otherwise reset.
// It works by asking for a signature whose key nobody has (RFC 2385). The peer may drop what is sent from then on.
func Deafen(fd int) error {
	signature := anyPeer(fd)
	signature.Keylen = uint16(copy(signature.Key[:], rand.Text()))
	return unix.SetsockoptTCPMD5Sig(fd, unix.IPPROTO_TCP, unix.TCP_MD5SIG_EXT, signature)
}

// Prepare keeps Deafen quick until release is called. For a machine's first signature, the kernel rewrites its own code.
func Prepare() (release func()) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return func() {}
	}
	_ = Deafen(fd)
	return func() { _ = unix.Close(fd) }
}

// Hear undoes Deafen.
func Hear(fd int) error {
	return unix.SetsockoptTCPMD5Sig(fd, unix.IPPROTO_TCP, unix.TCP_MD5SIG_EXT, anyPeer(fd))
}

func anyPeer(fd int) *unix.TCPMD5Sig {
	family, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN) // The next call fails too.
	return &unix.TCPMD5Sig{Addr: unix.SockaddrStorage{Family: uint16(family)}, Flags: unix.TCP_MD5SIG_FLAG_PREFIX}
}

// Silence makes the socket's close send nothing.
func Silence(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
}
