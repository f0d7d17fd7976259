package rig

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"stayline/audit/history"
	"stayline/audit/traffic"
)

// burstPause is the longest pause within one history.Burst.
const burstPause history.Time = 0.05

// family says where a frame of IPv4 or IPv6 has its fields.
type family struct {
	etherType                            []byte
	protocol, source, sourceEnd, payload int
}

var families = []family{{[]byte{8, 0}, 23, 26, 30, 34}, {[]byte{0x86, 0xdd}, 20, 22, 38, 54}}

// openTap captures the frames of a family that reach the phones, with the kernel's time stamps.
func openTap(f family) (*os.File, error) {
	link, err := net.InterfaceByName(bridge)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	tap := os.NewFile(uintptr(fd), "tap")
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<20) // all that a user may have
	}
	if err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1); err == nil {
		err = unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: binary.NativeEndian.Uint16(f.etherType), Ifindex: link.Index})
	}
	if err != nil {
		tap.Close()
		return nil, err
	}
	return tap, nil
}

// watchWire logs which node sends UDP from which service address, until the tap is closed. A phone cannot tell; the sender's MAC address does.
func (r *Rig) watchWire(tap *os.File, f family, nodes []*node) {
	bursts := map[netip.Addr]history.Burst{}
	defer func() {
		for _, burst := range bursts {
			r.client.Log.Add(history.History{Bursts: []history.Burst{burst}})
		}
	}()
	raw, _ := tap.SyscallConn() // it fails only for a nil file
	frame, control := make([]byte, f.payload+2), make([]byte, unix.CmsgSpace(16))
	read := func(fd uintptr) bool {
		_, _, _, _, err := unix.Recvmsg(int(fd), frame, control, 0)
		return err == nil
	}
	for raw.Read(read) == nil {
		sender := slices.IndexFunc(nodes, func(n *node) bool { return slices.Equal(n.mac, frame[6:12]) })
		source, _ := netip.AddrFromSlice(frame[f.source:f.sourceEnd])
		if sender < 0 || frame[f.protocol] != unix.IPPROTO_UDP {
			continue
		}
		stamp := control[unix.CmsgLen(0):]
		at := history.Time(binary.NativeEndian.Uint64(stamp)) + history.Time(binary.NativeEndian.Uint64(stamp[8:]))/1e9
		burst, seen := bursts[source]
		if name := nodes[sender].name; burst.Node != name || at-burst.To > burstPause {
			if seen {
				r.client.Log.Add(history.History{Bursts: []history.Burst{burst}})
			}
			burst = history.Burst{Span: history.Span{From: at}, Address: source.String(), Node: name}
		}
		burst.To, burst.SIP = at, burst.SIP || binary.BigEndian.Uint16(frame[f.payload:]) == traffic.SIPPort
		bursts[source] = burst
	}
}
