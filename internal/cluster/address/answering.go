package address

import (
	"context"
	"net"
	"net/netip"

	"github.com/mdlayher/arp"
	"github.com/mdlayher/packet"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A router checks a neighbour that it has only overheard, and forgets one that does not answer. The kernel answers only
// for addresses on an interface, so a standby does that itself.

// onLinkOnly is the hop limit of neighbour discovery, and the rest are places in a solicitation (RFC 4861 §4.3).
const (
	onLinkOnly                                           = 255
	nextHeaderAt, hopLimitAt, sourceAt, typeAt, targetAt = 6, 7, 8, 40, 48
)

// station is a machine on the link, or a group of them.
type station struct {
	ip       netip.Addr
	hardware net.HardwareAddr
}

var allNodes = station{netip.IPv6LinkLocalAllNodes(), net.HardwareAddr{0x33, 0x33, 5: 1}}

func (a announcer) answerNeighbours(link *net.Interface, d *draw) {
	questions, err := listenForQuestions(link, d.ip)
	if err != nil {
		a.log.Warn("cannot answer for a borrowed address, so it is only announced", "address", d.ip, "error", err)
		return
	}
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	a.running.Go(func() {
		select {
		case <-ctx.Done():
		case <-d.held:
		}
		_ = questions.Close()
	})
	for buffer := make([]byte, 128); ; {
		n, from, err := questions.ReadFrom(buffer)
		if err != nil {
			return
		}
		if asker := whoAsks(buffer[:n], d.ip); asker.IsValid() && asker != d.ip && !asker.IsUnspecified() && a.gate.Open() {
			_ = a.reply(d.ip, station{asker, from.(*packet.Addr).HardwareAddr}) // The neighbour asks again.
		}
	}
}

func listenForQuestions(link *net.Interface, ip netip.Addr) (*packet.Conn, error) {
	if ip.Is4() {
		return packet.Listen(link, packet.Datagram, unix.ETH_P_ARP, nil)
	}
	const solicitation = 135
	filter, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: nextHeaderAt, Size: 1}, bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.IPPROTO_ICMPV6, SkipTrue: 3},
		bpf.LoadAbsolute{Off: typeAt, Size: 1}, bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: solicitation, SkipTrue: 1},
		bpf.RetConstant{Val: targetAt + net.IPv6len}, bpf.RetConstant{},
	})
	if err != nil {
		return nil, err
	}
	return packet.Listen(link, packet.Datagram, unix.ETH_P_IPV6, &packet.Config{Filter: filter})
}

// whoAsks returns the sender of a question for the address, and zero for any other packet.
func whoAsks(data []byte, ip netip.Addr) (asker netip.Addr) {
	var request arp.Packet
	switch {
	case ip.Is4() && request.UnmarshalBinary(data) == nil && request.Operation == arp.OperationRequest && request.TargetIP == ip:
		return request.SenderIP
	case ip.Is6() && len(data) >= targetAt+net.IPv6len && data[hopLimitAt] == onLinkOnly && [16]byte(data[targetAt:]) == ip.As16():
		return netip.AddrFrom16([16]byte(data[sourceAt:]))
	}
	return asker
}

func (a announcer) reply(ip netip.Addr, to station) error {
	if ip.Is6() {
		return advertise(a.conn, a.link.hardwareAddr(), ip, to)
	}
	return sendARP(a.conn, arp.OperationReply, station{ip, a.link.hardwareAddr()}, to, to.hardware)
}
