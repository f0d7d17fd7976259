package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Ethernet sends datagrams as whole frames to neighbours on one link, which spares the kernel a route lookup and
// the IP layer for each. If the link is a bridge with a static entry for a neighbour, its frames go straight to that
// port. It needs CAP_NET_RAW, and is used by one goroutine.
type Ethernet struct {
	socket      *Socket
	link        *net.Interface
	count, size int
	// changes tells of the kernel's routes, neighbours and forwarding tables. It is read before each round of sending, so
	// frames follow a moved address as soon as the kernel's own packets do.
	changes    int
	buffer     []byte
	neighbours map[[4]byte]*station
	stations   map[[6]byte]*station
	via        map[[4]byte][4]byte // The neighbour to which each route of a single address leads.
}

// station is an Ethernet address. Its frames leave together, since the receiver's queue then stays in our cache.
type station struct {
	way    unix.RawSockaddrLinklayer
	frames *Batch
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
	e := &Ethernet{socket: &Socket{fd: fd}, link: link, count: count, size: size, changes: changes, buffer: make([]byte, unix.Getpagesize())}
	if err = errors.Join(packetErr, netlinkErr); err == nil {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes),
			unix.Bind(changes, &unix.SockaddrNetlink{Groups: unix.RTMGRP_NEIGH | unix.RTMGRP_IPV4_ROUTE}),
			e.list(),
		)
	}
	if err != nil {
		e.Close()
		return nil, fmt.Errorf("send frames on %s: %w", name, err)
	}
	return e, nil
}

func (e *Ethernet) list() error {
	e.neighbours, e.stations = map[[4]byte]*station{}, map[[6]byte]*station{}
	neighbours, err := netlink.NeighList(e.link.Index, unix.AF_INET)
	ports, portsErr := netlink.NeighList(0, unix.AF_BRIDGE)
	for _, entry := range append(neighbours, ports...) {
		e.note(&entry)
	}
	e.via = map[[4]byte][4]byte{}
	table, routesErr := syscall.NetlinkRIB(unix.RTM_GETROUTE, unix.AF_INET)
	e.take(table)
	return errors.Join(err, portsErr, routesErr)
}

// take follows the kernel's reports.
func (e *Ethernet) take(reports []byte) {
	messages, _ := syscall.ParseNetlinkMessage(reports)
	for _, message := range messages {
		switch kind := message.Header.Type; kind {
		case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
			e.noteRoute(&message)
		case unix.RTM_NEWNEIGH, unix.RTM_DELNEIGH:
			if entry, err := netlink.NeighDeserialize(message.Data); err == nil {
				if kind == unix.RTM_DELNEIGH {
					entry.State = netlink.NUD_NONE
				}
				e.note(entry)
			}
		}
	}
}

func (e *Ethernet) noteRoute(message *syscall.NetlinkMessage) {
	var to, via [4]byte
	attributes, _ := syscall.ParseNetlinkRouteAttr(message)
	for _, attribute := range attributes {
		switch attribute.Attr.Type {
		case unix.RTA_DST:
			copy(to[:], attribute.Value)
		case unix.RTA_GATEWAY:
			copy(via[:], attribute.Value)
		}
	}
	switch {
	case nl.DeserializeRtMsg(message.Data).Dst_len != 32:
	case message.Header.Type == unix.RTM_NEWROUTE:
		e.via[to] = via
	case e.via[to] == via:
		delete(e.via, to)
	}
}

func (e *Ethernet) note(entry *netlink.Neigh) {
	const usable = netlink.NUD_REACHABLE | netlink.NUD_STALE | netlink.NUD_DELAY | netlink.NUD_PROBE | netlink.NUD_PERMANENT
	ethernet := len(entry.HardwareAddr) == 6
	switch {
	case entry.Family == unix.AF_BRIDGE && entry.MasterIndex == e.link.Index && ethernet:
		if entry.State == netlink.NUD_NOARP && entry.Vlan == 0 {
			e.station(entry.HardwareAddr).way.Ifindex = int32(entry.LinkIndex)
		} else if known := e.stations[[6]byte(entry.HardwareAddr)]; known != nil {
			known.way.Ifindex = int32(e.link.Index)
		}
	case entry.Family != unix.AF_INET || entry.LinkIndex != e.link.Index || entry.IP.To4() == nil:
	case entry.State&usable != 0 && ethernet:
		e.neighbours[[4]byte(entry.IP.To4())] = e.station(entry.HardwareAddr)
	default:
		delete(e.neighbours, [4]byte(entry.IP.To4()))
	}
}

func (e *Ethernet) station(mac net.HardwareAddr) *station {
	if known := e.stations[[6]byte(mac)]; known != nil {
		return known
	}
	s := &station{
		way:    unix.RawSockaddrLinklayer{Family: unix.AF_PACKET, Protocol: ethernetType(unix.ETH_P_IP), Ifindex: int32(e.link.Index)},
		frames: NewBatch(e.count, payloadAt+e.size),
	}
	for i := range s.frames.slots {
		h := &s.frames.headers[i]
		h.Name, h.Namelen, h.Control, h.Controllen = (*byte)(unsafe.Pointer(&s.way)), unix.SizeofSockaddrLinklayer, nil, 0
		startFrame(s.frames.slots[i].data, e.link.HardwareAddr, mac)
	}
	e.stations[[6]byte(mac)] = s
	return s
}

// Refresh takes in the changes to the kernel's tables. No frame may be queued.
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
		e.take(e.buffer[:n])
	}
}

// Add queues a datagram. It returns false if the kernel knows no IPv4 neighbour at that address; sending the datagram on
// a socket then makes it ask.
func (e *Ethernet) Add(payload []byte, from, to netip.AddrPort) bool {
	if to.Addr().Is6() || from.Addr().Is6() {
		return false
	}
	next := e.neighbours[to.Addr().As4()]
	if next == nil {
		next = e.neighbours[e.via[to.Addr().As4()]]
	}
	if next == nil {
		return false
	}
	s := &next.frames.slots[next.frames.queued]
	s.vector.SetLen(finishFrame(s.data, payload, from, to))
	next.frames.queue(e.socket)
	return true
}

// Flush sends the frames of each neighbour that has at least so many queued.
func (e *Ethernet) Flush(least int) {
	for _, s := range e.stations {
		if s.frames.queued >= least {
			s.frames.Flush(e.socket)
		}
	}
}

// Drops counts the frames lost because the socket's buffer was full. Any goroutine may call it.
func (e *Ethernet) Drops() uint64 { return e.socket.Drops() }

// Close frees the sockets.
func (e *Ethernet) Close() {
	e.socket.Close()
	_ = unix.Close(e.changes)
}
