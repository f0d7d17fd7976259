package address

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/rawconn"

	"github.com/mdlayher/arp"
	"github.com/mdlayher/packet"
	"golang.org/x/sys/unix"
)

// An announcement is repeated quickly at first, in case it was lost, and then for as long as the address is
// held, for a neighbour that was cut off or that heard a late answer from the last holder.
const (
	firstRepeat = 5 * time.Millisecond
	lastRepeat  = time.Second
)

var broadcast = net.HardwareAddr{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

func newARP(c Config) (Mover, error) {
	if c.Interface == "" {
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
	f.expected = func(ip netip.Addr, _ ident.Epoch) { _ = announce(conn, link.HardwareAddr, ip) } // Hold announces it again.
	f.attract = func(ctx context.Context, ip netip.Addr, _ ident.Epoch, drawn func()) {
		for pause := firstRepeat; ctx.Err() == nil; pause = min(2*pause, lastRepeat) {
			if !f.gate.Open() {
				pause = firstRepeat
			}
			if !f.awaitGate(ctx) {
				return
			}
			if err := announce(conn, link.HardwareAddr, ip); err == nil {
				drawn()
			} else if f.gate.Open() {
				f.failed("announce", ip, err)
			}
			clock.Pause(ctx, pause)
		}
	}
	return f, nil
}

// announce sends an ARP request for the address from the address itself (RFC 5227 §2.3).
func announce(conn *packet.Conn, own net.HardwareAddr, ip netip.Addr) error {
	request, err := arp.NewPacket(arp.OperationRequest, own, ip, make(net.HardwareAddr, len(own)), ip)
	if err != nil {
		return err
	}
	body, err := request.MarshalBinary()
	if err != nil {
		return err
	}
	_, err = conn.WriteTo(body, &packet.Addr{HardwareAddr: broadcast})
	return err
}
