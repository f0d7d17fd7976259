package engine

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls here never block, so they skip the Go scheduler's bookkeeping, and they allocate nothing.

// Sockaddr returns an IPv4 address in the kernel's form.
func Sockaddr(at netip.AddrPort) unix.RawSockaddrInet4 {
	return unix.RawSockaddrInet4{Family: unix.AF_INET, Port: NetworkOrder(at.Port()), Addr: at.Addr().As4()}
}

func addrPort(raw *unix.RawSockaddrInet4) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(raw.Addr), NetworkOrder(raw.Port))
}

// NetworkOrder converts between the machine's byte order and the network's, either way.
func NetworkOrder(n uint16) uint16 {
	var bytes [2]byte
	binary.BigEndian.PutUint16(bytes[:], n)
	return binary.NativeEndian.Uint16(bytes[:])
}

// ReceiveFrom reads one datagram. Its size is the whole datagram's, even if the buffer is shorter.
func ReceiveFrom(fd int, buffer []byte) (size int, from netip.AddrPort, ok bool) {
	var raw unix.RawSockaddrInet4
	length := uint32(unix.SizeofSockaddrInet4)
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_TRUNC, uintptr(unsafe.Pointer(&raw)), uintptr(unsafe.Pointer(&length)))
	return int(n), addrPort(&raw), errno == 0
}

// SendTo sends one datagram, and counts it if the kernel refuses.
func SendTo(fd int, data []byte, to netip.AddrPort) {
	raw := Sockaddr(to)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
		unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet4)
	if errno != 0 {
		Unsent.Inc()
	}
}

// Option is a socket option with an integer value.
type Option struct{ Level, Name, Value int }

// Expedited asks routers to forward a socket's packets as voice (RFC 4594 §4.1).
var Expedited = Option{unix.IPPROTO_IP, unix.IP_TOS, ExpeditedTOS}

// ExpeditedTOS is the IP header's byte for the code point EF.
const ExpeditedTOS = 46 << 2

// Socket opens a non-blocking socket, ties it to the lease with mark, and sets its options.
func Socket(domain, kind, protocol int, mark func(fd uintptr) error, options ...Option) (int, error) {
	fd, err := unix.Socket(domain, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, protocol)
	if err != nil {
		return -1, err
	}
	err = mark(uintptr(fd))
	for _, option := range options {
		if err == nil {
			err = unix.SetsockoptInt(fd, option.Level, option.Name, option.Value)
		}
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// Bind binds an IPv4 socket.
func Bind(fd int, at netip.AddrPort) error {
	return unix.Bind(fd, &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())})
}

// Enlarge gives a socket that many calls share room for some tens of milliseconds of their audio, or as
// much of that as the process may have.
func Enlarge(fd int) {
	const size = 4 << 20
	for _, name := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, name, size) // The last two need CAP_NET_ADMIN.
	}
}
