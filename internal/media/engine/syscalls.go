package engine

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
)

// The calls here never block, so they skip the Go scheduler's bookkeeping, and they allocate nothing.

// sockaddr returns an address in the kernel's form. That of IPv4 takes the first part of it.
func sockaddr(at netip.AddrPort) (raw unix.RawSockaddrInet6) {
	if raw.Port = NetworkOrder(at.Port()); at.Addr().Is4() {
		raw.Family, (*unix.RawSockaddrInet4)(unsafe.Pointer(&raw)).Addr = unix.AF_INET, at.Addr().As4()
	} else {
		raw.Family, raw.Addr = unix.AF_INET6, at.Addr().As16()
	}
	return raw
}

func addrPort(raw *unix.RawSockaddrInet6) netip.AddrPort {
	if raw.Family == unix.AF_INET6 {
		return netip.AddrPortFrom(netip.AddrFrom16(raw.Addr), NetworkOrder(raw.Port))
	}
	return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr), NetworkOrder(raw.Port))
}

// NetworkOrder converts between the machine's byte order and the network's, either way.
func NetworkOrder(n uint16) uint16 {
	var bytes [2]byte
	binary.BigEndian.PutUint16(bytes[:], n)
	return binary.NativeEndian.Uint16(bytes[:])
}

// message is the kernel's mmsghdr.
type message struct {
	header unix.Msghdr
	length uint32
}

// Inbox has slots for a batch of datagrams. It must not be copied.
type Inbox struct {
	messages [BatchSize]message
	vectors  [BatchSize]unix.Iovec
	sources  [BatchSize]unix.RawSockaddrInet6
	buffers  [BatchSize][MaxPayload]byte
}

// Read fills up to count slots from the first on, and returns how many.
func (in *Inbox) Read(fd, first, count int) int {
	if in.vectors[0].Base == nil {
		for i := range in.messages {
			in.vectors[i] = unix.Iovec{Base: &in.buffers[i][0], Len: MaxPayload}
			in.messages[i].header = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&in.sources[i])), Namelen: unix.SizeofSockaddrInet6, Iov: &in.vectors[i], Iovlen: 1}
		}
	}
	slots := in.messages[first : first+count]
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&slots[0])), uintptr(count), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	for i := range n {
		slots[i].header.Namelen = unix.SizeofSockaddrInet6 // The kernel has cut it to fit.
	}
	return int(n)
}

// Datagram returns what Read put in a slot, or nil if it did not fit.
func (in *Inbox) Datagram(slot int) (data []byte, from netip.AddrPort) {
	if in.messages[slot].header.Flags&unix.MSG_TRUNC != 0 {
		Oversize.Inc()
		return nil, from
	}
	return in.buffers[slot][:in.messages[slot].length], addrPort(&in.sources[slot])
}

// SendTo sends one datagram, and counts it if the kernel refuses.
func SendTo(fd int, data []byte, to netip.AddrPort) {
	raw := sockaddr(to)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
		unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6)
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

// Bind binds a socket.
func Bind(fd int, at netip.AddrPort) error {
	return unix.Bind(fd, inet.Sockaddr(at))
}

// Enlarge gives a socket that many calls share room for some tens of milliseconds of their audio, or as
// much of that as the process may have.
func Enlarge(fd int) {
	const size = 4 << 20
	for _, name := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, name, size) // The last two need CAP_NET_ADMIN.
	}
}
