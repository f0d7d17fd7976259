// Command nftforward measures audio forwarded by nftables beside the packet ring, with bench/relay's
// flags and method. It is the bound for the working cache that the script beside it builds. See
// journal/kernel-forwarding.md for why the ring was kept. It needs root: the kernel lets no user namespace rewrite packets.
//
// One map lookup at the interface's ingress hook gives a packet its new addresses and ports. The packet
// then takes the incarnation's mark and leaves by the egress hook, so the kernel's gate binds it.
// Everything else is left out in nftables' favour: latching, loss and jitter, SRTP, finding the next hop.
package main

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"stayline/bench/relay/rig"
)

func main() {
	rig.Main(rig.Ring, rig.Contender{Name: "nftables", Start: (*rig.Run).Spawn, Serve: forward, PlainOnly: true})
}

// flow is the map's key and value: two IP addresses and two ports, as they lie in a packet.
func flow(from, to netip.AddrPort) []byte {
	b := slices.Concat(from.Addr().AsSlice(), to.Addr().AsSlice())
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, from.Port()), to.Port())
}

func forward(job rig.Job) error {
	if job.Servers > 1 {
		return errors.New("nftables cannot authenticate a link between servers")
	}
	mark, markErr := gateMark()
	link, linkErr := net.InterfaceByName(rig.Interface)
	router, routerErr := net.ParseMAC(rig.RouterMAC)
	conn, connErr := nftables.New(nftables.AsLasting())
	if err := errors.Join(markErr, linkErr, routerErr, connErr); err != nil {
		return err
	}
	table := conn.AddTable(&nftables.Table{Family: nftables.TableFamilyNetdev, Name: "forward"})
	chain := conn.AddChain(&nftables.Chain{
		Table: table, Name: "audio", Type: nftables.ChainTypeFilter, Device: rig.Interface,
		Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityRaw,
	})
	flowType := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr, nftables.TypeInteger)
	flows := &nftables.Set{Table: table, Name: "flows", IsMap: true, KeyType: flowType, DataType: flowType}
	if err := conn.AddSet(flows, nil); err != nil {
		return err
	}
	conn.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: rule(flows, mark, link, router)})
	var elements []nftables.SetElement
	for i, e := range job.Ends {
		peer := job.Ends[i^1]
		elements = append(elements, nftables.SetElement{Key: flow(e.At, e.Anchor), Val: flow(peer.Anchor, peer.At)})
	}
	for some := range slices.Chunk(elements, 500) {
		if err := errors.Join(conn.SetAddElements(flows, some), conn.Flush()); err != nil {
			return err
		}
	}
	return nil
}

func rule(flows *nftables.Set, mark []byte, link *net.Interface, router net.HardwareAddr) []expr.Any {
	const addresses, ports = unix.NFT_REG32_00, unix.NFT_REG32_02
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
		&expr.Payload{Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 8, DestRegister: addresses},
		&expr.Payload{Base: expr.PayloadBaseTransportHeader, Len: 4, DestRegister: ports},
		&expr.Lookup{SourceRegister: addresses, DestRegister: addresses, IsDestRegSet: true, SetName: flows.Name, SetID: flows.ID},
		&expr.Payload{
			OperationType: expr.PayloadWrite, Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 8, SourceRegister: addresses,
			CsumType: expr.CsumTypeInet, CsumOffset: 10, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
		},
		&expr.Payload{
			OperationType: expr.PayloadWrite, Base: expr.PayloadBaseTransportHeader, Len: 4, SourceRegister: ports,
			CsumType: expr.CsumTypeInet, CsumOffset: 6,
		},
		&expr.Immediate{Register: 1, Data: slices.Concat(router, link.HardwareAddr)},
		&expr.Payload{OperationType: expr.PayloadWrite, Base: expr.PayloadBaseLLHeader, Len: 12, SourceRegister: 1},
		&expr.Immediate{Register: 1, Data: mark},
		&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: 1},
		// The library has no fwd, so a clone is sent and the packet dropped.
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, uint32(link.Index))},
		&expr.Dup{RegDev: 1, IsRegDevSet: true},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}
}

// gateMark opens the kernel's gate, and finds the mark that it gives to sockets.
func gateMark() ([]byte, error) {
	keeper, err := rig.OpenGate()
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	markErr := keeper.Mark(uintptr(fd))
	mark, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK)
	return binary.NativeEndian.AppendUint32(nil, uint32(mark)), errors.Join(markErr, err)
}
