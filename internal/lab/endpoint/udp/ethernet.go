package udp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A frame is | Ethernet 14 | IPv4 20 | UDP 8 | payload |.
const (
	ipAt      = 14
	udpAt     = ipAt + 20
	payloadAt = udpAt + 8
)

// Ethernet sends datagrams as whole frames to neighbours on one link, which spares the kernel a route lookup and
// the IP layer for each. It needs CAP_NET_RAW, and is used by one goroutine.
type Ethernet struct {
	socket *Socket
	frames *Batch
	link   int
	// changes tells of the kernel's neighbour table. It is read before each round of sending, so frames follow a
	// moved address as soon as the kernel's own packets do.
	changes    int
	buffer     []byte
	neighbours map[[4]byte][6]byte
}

// OpenEthernet prepares batches of count payloads of up to size bytes for the named interface.
func OpenEthernet(name string, count, size int) (*Ethernet, error) {
	link, err := net.InterfaceByName(name)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", name, err)
	}
	const flags = unix.SOCK_RAW | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	fd, packetErr := unix.Socket(unix.AF_PACKET, flags, 0) // Protocol 0 receives nothing.
	changes, netlinkErr := unix.Socket(unix.AF_NETLINK, flags, unix.NETLINK_ROUTE)
	e := &Ethernet{
		socket: &Socket{fd: fd}, frames: NewBatch(count, payloadAt+size), link: link.Index,
		changes: changes, buffer: make([]byte, unix.Getpagesize()),
	}
	if err = errors.Join(packetErr, netlinkErr); err == nil {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes),
			unix.Bind(fd, &unix.SockaddrLinklayer{Ifindex: link.Index}),
			unix.Bind(changes, &unix.SockaddrNetlink{Groups: unix.RTMGRP_NEIGH}),
			e.list(),
		)
	}
	if err != nil {
		e.Close()
		return nil, fmt.Errorf("send frames on %s: %w", name, err)
	}
	for i := range e.frames.slots {
		const version4, dontFragment, timeToLive = 0x45, 0x40, 64
		h, frame := &e.frames.headers[i], e.frames.slots[i].data
		h.Name, h.Namelen, h.Control, h.Controllen = nil, 0, nil, 0
		copy(frame[6:], link.HardwareAddr)
		binary.BigEndian.PutUint16(frame[12:], unix.ETH_P_IP)
		frame[ipAt], frame[ipAt+6], frame[ipAt+8], frame[ipAt+9] = version4, dontFragment, timeToLive, unix.IPPROTO_UDP
	}
	return e, nil
}

func (e *Ethernet) list() error {
	e.neighbours = map[[4]byte][6]byte{}
	neighbours, err := netlink.NeighList(e.link, unix.AF_INET)
	for i := range neighbours {
		e.note(&neighbours[i])
	}
	return err
}

func (e *Ethernet) note(neighbour *netlink.Neigh) {
	const usable = netlink.NUD_REACHABLE | netlink.NUD_STALE | netlink.NUD_DELAY | netlink.NUD_PROBE | netlink.NUD_PERMANENT
	ip := neighbour.IP.To4()
	switch {
	case ip == nil || neighbour.LinkIndex != e.link:
	case neighbour.State&usable != 0 && len(neighbour.HardwareAddr) == 6:
		e.neighbours[[4]byte(ip)] = [6]byte(neighbour.HardwareAddr)
	default:
		delete(e.neighbours, [4]byte(ip))
	}
}

// Refresh takes in the changes to the neighbour table.
func (e *Ethernet) Refresh() {
	for {
		n, err := unix.Read(e.changes, e.buffer)
		if errors.Is(err, unix.ENOBUFS) {
			_ = e.list() // Changes were missed. Addresses that a failure leaves unknown go by the socket.
			continue
		}
		if err != nil {
			return
		}
		messages, _ := syscall.ParseNetlinkMessage(e.buffer[:n])
		for _, message := range messages {
			if neighbour, err := netlink.NeighDeserialize(message.Data); err == nil {
				if message.Header.Type == unix.RTM_DELNEIGH {
					neighbour.State = netlink.NUD_NONE
				}
				e.note(neighbour)
			}
		}
	}
}

// Add queues a datagram, without a UDP checksum (RFC 768). It returns false if the kernel knows no neighbour at that
// address; sending the datagram on a socket then makes it ask.
func (e *Ethernet) Add(payload []byte, from, to netip.AddrPort) bool {
	source, destination := from.Addr().As4(), to.Addr().As4()
	mac, known := e.neighbours[destination]
	if !known {
		return false
	}
	s := &e.frames.slots[e.frames.queued]
	length := payloadAt + copy(s.data[payloadAt:], payload)
	copy(s.data, mac[:])
	ip, udp := s.data[ipAt:udpAt], s.data[udpAt:]
	binary.BigEndian.PutUint16(ip[2:], uint16(length-ipAt))
	copy(ip[12:], source[:])
	copy(ip[16:], destination[:])
	binary.BigEndian.PutUint16(ip[10:], 0)
	binary.BigEndian.PutUint16(ip[10:], checksum(ip))
	binary.BigEndian.PutUint16(udp, from.Port())
	binary.BigEndian.PutUint16(udp[2:], to.Port())
	binary.BigEndian.PutUint16(udp[4:], uint16(length-udpAt))
	s.vector.SetLen(length)
	e.frames.queue(e.socket)
	return true
}

// checksum is that of RFC 1071.
func checksum(header []byte) uint16 {
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[i:]))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}

// Flush sends the queued frames.
func (e *Ethernet) Flush() { e.frames.Flush(e.socket) }

// Drops counts the frames lost because the socket's buffer was full. Any goroutine may call it.
func (e *Ethernet) Drops() uint64 { return e.socket.Drops() }

// Close frees the sockets.
func (e *Ethernet) Close() {
	e.socket.Close()
	_ = unix.Close(e.changes)
}
