package relay

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster/gate"
	"stayline/internal/media"
)

// wired is a relay on one end of a veth pair. The test's goroutine is in a namespace at the other end,
// with phones on the same network and behind a router.
type wired struct {
	*server
	near     *netlink.Handle // The relay's namespace.
	nearLink netlink.Link
	farLink  netlink.Link
	snmp     *os.File
}

var (
	neighbourIP = netip.MustParseAddr("198.18.0.2")
	routedIP    = netip.MustParseAddr("198.19.0.9")
)

func addAddress(t *testing.T, link netlink.Link, cidr string) {
	t.Helper()
	check(t, netlink.AddrAdd(link, must(netlink.ParseAddr(cidr))))
}

func newWired(t *testing.T, g gate.Gate) *wired { return newWiredOn(t, g, nil) }

func newWiredOn(t *testing.T, g gate.Gate, c *stepped) *wired {
	near, far := nettest.Wire(t, "near", "far")
	w := &wired{near: must(netlink.NewHandle()), nearLink: near, snmp: must(os.Open("/proc/thread-self/net/snmp"))}
	addAddress(t, near, "198.18.0.1/24")
	addAddress(t, near, "198.18.0.11/32")
	check(t, netlink.RouteAdd(&netlink.Route{Gw: neighbourIP.AsSlice()}))
	if g == nil {
		keeper := gate.New(gate.Config{Interface: "near", Log: slog.Default()})
		if err := keeper.Unavailable(); err != nil {
			nettest.Lacks(t, "%v", err)
		}
		t.Cleanup(func() { keeper.Close() })
		g = carelessGate{keeper}
	}
	w.server = &server{ip: netip.MustParseAddr("198.18.0.11")}
	w.Relay = c.start(t, Config{
		SIP:         usualSIP,
		Incarnation: 1, Endpoint: ident.Endpoint{AddrPort: netip.MustParseAddrPort("198.18.0.1:7000")}, Gate: g, Interface: "near",
	})
	t.Cleanup(w.Close)
	if w.Engine() != config.EngineRing {
		t.Fatalf("the default engine is %s", w.Engine())
	}
	check(t, w.Hold(w.ip))

	runtime.LockOSThread() // For good: the thread ends with the test.
	check(t, unix.Unshare(unix.CLONE_NEWNET))
	w.farLink = w.bringOver(t, far)
	addAddress(t, w.farLink, neighbourIP.String()+"/24")
	addAddress(t, w.farLink, routedIP.String()+"/32")
	return w
}

// bringOver moves a link from the relay's namespace to the test's.
func (w *wired) bringOver(t *testing.T, link netlink.Link) netlink.Link {
	check(t, w.near.LinkSetNsPid(link, unix.Gettid()))
	link = must(netlink.LinkByName(link.Attrs().Name))
	check(t, netlink.LinkSetUp(link))
	return link
}

// carelessGate is a process that froze just after it saw the gate open.
type carelessGate struct{ *gate.Keeper }

func (carelessGate) Open() bool { return true }

func (w *wired) call(t *testing.T) (a, b *end) {
	return connect(newEnd(t, w.server, neighbourIP), newEnd(t, w.server, routedIP))
}

// kernelCount reads one of the counters of the relay's namespace.
func (w *wired) kernelCount(t *testing.T, protocol, name string) string {
	text := make([]byte, 1<<14)
	n, _ := w.snmp.ReadAt(text, 0)
	var rows [][]string
	for line := range strings.Lines(string(text[:n])) {
		if strings.HasPrefix(line, protocol+":") {
			rows = append(rows, strings.Fields(line))
		}
	}
	for i, column := range rows[0] {
		if column == name {
			return rows[1][i]
		}
	}
	t.Fatalf("no counter %s %s", protocol, name)
	return ""
}

// bypasses waits until audio flows both ways without the kernel's IP code seeing any of it.
func (w *wired) bypasses(t *testing.T, a, b *end) {
	t.Helper()
	seen := func() string {
		return w.kernelCount(t, "Ip", "InReceives") + " " + w.kernelCount(t, "Ip", "OutRequests")
	}
	eventually(t, "audio passed the kernel by", func() bool {
		before := seen()
		for range 10 {
			a.reaches(b)
			b.reaches(a)
		}
		return seen() == before
	})
}

func TestRingRelaysAndFollowsTheNetwork(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	w := newWired(t, &testGate{})
	a, b := w.call(t)
	w.bypasses(t, a, b)
	b.control.carry(above(b.spec.Anchor), func() []byte {
		report := receiverReport(a.ssrc, b.ssrc)
		a.control.send(report, above(a.spec.Anchor))
		return report
	})
	carriesEverySize := func() {
		for _, size := range []int{13, 404, 405, 1472} {
			b.carry(b.spec.Anchor, func() []byte {
				a.send(make([]byte, 1000), above(a.spec.Anchor)) // A long frame that is not relayed.
				data := append(a.next(), make([]byte, size)...)[:size]
				a.send(data, a.spec.Anchor)
				return data
			})
		}
	}
	carriesEverySize()

	survivesFreeze(a, b, w.server)

	t.Log("a port without an anchor draws no ICMP")
	before := w.kernelCount(t, "Icmp", "OutDestUnreachs")
	a.send(a.next(), must(w.Allocate(w.ip, "call")))
	a.reaches(b)
	if after := w.kernelCount(t, "Icmp", "OutDestUnreachs"); after != before {
		t.Errorf("ICMP unreachables went from %s to %s", before, after)
	}

	t.Log("the router changes its Ethernet address, and its next ARP request says so")
	check(t, netlink.LinkSetHardwareAddr(w.farLink, net.HardwareAddr{2, 0, 0, 0, 0, 7}))
	w.bypasses(t, a, b)

	t.Log("a route changes")
	hole := &netlink.Route{Dst: must(netlink.ParseIPNet(routedIP.String() + "/32")), Type: unix.RTN_BLACKHOLE}
	check(t, w.near.RouteAdd(hole))
	eventually(t, "the new route was followed", func() bool {
		a.speak()
		data, _ := b.receive(hush)
		return data == nil
	})
	check(t, w.near.RouteDel(hole))
	w.bypasses(t, a, b)

	t.Log("the interface goes down and comes back")
	check(t, w.near.LinkSetDown(w.nearLink))
	check(t, w.near.LinkSetUp(w.nearLink))
	check(t, w.near.RouteAdd(&netlink.Route{Gw: neighbourIP.AsSlice()}))
	w.bypasses(t, a, b)
	carriesEverySize()
}

func TestAudioForAnExpectedAddressWaitsForItsAnchor(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := newStepped(t)
	w := newWiredOn(t, &testGate{}, c)
	heir := &server{Relay: w.Relay, ip: netip.MustParseAddr("198.18.0.101")}
	check(t, netlink.NeighSet(&netlink.Neigh{
		LinkIndex: w.farLink.Attrs().Index, State: netlink.NUD_PERMANENT, IP: heir.ip.AsSlice(), HardwareAddr: w.nearLink.Attrs().HardwareAddr,
	}))
	a, b := w.call(t)
	a.reaches(b)
	a.spec.Anchor = netip.AddrPortFrom(heir.ip, a.spec.Anchor.Port())
	b.spec.Peer = a.spec.Anchor
	b.install()
	w.Expect(heir.ip)
	sent := a.speak()
	c.pass(parkTime / 4)
	a.reopenAt(heir)
	c.hears(b, sent)
	b.reaches(a) // The address need not be on the interface yet.
}

func TestRingIsBoundByTheKernelsGate(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	w := newWired(t, nil)
	a, b := w.call(t)
	a.misses(b) // No next hop is known yet, so this goes by the raw socket.
	keeper := w.config.Gate.(carelessGate)
	deadline := clock.BootNow().Add(2 * time.Second)
	keeper.Extend(deadline)
	w.bypasses(t, a, b)
	time.Sleep(deadline.Sub(clock.BootNow()))
	a.misses(b)
	b.misses(a)
}

func TestRingCarriesEveryCallOfAClusterWithoutDescriptors(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 256, Max: 256}))
	w := newWired(t, &testGate{})
	second := netip.MustParseAddr("198.18.0.12")
	check(t, w.Hold(second))
	began := time.Now()
	for range 8000 {
		for _, ip := range []netip.Addr{w.ip, second} {
			check(t, w.Install(media.Spec{Anchor: must(w.Allocate(ip, "call")), Call: "idle", Epoch: 1}))
		}
	}
	t.Logf("16,000 anchors took %s", time.Since(began))
	a, b := w.call(t)
	w.bypasses(t, a, b)
}
