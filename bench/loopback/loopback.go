// Package loopback gives the benchmarks' simulated phones their network and their sockets.
package loopback

import (
	"fmt"
	"net"
	"net/netip"
)

// Network reads the value of a -net flag, and refuses a network whose traffic could leave the machine.
func Network(subnet string) (netip.Prefix, error) {
	network, err := netip.ParsePrefix(subnet)
	if err != nil || !network.Addr().IsLoopback() {
		return netip.Prefix{}, fmt.Errorf("-net %s is not a loopback network", subnet)
	}
	return network, nil
}

// ListenOffice opens the socket of office n, counted from 0, at an address of its own.
func ListenOffice(network netip.Prefix, n int) (*net.UDPConn, error) {
	ip := network.Addr().As4()
	ip[2], ip[3] = 255, byte(n+1)
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: ip[:]})
	if err != nil {
		return nil, err
	}
	return conn, conn.SetReadBuffer(1 << 20)
}
