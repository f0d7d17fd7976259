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

// openTap captures the IPv4 frames that reach the phones, with the kernel's time stamps.
func openTap() (*os.File, error) {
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
		ipv4 := binary.NativeEndian.Uint16([]byte{8, 0})
		err = unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: ipv4, Ifindex: link.Index})
	}
	if err != nil {
		tap.Close()
		return nil, err
	}
	return tap, nil
}

// watchWire logs which node sends UDP from which service address, until the tap is closed. A phone cannot tell; the sender's MAC address does.
func (r *Rig) watchWire(nodes []*node) {
	bursts := map[netip.Addr]history.Burst{}
	defer func() {
		for _, burst := range bursts {
			r.client.Log.Add(history.History{Bursts: []history.Burst{burst}})
		}
	}()
	raw, _ := r.tap.SyscallConn() // it fails only for a nil file
	frame, control := make([]byte, 38), make([]byte, unix.CmsgSpace(16))
	read := func(fd uintptr) bool {
		_, _, _, _, err := unix.Recvmsg(int(fd), frame, control, 0)
		return err == nil
	}
	for raw.Read(read) == nil {
		sender := slices.IndexFunc(nodes, func(n *node) bool { return slices.Equal(n.mac, frame[6:12]) })
		source := netip.AddrFrom4([4]byte(frame[26:30]))
		if sender < 0 || frame[23] != unix.IPPROTO_UDP {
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
		burst.To, burst.SIP = at, burst.SIP || binary.BigEndian.Uint16(frame[34:]) == traffic.SIPPort
		bursts[source] = burst
	}
}
