package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
)

// batchSize is the most datagrams that one system call reads or sends. The gate is asked once for those sent.
const batchSize = 16

// udpSocket stays out of Go's poller, which would wake a thread for each datagram even while no goroutine waits.
// Its system calls never block, and are raw, or the runtime would hand the processor on during each.
type udpSocket struct {
	mu sync.RWMutex
	fd int // -1 once it is closed.
}

func listenUDP(local netip.AddrPort, prepare func(fd int) error) (*udpSocket, error) {
	family := unix.AF_INET6
	if local.Addr().Is4() {
		family = unix.AF_INET
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		if err = prepare(fd); err == nil {
			err = unix.Bind(fd, inet.Sockaddr(local))
		}
		if err == nil {
			return &udpSocket{fd: fd}, nil
		}
		err = errors.Join(err, unix.Close(fd))
	}
	return nil, fmt.Errorf("listen udp %s: %w", local, err)
}

// use keeps the descriptor open while f runs.
func (u *udpSocket) use(f func(fd int) error) error {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if u.fd < 0 {
		return net.ErrClosed
	}
	return f(u.fd)
}

// close returns when nothing more can leave.
func (u *udpSocket) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.fd >= 0 {
		_ = unix.Close(u.fd)
		u.fd = -1
	}
}

// batch is what recvmmsg and sendmmsg take.
type batch struct {
	headers [batchSize]struct {
		unix.Msghdr
		length uint32
	}
	vectors [batchSize]unix.Iovec
	peers   [batchSize]peerAddress
}

// set points a place in the batch at a datagram's memory.
func (b *batch) set(i int, data, control []byte) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	h := &b.headers[i].Msghdr
	*h = unix.Msghdr{Name: &b.peers[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1, Control: unsafe.SliceData(control)}
	h.SetControllen(len(control))
}

// transfer makes one of the two system calls for the first count places, and returns how many it has served.
func (b *batch) transfer(call uintptr, fd, count int) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b.headers)), uintptr(count), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// peerAddress is a struct sockaddr_in6, or the shorter sockaddr_in.
type peerAddress [unix.SizeofSockaddrInet6]byte

func (p *peerAddress) get() netip.AddrPort {
	port := binary.BigEndian.Uint16(p[2:])
	if binary.NativeEndian.Uint16(p[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(p[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(p[8:])), port)
}

func (p *peerAddress) set(to netip.AddrPort) {
	*p = peerAddress{}
	binary.BigEndian.PutUint16(p[2:], to.Port())
	if to.Addr().Is4() {
		binary.NativeEndian.PutUint16(p[:], unix.AF_INET)
		*(*[4]byte)(p[4:]) = to.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(p[:], unix.AF_INET6)
		*(*[16]byte)(p[8:]) = to.Addr().As16()
	}
}
