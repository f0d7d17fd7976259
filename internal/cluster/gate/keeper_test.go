package gate

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/packet"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

const (
	long  = 3 * time.Second
	short = 300 * time.Millisecond
	// quietFor is how long a test waits for a packet that must not come.
	quietFor = 100 * time.Millisecond
)

func newKeeper(t *testing.T) *Keeper {
	k := New(Config{Log: slog.Default()})
	t.Cleanup(func() { _ = k.Close() })
	nettest.Must(t, k.Unavailable())
	return k
}

func openFor(k *Keeper, d time.Duration) clock.Boot {
	until := clock.BootNow().Add(d)
	k.Extend(until)
	return until
}

func sleepUntil(t clock.Boot) { time.Sleep(t.Sub(clock.BootNow())) }

func control(k *Keeper) func(string, string, syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		var err error
		return errors.Join(raw.Control(func(fd uintptr) { err = k.Mark(fd) }), err)
	}
}

// sender stands for a process that froze after it saw the gate open: it never asks.
type sender struct {
	t        *testing.T
	from, to net.Conn
}

func newSender(t *testing.T, dialer net.Dialer) sender {
	to, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	nettest.Must(t, err)
	from, err := dialer.Dial("udp4", to.LocalAddr().String())
	nettest.Must(t, err)
	return sender{t, from, to}
}

func marked(t *testing.T, k *Keeper) sender { return newSender(t, net.Dialer{Control: control(k)}) }

func (s sender) expect(passes bool, when string) {
	s.t.Helper()
	_, _ = s.from.Write([]byte("x"))
	if got := arrives(s.t, s.to); got != passes {
		s.t.Fatalf("%s: packet passed = %v, want %v", when, got, passes)
	}
}

func arrives(t *testing.T, conn net.Conn) bool {
	nettest.Must(t, conn.SetReadDeadline(time.Now().Add(quietFor)))
	_, err := conn.Read(make([]byte, 64))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestKernelStopsASenderThatDoesNotAsk(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	ours, other := marked(t, k), newSender(t, net.Dialer{})
	ours.expect(false, "before the first lease")
	until := openFor(k, time.Second)
	ours.expect(true, "under the lease")
	sleepUntil(until)
	if k.Open() {
		t.Fatal("open at the deadline")
	}
	ours.expect(false, "at the deadline")
	other.expect(true, "the machine's other traffic")
	openFor(k, long)
	ours.expect(true, "resumed")
	nettest.Must(t, k.Close())
	ours.expect(false, "closed")
	openFor(k, long)
	ours.expect(false, "extended after Close")

	next := newKeeper(t)
	openFor(next, long)
	marked(t, next).expect(true, "the next incarnation")
	ours.expect(false, "the old incarnation beside the next")
}

func TestBarOutweighsTheOwnersExtensions(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k, other := newKeeper(t), newKeeper(t)
	nettest.Must(t, NewExtender(k.Key(), "", new(atomic.Int64)).Bar())
	openFor(k, long)
	openFor(other, long)
	marked(t, k).expect(false, "barred")
	marked(t, other).expect(true, "another incarnation")
}

func TestRefreshesLoseNoPacket(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	s := marked(t, k)
	for range 300 {
		openFor(k, long)
		for range 50 {
			s.expect(true, "while the deadline moves")
		}
	}
}

func TestEachConditionHoldsAlone(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	allow := func(k *Keeper, step, late, span time.Duration) {
		nettest.Must(t, k.withKernel(func() error {
			return k.kernel.commit(func() error {
				wall, now := time.Duration(time.Now().UnixNano()), clock.BootNow()
				time.Sleep(late)
				return k.kernel.allow(&k.kernel.deadline, wall+step, now, span)
			})
		}))
	}
	frozen := newKeeper(t)
	allow(frozen, 0, time.Second, time.Second)
	marked(t, frozen).expect(false, "frozen just before setting the timeout")

	// Slots for a later time are what the kernel has after its clock is set back.
	setBack := newKeeper(t)
	allow(setBack, short, 0, long)
	allow(setBack, 0, 0, short)
	time.Sleep(short + 50*time.Millisecond)
	marked(t, setBack).expect(false, "wall clock set back")

	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		stepped := newKeeper(t)
		allow(stepped, step, 0, long)
		openFor(stepped, long)
		marked(t, stepped).expect(true, "first renewal after a clock step")
	}
}

func TestTCPSendsNothingAfterTheDeadline(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	nettest.Must(t, err)
	openFor(k, long)
	from, err := (&net.Dialer{Control: control(k)}).Dial("tcp4", listener.Addr().String())
	nettest.Must(t, err)
	to, err := listener.Accept()
	nettest.Must(t, err)
	s := sender{t, from, to}
	s.expect(true, "under the lease")
	nettest.Must(t, k.Close())
	s.expect(false, "closed")
	nettest.Must(t, from.Close())
	time.Sleep(time.Second)
	if arrives(t, to) {
		t.Fatal("the orphaned socket's retransmission passed")
	}
}

func TestPacketSocketsAndLaterInterfacesAreCovered(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const experimental = 0x88b5
	k := newKeeper(t)
	near, _ := nettest.Wire(t, "near", "far")
	nettest.Must(t, netlink.AddrAdd(near, &netlink.Addr{IPNet: netlink.NewIPNet(net.IPv4(192, 0, 2, 1))}))
	for covered := false; !covered; time.Sleep(quietFor) {
		_ = k.withKernel(func() error { covered = len(k.kernel.links) == 2; return nil })
	}
	open := func(name string) *packet.Conn {
		link, err := net.InterfaceByName(name)
		nettest.Must(t, err)
		conn, err := packet.Listen(link, packet.Datagram, experimental, nil)
		nettest.Must(t, err)
		return conn
	}
	from, to := open("near"), open("far")
	raw, err := from.SyscallConn()
	nettest.Must(t, err)
	nettest.Must(t, control(k)("", "", raw))
	passes := func(bypass int) bool {
		nettest.Must(t, raw.Control(func(fd uintptr) {
			nettest.Must(t, unix.SetsockoptInt(int(fd), unix.SOL_PACKET, unix.PACKET_QDISC_BYPASS, bypass))
		}))
		_, _ = from.WriteTo(make([]byte, 64), &packet.Addr{HardwareAddr: net.HardwareAddr{255, 255, 255, 255, 255, 255}})
		nettest.Must(t, to.SetReadDeadline(time.Now().Add(quietFor)))
		_, _, err := to.ReadFrom(make([]byte, 64))
		return err == nil
	}
	if passes(0) || passes(1) {
		t.Fatal("a frame passed the shut gate")
	}
	openFor(k, long)
	if !passes(0) || !passes(1) {
		t.Fatal("the open gate stopped a frame")
	}
}

func TestGuardedAddressFollowsItsIncarnation(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	ip := netip.MustParseAddr("127.0.0.9")
	unmarked := newSender(t, net.Dialer{LocalAddr: &net.UDPAddr{IP: ip.AsSlice()}})
	k := newKeeper(t)
	nettest.Must(t, k.Guard(ip))
	unmarked.expect(false, "before the lease")
	openFor(k, long)
	unmarked.expect(true, "under the lease")
	nettest.Must(t, k.Close())
	unmarked.expect(false, "closed")

	next := newKeeper(t)
	nettest.Must(t, next.Guard(ip))
	openFor(next, long)
	unmarked.expect(true, "guarded by the next incarnation")
	nettest.Must(t, next.Close())
	nettest.Must(t, next.Unguard(ip))
	nettest.Must(t, next.Unguard(ip))
	unmarked.expect(true, "unguarded")
}

func TestGateSurvivesAFirewallReload(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	nettest.Must(t, k.Guard(netip.MustParseAddr("127.0.0.9")))
	firewall := &nftables.Conn{}
	firewall.FlushRuleset()
	firewall.AddTable(&nftables.Table{Name: "theirs", Family: nftables.TableFamilyNetdev})
	nettest.Must(t, firewall.Flush())
	s, until := marked(t, k), openFor(k, time.Second)
	s.expect(true, "after the reload")
	if nft, err := exec.LookPath("nft"); err != nil {
		nettest.Lacks(t, "nft is not installed")
	} else {
		listing, err := exec.Command(nft, "list", "ruleset").CombinedOutput()
		if text := string(listing); err != nil || !strings.Contains(text, "theirs") || !strings.Contains(text, "127.0.0.9") {
			t.Errorf("nft list ruleset: %v\n%s", err, listing)
		}
	}
	sleepUntil(until)
	s.expect(false, "at the deadline")
}

func TestWithoutPrivilegeTheGateSaysWhyAndStillShuts(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.DropCapabilities(t)
	k := New(Config{Log: slog.Default()})
	if err := k.Unavailable(); err == nil || !strings.Contains(err.Error(), "CAP_NET_ADMIN") {
		t.Fatalf("Unavailable() = %v", err)
	}
	nettest.Must(t, k.Mark(0))
	before := k.Open()
	openFor(k, long)
	during := k.Open()
	if err := k.Close(); err == nil || before || !during || k.Open() {
		t.Fatalf("open before, during and after = %v, %v, %v; Close() = %v", before, during, k.Open(), err)
	}
}

func TestAnExtenderTellsOfAGateThatWasShutOrGone(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	until := new(atomic.Int64)
	k := New(Config{Until: until, Log: slog.Default()})
	defer k.Close()
	s, e := marked(t, k), NewExtender(k.Key(), "", until)
	extend := func(d time.Duration) Extension {
		done, err := e.Extend(clock.BootNow().Add(d))
		nettest.Must(t, err)
		return done
	}
	for !k.Open() {
		extend(short)
	}
	deadline := clock.Boot(until.Load())
	sleepUntil(deadline.Add(short))
	s.expect(false, "after the deadline")
	if done := extend(long); done != (Extension{ShutAt: deadline}) || !k.Open() {
		t.Errorf("%+v, want the gate shut at %v; open: %v", done, deadline, k.Open())
	}
	s.expect(true, "after the extension")
}

func TestRulesThatAreTakenAwayComeBack(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	mended := make(chan struct{}, 16)
	k := New(Config{OnMended: func() { mended <- struct{}{} }, Log: slog.Default()})
	defer k.Close()
	ip, table := netip.MustParseAddr("127.0.0.9"), newRuleset().table
	nettest.Must(t, k.Guard(ip))
	unmarked := newSender(t, net.Dialer{LocalAddr: &net.UDPAddr{IP: ip.AsSlice()}})
	for name, flush := range map[string]func(*nftables.Conn){
		"every table": (*nftables.Conn).FlushRuleset,
		"the rules":   func(c *nftables.Conn) { c.FlushTable(table) },
		"a hook":      func(c *nftables.Conn) { c.FlushChain(&nftables.Chain{Table: table, Name: link{name: "lo"}.chain()}) },
		"the guards":  func(c *nftables.Conn) { c.FlushSet(newRuleset().v4.addresses) },
	} {
		firewall := &nftables.Conn{}
		flush(firewall)
		nettest.Must(t, firewall.Flush())
		<-mended
		unmarked.expect(false, "without a lease, after a flush of "+name)
	}
	if time.Sleep(2 * inspectEvery); len(mended) > 0 {
		t.Error("a table that was whole was mended")
	}
}

func flushFirewall(t *testing.T) {
	firewall := &nftables.Conn{}
	firewall.FlushRuleset()
	nettest.Must(t, firewall.Flush())
}

func setLoopbackDown(t *testing.T) {
	nettest.Must(t, netlink.LinkSetDown(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: loopback}}))
}
