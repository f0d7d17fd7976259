// Package udp shares one socket among many simulated hosts. IP_PKTINFO names the local address of each packet,
// and packets move in batches without allocation.
package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
)

// bufferBytes is asked of the kernel each way. The sending side needs it too: packets for a dead neighbour wait
// in its ARP queue at the socket's expense.
const bufferBytes = 8 << 20

// Socket is a non-blocking socket. It stays out of Go's poller, which would wake a thread for each packet.
type Socket struct {
	fd     int
	port   uint16
	deaf   bool
	unsent atomic.Uint64
}

// AnyAddress opens a socket for every local address, on a free port.
var AnyAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)

// Open binds a socket.
func Open(address netip.AddrPort) (*Socket, error) {
	return open(address, func(int) error { return nil })
}

// spare counts the ports that OpenSpare has tried.
var spare atomic.Uint32

// OpenSpare binds a socket to a free port, from the highest down. A machine with one address needs a port for each
// phone and stream, which is more than the kernel keeps for connections, and would leave those none.
func OpenSpare(address netip.Addr) (*Socket, error) {
	const ports = 1<<16 - 10000
	for range ports {
		socket, err := Open(netip.AddrPortFrom(address, -uint16(spare.Add(1)%ports)-1))
		if !errors.Is(err, unix.EADDRINUSE) {
			return socket, err
		}
	}
	return nil, fmt.Errorf("%s has no free UDP port", address)
}

// OpenDeaf binds a socket that only sends, for a port whose datagrams a Ring receives. Other processes may do the
// same. While it is open the kernel does not answer them with ICMP.
func OpenDeaf(port uint16) (*Socket, error) {
	socket, err := open(netip.AddrPortFrom(netip.IPv4Unspecified(), port), func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			setProgram(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, []bpf.Instruction{bpf.RetConstant{}}))
	})
	if err == nil {
		socket.deaf = true
	}
	return socket, err
}

func setProgram(fd, level, option int, program []bpf.Instruction) error {
	raw, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))}
	return unix.SetsockoptSockFprog(fd, level, option, &filter)
}

func open(address netip.AddrPort, prepare func(fd int) error) (*Socket, error) {
	fd, err := unix.Socket(inet.Family(address.Addr()), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a UDP socket: %w", err)
	}
	level, info := unix.IPPROTO_IP, unix.IP_PKTINFO
	if address.Addr().Is6() {
		level, info = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	}
	err = errors.Join(
		prepare(fd),
		unix.SetsockoptInt(fd, level, info, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes),
		unix.Bind(fd, inet.Sockaddr(address)),
	)
	bound, nameErr := unix.Getsockname(fd)
	if err = errors.Join(err, nameErr); err != nil {
		_ = unix.Close(fd)
		return nil, fmt.Errorf("listen on udp %s: %w", address, err)
	}
	if bound, is6 := bound.(*unix.SockaddrInet6); is6 {
		return &Socket{fd: fd, port: uint16(bound.Port)}, nil
	}
	return &Socket{fd: fd, port: uint16(bound.(*unix.SockaddrInet4).Port)}, nil
}

// Port returns the bound port.
func (s *Socket) Port() uint16 { return s.port }

// Drops counts the packets lost because one of the socket's buffers was full.
func (s *Socket) Drops() uint64 {
	if s.deaf {
		return s.unsent.Load()
	}
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS]) + s.unsent.Load()
}

// Close must not run during any other use of the socket.
func (s *Socket) Close() { _ = unix.Close(s.fd) }
