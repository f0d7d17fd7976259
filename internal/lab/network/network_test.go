package network_test

import (
	"context"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/mdlayher/arp"
	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/network"
)

const linesArgument = "lines"

func TestMain(m *testing.M) {
	if !slices.Equal(os.Args[1:], []string{linesArgument}) {
		m.Run()
	} else if err := network.ServeLines(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// floating is on every host's link.
var floating = network.Host(0).ServiceAddress(0)

// lan is three hosts, of which the last is at another site, with a socket on each and one for an endpoint.
type lan struct {
	*network.Network
	t        *testing.T
	hosts    [3]*net.UDPConn
	endpoint *net.UDPConn
}

func newLAN(t *testing.T, config network.Config) *lan {
	config.Sites = []int{0, 0, 1}
	config.Lines = func(ctx context.Context) *exec.Cmd { return exec.CommandContext(ctx, os.Args[0], linesArgument) }
	n, err := network.New(t.Context(), config)
	if err != nil {
		nettest.Lacks(t, "no lab network on this machine: %v", err)
	}
	t.Cleanup(n.Close)
	l := &lan{Network: n, t: t}
	for host := range network.Host(3) {
		nettest.Must(t, n.Boot(host, []netip.Addr{floating}))
		l.hosts[host] = l.listen(host, host.IP())
	}
	l.endpoint, err = net.ListenUDP("udp4", &net.UDPAddr{IP: network.EndpointNet(1).Addr().Next().AsSlice()})
	nettest.Must(t, err)
	for _, host := range l.hosts {
		for deadline := time.Now().Add(10 * time.Second); l.arrive(l.endpoint, host, 1) == 0; {
			if time.Now().After(deadline) {
				t.Fatal("a host's link did not come up")
			}
		}
	}
	return l
}

func (l *lan) listen(host network.Host, ip netip.Addr) (conn *net.UDPConn) {
	nettest.Must(l.t, l.Within(host, func() (err error) {
		conn, err = net.ListenUDP("udp4", &net.UDPAddr{IP: ip.AsSlice(), Port: 5060})
		return err
	}))
	return conn
}

// arrive sends packets and returns how many came.
func (l *lan) arrive(from, to *net.UDPConn, count int) (came int) {
	for range count {
		_, err := from.WriteTo([]byte("x"), to.LocalAddr())
		nettest.Must(l.t, err)
	}
	for came < count {
		_ = to.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
		if _, err := to.Read(make([]byte, 8)); err != nil {
			break
		}
		came++
	}
	return came
}

func TestCuts(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	l := newLAN(t, network.Config{SiteRTT: 2 * time.Millisecond})
	first := []network.Host{0}
	for _, tc := range []struct {
		cut  network.Cut
		want [6]int // Host 0 to and from host 1, host 2 and the endpoint.
	}{
		{network.Cut{Hosts: first, Cluster: true, Incoming: true, Outgoing: true}, [6]int{0, 0, 0, 0, 1, 1}},
		{network.Cut{Hosts: first, Endpoints: true, Incoming: true}, [6]int{1, 1, 1, 1, 1, 0}},
		{network.Cut{Hosts: first, Cluster: true, Endpoints: true, Outgoing: true}, [6]int{0, 1, 0, 1, 0, 1}},
		{network.Cut{Hosts: []network.Host{0, 2}, Cluster: true, Incoming: true, Outgoing: true}, [6]int{0, 0, 1, 1, 1, 1}},
	} {
		tc.cut.Loss = 1
		heal, err := l.Cut(tc.cut)
		nettest.Must(t, err)
		var got [6]int
		for i, other := range []*net.UDPConn{l.hosts[1], l.hosts[2], l.endpoint} {
			got[2*i], got[2*i+1] = l.arrive(l.hosts[0], other, 1), l.arrive(other, l.hosts[0], 1)
		}
		if got != tc.want {
			t.Errorf("%+v passed %v, want %v", tc.cut, got, tc.want)
		}
		nettest.Must(t, heal())
	}

	_, err := l.Cut(network.Cut{Hosts: first, Cluster: true, Outgoing: true, Loss: 0.25})
	nettest.Must(t, err)
	if came := l.arrive(l.hosts[0], l.hosts[1], 200); came < 115 || came > 185 {
		t.Errorf("%d of 200 packets came through a loss of a quarter", came)
	}
}

// TestCutsHoldForFramesPutOnAPort also has the host start again, with a new port, while it is cut off.
func TestHalfOfALargeClusterCanBeCutOff(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	l := newLAN(t, network.Config{})
	cut := network.Cut{Hosts: []network.Host{0}, Cluster: true, Incoming: true, Outgoing: true, Loss: 1}
	for host := range network.Host(52) {
		cut.Hosts = append(cut.Hosts, 3+host)
	}
	heal, err := l.Cut(cut)
	nettest.Must(t, err)
	across := l.arrive(l.hosts[0], l.hosts[1], 1)
	nettest.Must(t, heal())
	if healed := l.arrive(l.hosts[0], l.hosts[1], 1); across != 0 || healed != 1 {
		t.Errorf("%d frames passed the cut, and %d once it had healed", across, healed)
	}
}

func TestCutsHoldForFramesPutOnAPort(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	l := newLAN(t, network.Config{})
	link, err := udp.OpenEthernet(network.Bridge, 1, 8)
	nettest.Must(t, err)
	defer link.Close()
	bridged := func() uint64 {
		bridge, err := netlink.LinkByName(network.Bridge)
		nettest.Must(t, err)
		return bridge.Attrs().Statistics.TxPackets
	}
	arrives := func(wait time.Duration) bool {
		for deadline := time.Now().Add(wait); time.Now().Before(deadline); {
			link.Refresh()
			if !link.Add([]byte("x"), netip.AddrPortFrom(network.EndpointNet(1).Addr().Next(), 9), netip.AddrPortFrom(network.Host(0).IP(), 5060)) {
				t.Fatal("the host is no neighbour")
			}
			_ = l.hosts[0].SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			if _, err := l.hosts[0].Read(make([]byte, 8)); err == nil {
				return true
			}
		}
		return false
	}
	before := bridged()
	heal, err := l.Cut(network.Cut{Hosts: []network.Host{0}, Endpoints: true, Incoming: true, Loss: 1})
	nettest.Must(t, err)
	nettest.Must(t, l.Boot(0, nil))
	l.hosts[0] = l.listen(0, network.Host(0).IP())
	if arrives(1500 * time.Millisecond) {
		t.Error("a frame passed the cut")
	}
	nettest.Must(t, heal())
	if !arrives(10 * time.Second) {
		t.Error("no frame came after the repair")
	}
	if bridged() != before {
		t.Error("frames went through the bridge")
	}
}

func TestSitesAreApart(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	l := newLAN(t, network.Config{SiteRTT: 100 * time.Millisecond})
	start := time.Now()
	if came := l.arrive(l.hosts[0], l.hosts[2], 1) + l.arrive(l.hosts[2], l.hosts[0], 1); came != 2 || time.Since(start) < 100*time.Millisecond {
		t.Errorf("%d of 2 packets made the round trip in %v", came, time.Since(start))
	}
}

func TestLinesReportThatTheyWereStopped(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	var lines *exec.Cmd
	n, err := network.New(t.Context(), network.Config{Sites: []int{0, 1}, SiteRTT: time.Millisecond, Lines: func(ctx context.Context) *exec.Cmd {
		lines = exec.CommandContext(ctx, os.Args[0], linesArgument)
		return lines
	}})
	if err != nil {
		nettest.Lacks(t, "no lab network on this machine: %v", err)
	}
	defer n.Close()
	const stop = 100 * time.Millisecond
	for report, deadline := (network.LineReport{}), time.Now().Add(time.Minute); report.Late < stop/2; {
		nettest.Must(t, lines.Process.Signal(syscall.SIGSTOP))
		time.Sleep(stop)
		nettest.Must(t, lines.Process.Signal(syscall.SIGCONT))
		time.Sleep(stop)
		if report, err = n.Lines(); err != nil || time.Now().After(deadline) {
			t.Fatalf("the lines report %+v, %v", report, err)
		}
	}
}

func TestAddressMovesLate(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	const move = 700 * time.Millisecond
	l := newLAN(t, network.Config{AddressMove: move})
	announce := func(host network.Host) {
		nettest.Must(t, l.Within(host, func() error {
			link, err := net.InterfaceByName(network.Interface)
			nettest.Must(t, err)
			client, err := arp.Dial(link)
			nettest.Must(t, err)
			defer client.Close()
			everyone := net.HardwareAddr{255, 255, 255, 255, 255, 255}
			packet, err := arp.NewPacket(arp.OperationRequest, link.HardwareAddr, floating, everyone, floating)
			nettest.Must(t, err)
			return client.WriteTo(packet, everyone)
		}))
	}
	heir := l.listen(1, floating)
	announce(0)
	time.Sleep(200 * time.Millisecond)
	start := time.Now()
	announce(1)
	for came := 0; came == 0 && time.Since(start) < 10*time.Second; {
		came = l.arrive(l.endpoint, heir, 1)
	}
	if took := time.Since(start); took < move || took >= 10*time.Second {
		t.Errorf("the address moved after %v", took)
	}
}

func TestCaptureSeesWhatACutDrops(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	l := newLAN(t, network.Config{})
	nettest.Must(t, l.DropOutOfWindow())
	var seen atomic.Int32
	stop, err := l.Capture(0, func(frame network.Frame) {
		if frame.Protocol == "udp" && frame.From == netip.AddrPortFrom(network.Host(0).IP(), 5060) && time.Since(frame.At).Abs() < time.Minute {
			seen.Add(1)
		}
	})
	nettest.Must(t, err)
	_, err = l.Cut(network.Cut{Hosts: []network.Host{0}, Endpoints: true, Outgoing: true, Loss: 1})
	nettest.Must(t, err)
	came := l.arrive(l.hosts[0], l.endpoint, 5)
	answered := l.arrive(l.endpoint, l.hosts[0], 3)
	stop()
	if came != 0 || answered != 3 || seen.Load() != 5 {
		t.Errorf("%d of 5 came and %d were seen; %d of 3 came back", came, seen.Load(), answered)
	}
}

func TestFirewallLetsOnlyAnswersReachAnEphemeralPort(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	l := newLAN(t, network.Config{Firewall: true})
	var asker *net.UDPConn
	nettest.Must(t, l.Within(0, func() (err error) {
		asker, err = net.ListenUDP("udp4", &net.UDPAddr{IP: network.Host(0).IP().AsSlice()})
		return err
	}))
	if unasked, asked, answered := l.arrive(l.endpoint, asker, 1), l.arrive(asker, l.endpoint, 1), l.arrive(l.endpoint, asker, 1); unasked != 0 || asked+answered != 2 {
		t.Errorf("%d came unasked, %d question left and %d answer came", unasked, asked, answered)
	}
}
