// Package ping asks a host for an echo (RFC 792, RFC 4443 §4). That takes CAP_NET_RAW.
package ping

import (
	"bytes"
	"crypto/rand"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// Echo returns the address that the kernel chose to send from, if the host has answered in time.
func Echo(host netip.Addr, patience time.Duration) (from netip.Addr, err error) {
	token := []byte(rand.Text())
	network, request, reply := "ip4:1", icmp.Type(ipv4.ICMPTypeEcho), byte(ipv4.ICMPTypeEchoReply)
	if host.Is6() {
		network, request, reply = "ip6:58", ipv6.ICMPTypeEchoRequest, byte(ipv6.ICMPTypeEchoReply)
	}
	conn, err := net.DialIP(network, nil, &net.IPAddr{IP: host.AsSlice(), Zone: host.Zone()})
	if err != nil {
		return from, err
	}
	defer conn.Close()
	packet, err := (&icmp.Message{Type: request, Body: &icmp.Echo{ID: 1, Data: token}}).Marshal(nil)
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(patience))
	}
	if err == nil {
		_, err = conn.Write(packet)
	}
	for buffer := make([]byte, 256); err == nil; {
		var n int
		if n, _, err = conn.ReadFromIP(buffer); err == nil && buffer[0] == reply && bytes.HasSuffix(buffer[:n], token) {
			return netip.ParseAddr(conn.LocalAddr().String())
		}
	}
	return from, err
}
