package tcprepair

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"stayline/internal/base/nettest"
)

// exchange leaves the server with nothing unacknowledged.
func exchange(t *testing.T, peer, server *net.TCPConn) {
	t.Helper()
	message := make([]byte, 1000)
	for _, way := range [][2]*net.TCPConn{{peer, server}, {server, peer}, {peer, server}} {
		nettest.Must(t, way[1].SetDeadline(time.Now().Add(patience)))
		_, err := way[0].Write(message)
		nettest.Must(t, err)
		_, err = io.ReadFull(way[1], message)
		nettest.Must(t, err)
	}
}

func TestAConnectionThatReturnsPassesAStatefulFirewall(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.NFT(t, nettest.StatefulFirewall)
	server, peer := pair(t)
	exchange(t, peer, server)
	nettest.NFT(t, nettest.StopTracking)
	exchange(t, peer, server)
	nettest.NFT(t, nettest.ResumeTracking)
	exchange(t, peer, move(t, server, func(*State) {}))
}

func TestAnAdoptedConnectionPassesAFirewallThatPicksUpNone(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.NFT(t, nettest.StatefulFirewall, nettest.StopTracking)
	nettest.Must(t, os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_tcp_loose", []byte("0"), 0))
	server, peer := pair(t)
	exchange(t, peer, server)
	nettest.NFT(t, nettest.ResumeTracking)
	exchange(t, peer, move(t, server, func(*State) {}))
}
