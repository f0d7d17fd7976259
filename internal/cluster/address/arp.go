package address

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/inet"
	"stayline/internal/base/rawconn"

	"github.com/mdlayher/arp"
	"github.com/mdlayher/packet"
	"golang.org/x/sys/unix"
)

// An announcement is repeated quickly at first, in case it was lost, and then for as long as the address is
// held, for a neighbour that was cut off or that heard a late answer from the last holder.
const (
	firstRepeat = 5 * time.Millisecond
	// LastRepeat is the longest wait between two.
	LastRepeat = time.Second
)

var broadcast = net.HardwareAddr{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

func newARP(c Config) (Mover, error) {
	if c.Link == nil {
		return nil, errors.New("the arp mode needs an interface")
	}
	f, err := newFloating(c)
	if err != nil {
		return nil, err
	}
	link, err := net.InterfaceByName(c.Interface)
	if err != nil {
		return nil, err
	}
	if len(link.HardwareAddr) != len(broadcast) {
		return nil, fmt.Errorf("the arp mode needs an Ethernet interface, which %s is not", c.Interface)
	}
	conn, err := packet.Listen(link, packet.Datagram, unix.ETH_P_ARP, nil)
	if err != nil {
		return nil, fmt.Errorf("the arp mode needs CAP_NET_RAW: %w", err)
	}
	// The mark puts an address that is only expected, and so not yet guarded, behind the gate.
	raw, err := conn.SyscallConn()
	if err == nil {
		err = rawconn.Control(raw, func(fd int) error { return c.Gate.Mark(uintptr(fd)) })
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mark the ARP socket: %w", err), conn.Close())
	}
	f.closed = func() { _ = conn.Close() }
	a := announcer{f, conn, c.Link, new(budget)}
	f.expected = func(ip netip.Addr, _ ident.Epoch) {
		if a.mayAnnounce(ip, time.Time{}) {
			_ = announce(conn, c.Link.hardwareAddr(), ip) // Hold announces it again.
		}
	}
	f.attract, f.answer = a.hold, func(d *draw) { a.answerNeighbours(link, d) }
	return f, nil
}

// announcer draws addresses by gratuitous ARP and by neighbour advertisements.
type announcer struct {
	*floating
	conn   *packet.Conn
	link   *Link
	budget *budget
}

func (a announcer) mayAnnounce(ip netip.Addr, last time.Time) bool {
	return ip.Is6() || a.budget.allows(last, time.Now())
}

func (a announcer) hold(d *draw) {
	var last time.Time // Zero while the neighbours may not know.
	for pause := firstRepeat; ; pause = min(2*pause, LastRepeat) {
		if !a.gate.Open() {
			pause, last = firstRepeat, time.Time{}
		}
		if !a.awaitGate(d.ctx) {
			return
		}
		own, fault := a.link.hardwareAddr(), a.link.Fault()
		if a.mayAnnounce(d.ip, last) {
			last = a.tell(d, own)
		}
		if d.asking.failure() != nil { // One packet that met a shut gate or a full queue must not pass for a lasting fault.
			pause = min(pause, firstRetry)
		}
		left := pause
		if !last.IsZero() {
			left = min(pause, time.Until(last.Add(LastRepeat)))
		}
		// The neighbours must hear at once of an interface that is back, or that has another hardware address.
		for ; left > 0 && clock.Pause(d.ctx, min(left, lookEvery)); left -= lookEvery {
			if !bytes.Equal(own, a.link.hardwareAddr()) || fault != nil && a.link.Fault() == nil {
				pause, last = firstRepeat, time.Time{}
				break
			}
		}
	}
}

// tell announces the address and notes the outcome. It returns when that was, or zero if it failed.
func (a announcer) tell(d *draw, own net.HardwareAddr) time.Time {
	err := announce(a.conn, own, d.ip)
	if err == nil {
		now := time.Now()
		d.told(now)
		d.asking.set(nil)
		return now
	}
	if a.gate.Open() {
		if d.asking.failure() == nil {
			a.failed("announce", d.ip, err)
		}
		d.toldAt.Store(nil)
		d.asking.set(describe("announce", d.ip, err))
	}
	return time.Time{}
}

// announce sends an ARP request for the address from the address itself (RFC 5227 §2.3).
func announce(conn *packet.Conn, own net.HardwareAddr, ip netip.Addr) error {
	if ip.Is6() {
		return advertise(conn, own, ip, allNodes)
	}
	return sendARP(conn, arp.OperationRequest, station{ip, own}, station{ip, make(net.HardwareAddr, len(own))}, broadcast)
}

func sendARP(conn *packet.Conn, operation arp.Operation, sender, target station, to net.HardwareAddr) error {
	message, err := arp.NewPacket(operation, sender.hardware, sender.ip, target.hardware, target.ip)
	if err != nil {
		return err
	}
	body, err := message.MarshalBinary()
	if err != nil {
		return err
	}
	_, err = conn.WriteTo(body, &packet.Addr{HardwareAddr: to})
	return err
}

// advertise sends an advertisement that overrides what its receivers know of the address (RFC 4861 §7.2.4 and §7.2.6).
func advertise(conn *packet.Conn, own net.HardwareAddr, ip netip.Addr, to station) error {
	const advertisement, solicited, override, targetLinkAddress = 136, 0x40, 0x20, 2
	message := slices.Concat([]byte{advertisement, 4: override, 7: 0}, ip.AsSlice(), []byte{targetLinkAddress, 1}, own)
	if !to.ip.IsMulticast() {
		message[4] |= solicited
	}
	body := inet.Header{From: ip, To: to.ip, Protocol: unix.IPPROTO_ICMPV6, HopLimit: onLinkOnly}.Packet(message)
	var hardware [8]byte
	copy(hardware[:], to.hardware)
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	// It borrows the socket for ARP, since one for IPv6 would get a copy of every packet.
	return rawconn.Control(raw, func(fd int) error {
		bound, err := unix.Getsockname(fd)
		if err != nil {
			return err
		}
		return unix.Sendto(fd, body, 0, &unix.SockaddrLinklayer{
			Ifindex: bound.(*unix.SockaddrLinklayer).Ifindex, Halen: 6, Addr: hardware,
			Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IPV6)),
		})
	})
}
