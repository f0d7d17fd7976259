package sockets

import (
	"hash/crc32"
	"net/netip"

	"golang.org/x/sys/unix"

	"stayline/internal/base/rawconn"
	"stayline/internal/media/engine"
)

// overhearing is the part of a socket that takes whole IP packets for every audio port of an address. It is kept under port 0.
type overhearing struct {
	audio   func(datagram []byte) (engine.Packet, bool)
	lastSum uint32 // Of the packet before.
}

// Overhear takes in the audio of an address that is on no interface and has no sockets, until the next Hold or Forget.
// It needs CAP_NET_RAW. The function finds the audio in an IP packet.
func (e *Engine) Overhear(ip netip.Addr, audio func(datagram []byte) (engine.Packet, bool)) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := &socket{local: netip.AddrPortFrom(ip, 0), overhearing: &overhearing{audio: audio}}
	if e.sockets.Get(s.local) != nil {
		return nil
	}
	conn, err := rawconn.Overhear(ip, engine.MaxPayload)
	if err != nil {
		return err
	}
	defer conn.Close() // The lane polls a copy, so that the runtime does not.
	raw, err := conn.SyscallConn()
	if err == nil {
		err = rawconn.Control(raw, func(fd int) (err error) { s.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); return err })
	}
	if err != nil {
		return err
	}
	engine.Enlarge(s.fd)
	e.sockets.Set(s.local, s)
	e.count++
	if err = e.lanes[0].watch(s.fd, s.local, unix.EPOLLIN); err != nil { // One read need not empty it.
		e.shut(s)
	}
	return err
}

func (e *Engine) stopOverhearing(ip netip.Addr) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if s := e.sockets.Get(netip.AddrPortFrom(ip, 0)); s != nil {
		e.shut(s)
	}
}

// unwrap returns the audio in an IP packet. That comes once for each interface that it passes, such as a bond and its VLAN.
func (o *overhearing) unwrap(datagram []byte) (engine.Packet, bool) {
	before := o.lastSum
	o.lastSum = crc32.ChecksumIEEE(datagram)
	p, ok := o.audio(datagram)
	return p, ok && o.lastSum != before
}
