package tcprepair

import (
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"stayline/internal/base/nettest"
)

// While the first table stands, connection tracking misses all that is sent, as if it went to another server.
const (
	away     = "table ip away { chain out { type filter hook output priority raw; notrack; }; }"
	back     = "delete table ip away"
	firewall = "table ip host { chain in { type filter hook input priority 0; ct state invalid drop; ct state new tcp flags != syn drop; }; }"
)

func nft(t *testing.T, scripts ...string) {
	t.Helper()
	if _, err := exec.LookPath("nft"); err != nil {
		nettest.Lacks(t, "%v", err)
	}
	for _, script := range scripts {
		if output, err := exec.CommandContext(t.Context(), "nft", script).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
}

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
	nft(t, firewall)
	server, peer := pair(t)
	exchange(t, peer, server)
	nft(t, away)
	exchange(t, peer, server)
	nft(t, back)
	exchange(t, peer, move(t, server, func(*State) {}))
}

func TestAnAdoptedConnectionPassesAFirewallThatPicksUpNone(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nft(t, firewall, away)
	nettest.Must(t, os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_tcp_loose", []byte("0"), 0))
	server, peer := pair(t)
	exchange(t, peer, server)
	nft(t, back)
	exchange(t, peer, move(t, server, func(*State) {}))
}
