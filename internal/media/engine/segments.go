package engine

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Coalesced lets the kernel hand over a run of one sender's datagrams as one (generic receive offload).
var Coalesced = Option{unix.IPPROTO_UDP, unix.UDP_GRO, 1}

// Stamped has the kernel say when each datagram arrived.
var Stamped = Option{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1}

// runControls are a run's control messages, in the kernel's order. A single datagram has no segments.
type runControls struct {
	stamp                unix.Cmsghdr
	seconds, nanoseconds int64
	segments             segmentSize[int32]
}

// segmentSize is the control message that gives the size of each datagram in a run, all but the last.
type segmentSize[T uint16 | int32] struct {
	header unix.Cmsghdr
	size   T
}

// SendSegments sends data as datagrams of the given size, and reports whether the kernel took them.
func SendSegments(fd int, data []byte, size int, to netip.AddrPort) bool {
	control := segmentSize[uint16]{unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(size)}
	control.header.SetLen(unix.CmsgLen(2))
	raw, vector := sockaddr(to), unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	header := unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&raw)), Namelen: unix.SizeofSockaddrInet4, Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control)),
	}
	header.SetControllen(int(unsafe.Sizeof(control)))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	return errno == 0
}

// RunsAtOnce is the number of slots in Runs.
const RunsAtOnce = 8

// Runs reads a socket that is Coalesced and Stamped. It must not be copied.
type Runs struct {
	messages [RunsAtOnce]message
	vectors  [RunsAtOnce]unix.Iovec
	controls [RunsAtOnce]runControls
	// The extra cache line keeps the slots' beginnings from competing for one set of the cache.
	buffers [RunsAtOnce][1<<16 + 64]byte
}

// Read fills the slots, and returns how many.
func (r *Runs) Read(fd int) int {
	for i := range r.messages {
		r.vectors[i] = unix.Iovec{Base: &r.buffers[i][0], Len: 1 << 16}
		r.messages[i].header = unix.Msghdr{Iov: &r.vectors[i], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.controls[i]))}
		r.messages[i].header.SetControllen(int(unsafe.Sizeof(r.controls[i])))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&r.messages[0])), RunsAtOnce, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// Run returns what Read put in a slot: datagrams of the given size, of which the last may be shorter.
func (r *Runs) Run(slot int) (data []byte, size int) {
	m := &r.messages[slot]
	if size = int(m.length); uintptr(m.header.Controllen) > unsafe.Offsetof(r.controls[slot].segments) {
		size = int(r.controls[slot].segments.size)
	}
	return r.buffers[slot][:m.length], max(1, size)
}

// Arrived returns when what is in a slot reached the machine.
func (r *Runs) Arrived(slot int) time.Time {
	return time.Unix(r.controls[slot].seconds, r.controls[slot].nanoseconds)
}
