package tcprepair

import (
	"encoding/binary"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"stayline/internal/base/inet"
)

// The kernel's values, from nf_conntrack_common.h and nf_conntrack_tcp.h.
const (
	seenReply, assured, confirmed = 1 << 1, 1 << 2, 1 << 3
	sackPermitted, beLiberal      = 0x02, 0x08
	// trackedFor is in seconds. The connection's next segment gives the entry the machine's own timeout.
	trackedFor = 3600
)

// tracker is the process's socket to connection tracking, or -1. Nothing reads it, since only a failure is answered.
var tracker = sync.OnceValue(func() int {
	fd, _ := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	return fd
})

// Track tells a stateful firewall on this machine that the connection is established, and that it has missed some of its
// bytes. Otherwise it judges the segments by what it saw when the connection was last here, or takes them for a stranger's.
// A kernel that refuses has no such firewall, or no room for any connection.
func Track(local, remote netip.AddrPort) {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_NEW, unix.NLM_F_CREATE)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: uint8(inet.Family(local.Addr().Unmap()))})
	request.AddData(tuple(nl.CTA_TUPLE_ORIG, remote, local))
	request.AddData(tuple(nl.CTA_TUPLE_REPLY, local, remote))
	request.AddData(nl.NewRtAttr(nl.CTA_STATUS, binary.BigEndian.AppendUint32(nil, seenReply|assured|confirmed)))
	request.AddData(nl.NewRtAttr(nl.CTA_TIMEOUT, binary.BigEndian.AppendUint32(nil, trackedFor)))
	info := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_PROTOINFO, nil)
	tcp := info.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_PROTOINFO_TCP, nil)
	tcp.AddRtAttr(nl.CTA_PROTOINFO_TCP_STATE, []byte{nl.TCP_CONNTRACK_ESTABLISHED})
	for _, direction := range []int{nl.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, nl.CTA_PROTOINFO_TCP_FLAGS_REPLY} {
		tcp.AddRtAttr(direction, []byte{sackPermitted | beLiberal, 0xff}) // The flags, and which of them to set.
	}
	request.AddData(info)
	_, _ = unix.Write(tracker(), request.Serialize())
}

func tuple(kind int, from, to netip.AddrPort) *nl.RtAttr {
	whole := nl.NewRtAttr(unix.NLA_F_NESTED|kind, nil)
	hosts := whole.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil)
	source, destination := nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	if from.Addr().Unmap().Is6() {
		source, destination = nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	}
	hosts.AddRtAttr(source, from.Addr().Unmap().AsSlice())
	hosts.AddRtAttr(destination, to.Addr().Unmap().AsSlice())
	ports := whole.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	ports.AddRtAttr(nl.CTA_PROTO_NUM, []byte{unix.IPPROTO_TCP})
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, binary.BigEndian.AppendUint16(nil, from.Port()))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, binary.BigEndian.AppendUint16(nil, to.Port()))
	return whole
}
