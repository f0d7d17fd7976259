package interop

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/lab/router"
)

const (
	services    = "198.19.0.0/16"
	phonesNet   = "100.64.0.0/16"
	edge        = "198.18.0.1"
	bgpPassword = "between-the-racks"
)

// racks is a routed network. The test's own namespace is the edge router, behind which the phones are.
//
//	edge -- core 198.18.0.0/24 --+-- routers .12 .13 -- rack1 198.18.1.0/24
//	                             +-- routers .22 .23 -- rack2 198.18.2.0/24
//
// Within its rack, a router is .2 or .3.
type racks struct {
	t     *testing.T
	links int
}

// machine is a namespace, and the names of its links' ends on the bridges.
type machine struct {
	*network.Namespace
	ports []string
}

func runIP(t *testing.T, start func(*exec.Cmd) error, script string, args ...any) {
	t.Helper()
	cmd, output := exec.Command("ip", "-batch", "-"), &strings.Builder{}
	cmd.Stdin, cmd.Stderr = strings.NewReader(fmt.Sprintf(script, args...)+"\n"), output
	nettest.Must(t, start(cmd))
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// newRacks also returns the machine of rack 1's first router.
func newRacks(t *testing.T, kind router.Kind) (r *racks, first *machine) {
	r = &racks{t: t}
	for _, bridge := range []string{"core", "rack1", "rack2"} {
		runIP(t, (*exec.Cmd).Start, "link add %s address 02:00:00:00:00:01 up type bridge", bridge)
	}
	runIP(t, (*exec.Cmd).Start, "link set lo up\naddr add %s/24 dev core\nroute add local %s dev lo", edge, phonesNet)
	all := []string{edge, "198.18.0.12", "198.18.0.13", "198.18.0.22", "198.18.0.23"}
	for i, id := range all {
		config := router.Config{Kind: kind, ID: netip.MustParseAddr(id), Services: netip.MustParsePrefix(services), Password: bgpPassword}
		for _, other := range slices.Delete(slices.Clone(all), i, i+1) {
			config.Routers = append(config.Routers, netip.MustParseAddr(other))
		}
		start := (*exec.Cmd).Start
		if last := config.ID.As4()[3]; i > 0 {
			rack := last / 10
			config.Rack = netip.MustParsePrefix(fmt.Sprintf("198.18.%d.0/24", rack))
			m := r.plug("core", id, fmt.Sprint("rack", rack), fmt.Sprintf("198.18.%d.%d", rack, last%10))
			runIP(t, m.Start, "route add default via %s", edge)
			nettest.Must(t, m.Within(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }))
			if start = m.Start; i == 1 {
				first = m
			}
		}
		dir, err := os.MkdirTemp("", "router")
		nettest.Must(t, err)
		running, err := router.Start(config, dir, start)
		nettest.Must(t, err)
		t.Cleanup(func() {
			running.Stop()
			if log, _ := os.ReadFile(filepath.Join(dir, "log")); t.Failed() {
				t.Logf("router %s:\n%s", id, log[max(0, len(log)-1000):])
			}
			_ = os.RemoveAll(dir)
		})
	}
	return r, first
}

// plug makes a machine with a link for each pair of a bridge and an address.
func (r *racks) plug(pairs ...string) *machine {
	namespace, err := network.NewNamespace()
	nettest.Must(r.t, err)
	r.t.Cleanup(namespace.Close)
	m := &machine{Namespace: namespace}
	for pair := range slices.Chunk(pairs, 2) {
		r.links++
		link := netlink.NewVeth(netlink.LinkAttrs{Name: fmt.Sprint("port", r.links), TxQLen: -1})
		link.PeerName = fmt.Sprint("eth", len(m.ports))
		nettest.Must(r.t, m.Plug(link))
		m.ports = append(m.ports, link.Name)
		runIP(r.t, (*exec.Cmd).Start, "link set %s master %s up", link.Name, pair[0])
		runIP(r.t, m.Start, "link set lo up\nlink set %s up\naddr add %s/24 dev %[1]s", link.PeerName, pair[1])
	}
	return m
}

// unplug takes a machine off the network, which its neighbours' links do not show.
func (r *racks) unplug(m *machine) {
	for _, port := range m.ports {
		runIP(r.t, (*exec.Cmd).Start, "link set %s nomaster", port)
	}
}

// rackOf returns the rack to which the edge sends an address's packets, or 0.
func rackOf(address string) int {
	routes, err := netlink.RouteGet(netip.MustParseAddr(address).AsSlice())
	if err != nil || routes[0].Gw == nil {
		return 0
	}
	return int(routes[0].Gw.To4()[3] / 10)
}
