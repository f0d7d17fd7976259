package address

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/arp"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster/bgp"
	"stayline/internal/cluster/gate"
)

var (
	service   = netip.MustParseAddr("192.0.2.10")
	neighbour = netip.MustParseAddr("192.0.2.99")
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for limit := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("never happened: " + what)
		}
	}
}

// lan is an interface with the machine's own address, and a neighbour at the far end of its wire.
type lan struct {
	*testing.T
	near   netlink.Link
	link   *Link
	client *arp.Client
}

func newLAN(t *testing.T) lan {
	near, far := nettest.Wire(t, "near", "far")
	own, err := netlink.ParseAddr("192.0.2.1/24")
	nettest.Must(t, err)
	nettest.Must(t, netlink.AddrAdd(near, own))
	// The neighbour's address is on another network, and its kernel stays out of the exchange.
	nettest.Must(t, netlink.AddrAdd(far, &netlink.Addr{IPNet: netlink.NewIPNet(net.IPv4(198, 51, 100, 1))}))
	nettest.Must(t, netlink.LinkSetARPOff(far))
	link, err := net.InterfaceByName("far")
	nettest.Must(t, err)
	client, err := arp.Dial(link)
	nettest.Must(t, err)
	watched, err := WatchLink(t.Context(), "near", func() {})
	nettest.Must(t, err)
	return lan{t, near, watched, client}
}

func (l lan) incarnation() (*gate.Keeper, Mover) {
	keeper := gate.New(gate.Config{Interface: "near", Log: slog.Default()})
	nettest.Must(l, keeper.Unavailable())
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeARP, Interface: "near"}, Link: l.link, Gate: keeper, Log: slog.Default()})
	nettest.Must(l, err)
	return keeper, mover
}

func (l lan) has(ip string) bool {
	addresses, err := netlink.AddrList(l.near, netlink.FAMILY_ALL)
	nettest.Must(l, err)
	return slices.ContainsFunc(addresses, func(a netlink.Addr) bool { return a.IP.String() == ip })
}

// ask asks who has ip, and counts the answers and announcements heard in the next half second.
func (l lan) ask(ip netip.Addr) (answers, announcements int) {
	request, err := arp.NewPacket(arp.OperationRequest, l.client.HardwareAddr(), neighbour, broadcast, ip)
	nettest.Must(l, err)
	nettest.Must(l, l.client.SetDeadline(time.Now().Add(500*time.Millisecond)))
	nettest.Must(l, l.client.WriteTo(request, broadcast))
	for {
		heard, _, err := l.client.Read()
		switch {
		case err != nil:
			return answers, announcements
		case heard.SenderIP == ip && heard.Operation == arp.OperationReply:
			answers++
		case heard.SenderIP == ip && heard.TargetIP == ip:
			announcements++
		}
	}
}

func TestARPSpeaksOnlyUnderTheLease(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	keeper, mover := l.incarnation()
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "address added", func() bool { return l.has(service.String()) })
	for range 2 { // The second round is a resumption.
		if answers, announcements := l.ask(service); answers+announcements != 0 {
			t.Fatalf("without a lease: %d answers, %d announcements", answers, announcements)
		}
		if answers, _ := l.ask(netip.MustParseAddr("192.0.2.1")); answers != 1 {
			t.Fatalf("%d answers for the machine's own address", answers)
		}
		until := clock.BootNow().Add(2 * time.Second)
		keeper.Extend(until)
		eventually(t, "gate open", keeper.Open)
		if answers, announcements := l.ask(service); answers != 1 || announcements < 2 {
			t.Fatalf("under the lease: %d answers, %d announcements", answers, announcements)
		}
		time.Sleep(until.Sub(clock.BootNow()))
		l.ask(neighbour) // Reads what was sent in time.
	}
	mover.Release(service)
	nettest.Must(t, mover.Hold(service, 1))
	nettest.Must(t, keeper.Close())
	mover.Close()
	if l.has(service.String()) || mover.Hold(service, 1) == nil {
		t.Fatal("the address outlived Close")
	}
}

// carelessGate is a process that froze just after it saw the gate open.
type carelessGate struct{ *gate.Keeper }

func (carelessGate) Open() bool { return true }

func TestAnExpectedAddressIsAnnouncedOnceUnderTheLeaseAndNotServed(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	keeper := gate.New(gate.Config{Interface: "near", Log: slog.Default()})
	nettest.Must(t, keeper.Unavailable())
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeARP, Interface: "near"}, Link: l.link, Gate: carelessGate{keeper}, Log: slog.Default()})
	nettest.Must(t, err)
	for want := range 2 {
		mover.Expect(service, 1)
		if answers, announcements := l.ask(service); answers != 0 || announcements != want || l.has(service.String()) {
			t.Fatalf("%d answers and %d announcements, want none and %d", answers, announcements, want)
		}
		keeper.Extend(clock.BootNow().Add(3 * time.Second))
	}
}

func TestReleasedAddressLingersInSilence(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	keeper, mover := l.incarnation()
	keeper.Extend(clock.BootNow().Add(3 * time.Second))
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "address added", func() bool { return l.has(service.String()) })
	l.ask(neighbour)
	released := time.Now()
	mover.Release(service)
	time.Sleep(linger / 2)
	if !l.has(service.String()) && time.Since(released) < linger {
		t.Fatal("removed at once")
	}
	if answers, _ := l.ask(service); answers != 0 {
		t.Fatal("answered after Release")
	}
	eventually(t, "address removed", func() bool { return !l.has(service.String()) })
}

func TestAnAddressThatSomethingRemovesComesBack(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	var restored atomic.Int32
	mover, err := New(Config{
		Addresses: config.Addresses{Mode: config.ModeARP, Interface: "near"}, Gate: carelessGate{gate.New(gate.Config{Interface: "near", Log: slog.Default()})},
		Link: l.link, OnRestored: func(netip.Addr) { restored.Add(1) }, Log: slog.Default(),
	})
	nettest.Must(t, err)
	nettest.Must(t, mover.Hold(service, 1))
	for round := range int32(2) {
		eventually(t, "address removed", func() bool { return netlink.AddrDel(l.near, hostAddress(service)) == nil })
		eventually(t, "address put back and told of", func() bool { return l.has(service.String()) && restored.Load() > round })
		eventually(t, "a time in which it was missing", func() bool { from, to := mover.Missing(service); return !from.IsZero() && to.After(from) })
	}
}

func TestAFixedAddressIsKnownToBeMissingUntilTheOperatorPutsItBack(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l, own := newLAN(t), &netlink.Addr{IPNet: netlink.NewIPNet(service.AsSlice())}
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeFixed}})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "an absence that lasts", func() bool {
		nettest.Must(t, netlink.AddrAdd(l.near, own))
		time.Sleep(2 * watchEvery)
		nettest.Must(t, netlink.AddrDel(l.near, own))
		time.Sleep(2 * watchEvery)
		from, to := mover.Missing(service)
		return !from.IsZero() && to.IsZero()
	})
	nettest.Must(t, netlink.AddrAdd(l.near, own))
	eventually(t, "its end", func() bool { from, to := mover.Missing(service); return to.After(from) })
}

// Nothing of a server is left to remove its addresses when its warden is killed with it.
func TestAnAddressThatNobodyRenewsGoesEvenWithoutTheGate(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	d, err := openDevice("near", gate.New(gate.Config{Interface: "near", Log: slog.Default()}))
	nettest.Must(t, err)
	_, err = d.add(service)
	nettest.Must(t, err)
	firewall := &nftables.Conn{}
	firewall.FlushRuleset()
	nettest.Must(t, firewall.Flush())
	eventually(t, "address expired", func() bool { return !l.has(service.String()) })
	if answers, _ := l.ask(service); answers != 0 || !l.has("192.0.2.1") {
		t.Fatalf("%d answers; the machine has its own address: %v", answers, l.has("192.0.2.1"))
	}
}

func TestStaleAddressesAreRemovedAtStart(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	stale := hostAddress(service)
	stale.ValidLft, stale.PreferedLft = 0, 0 // It must not go by itself.
	nettest.Must(t, netlink.AddrAdd(l.near, stale))
	l.incarnation()
	if l.has(service.String()) || !l.has("192.0.2.1") {
		t.Fatalf("stale address kept: %v; own address kept: %v", l.has(service.String()), l.has("192.0.2.1"))
	}
}

func TestANodeWithoutPrivilegesServesOnlyAnAddressThatIsLocalAlready(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	newLAN(t)
	runtime.LockOSThread() // The thread ends with the test.
	nettest.Must(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	d := device{name: "near"}
	if added, err := d.restore(netip.MustParseAddr("192.0.2.1")); added || err != nil {
		t.Errorf("the operator's own address: added %t, %v", added, err)
	}
	if _, err := d.restore(service); err == nil {
		t.Error("an address that is not there passed")
	}
}

type switchGate struct{ open atomic.Bool }

func (g *switchGate) Open() bool             { return g.open.Load() }
func (*switchGate) Mark(uintptr) error       { return nil }
func (*switchGate) Guard(netip.Addr) error   { return nil }
func (*switchGate) Mute(netip.Addr) error    { return nil }
func (*switchGate) Unguard(netip.Addr) error { return nil }

// startHook runs script after it has logged its arguments; $n is the number of that line.
func startHook(t *testing.T, gate Gate, timeout time.Duration, script string) (Mover, func() []string) {
	log := filepath.Join(t.TempDir(), "log")
	mover, err := New(Config{
		Addresses: config.Addresses{Mode: config.ModeHook, MoveTime: time.Millisecond, Hook: []string{"sh", "-c", `echo "$1=$2" >>"$0"; n=$(wc -l <"$0"); ` + script, log}},
		Gate:      gate, HookTimeout: timeout, Log: slog.New(slog.DiscardHandler),
	})
	nettest.Must(t, err)
	t.Cleanup(mover.Close)
	return mover, func() []string {
		text, _ := os.ReadFile(log)
		return strings.Fields(string(text))
	}
}

func TestHookIsRetriedAfterFailureAndTimeout(t *testing.T) {
	gate := &switchGate{}
	gate.open.Store(true)
	mover, calls := startHook(t, gate, time.Second, `[ $n = 1 ] && exit 1; [ $n = 2 ] && sleep 100; exit 0`)
	nettest.Must(t, mover.Hold(service, 1))
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "third attempt", func() bool { return len(calls()) == 3 })
	mover.Close()
	const hold = "hold=192.0.2.10"
	if want := []string{hold, hold, hold, "release=192.0.2.10"}; !slices.Equal(calls(), want) {
		t.Fatalf("calls = %v, want %v", calls(), want)
	}
}

func TestHookStartsOnlyUnderTheLeaseAndIsNotRestartedByALapse(t *testing.T) {
	gate := &switchGate{}
	mover, calls := startHook(t, gate, time.Minute, `sleep 1`)
	nettest.Must(t, mover.Hold(service, 1))
	if time.Sleep(time.Second); len(calls()) != 0 {
		t.Fatalf("calls with the gate shut = %v", calls())
	}
	gate.open.Store(true)
	eventually(t, "an attempt", func() bool { return len(calls()) == 1 })
	gate.open.Store(false)
	time.Sleep(10 * gatePoll)
	gate.open.Store(true)
	if eventually(t, "drawn", func() bool { return mover.Drawn(service) }); len(calls()) != 1 {
		t.Fatalf("calls = %v", calls())
	}
}

func TestRefusals(t *testing.T) {
	for _, addresses := range []config.Addresses{
		{Mode: "anycast"}, {Mode: config.ModeARP}, {Mode: config.ModeARP, Interface: "no-such-link"},
		{Mode: config.ModeHook}, {Mode: config.ModeHook, Hook: []string{"/no/such/program"}},
	} {
		if _, err := New(Config{Addresses: addresses}); err == nil {
			t.Errorf("accepted %+v", addresses)
		}
	}
	loopback, err := New(Config{Addresses: config.Addresses{Mode: config.ModeLoopback}})
	nettest.Must(t, err)
	nettest.Must(t, loopback.Hold(netip.MustParseAddr("127.1.2.3"), 1))
	if loopback.Hold(service, 1) == nil {
		t.Error("the loopback mode took another address")
	}
}

func TestAFailingHookIsAFaultUntilItSucceeds(t *testing.T) {
	mover, _ := startHook(t, openGate(), time.Minute, `[ $n -lt 5 ] && echo refused && exit 1; exit 0`)
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "fault", func() bool {
		return strings.Contains(fmt.Sprint(mover.Fault(service)), "refused") && mover.Unfit() != nil
	})
	eventually(t, "no fault", func() bool { return mover.Drawn(service) && mover.Fault(service) == nil && mover.Unfit() == nil })
}

func TestTheInterfaceIsFollowed(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	var gone atomic.Bool
	_, err := WatchLink(t.Context(), "near", func() { gone.Store(true) })
	nettest.Must(t, err)
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeARP, Interface: "near"}, Link: l.link, Gate: openGate(), Log: slog.Default()})
	nettest.Must(t, err)
	nettest.Must(t, mover.Hold(service, 1))
	served := func() bool { return mover.Drawn(service) && mover.Fault(service) == nil && mover.Unfit() == nil }
	eventually(t, "served", served)

	nettest.Must(t, netlink.LinkSetDown(l.near))
	eventually(t, "fault", func() bool { return mover.Fault(service) != nil && mover.Unfit() != nil })
	other := net.HardwareAddr{2, 0, 0, 0, 0, 7}
	nettest.Must(t, netlink.LinkSetHardwareAddr(l.near, other))
	nettest.Must(t, netlink.LinkSetUp(l.near))
	eventually(t, "served again", served)
	nettest.Must(t, l.client.SetDeadline(time.Now().Add(20*time.Second)))
	eventually(t, "the new hardware address announced", func() bool {
		heard, _, err := l.client.Read()
		return err == nil && heard.TargetIP == service && slices.Equal(heard.SenderHardwareAddr, other)
	})

	if gone.Load() {
		t.Fatal("it was taken for deleted")
	}
	nettest.Must(t, netlink.LinkDel(l.near))
	nettest.Wire(t, "near", "far")
	eventually(t, "deletion noticed", gone.Load)
}

func openGate() *switchGate {
	g := &switchGate{}
	g.open.Store(true)
	return g
}

// sessions are routers that take any route.
type sessions struct{ down atomic.Bool }

func (s *sessions) Up() bool                          { return !s.down.Load() }
func (s *sessions) Carry(ip netip.Addr) bool          { return s.Up() && ip.Is4() }
func (*sessions) Announce(netip.Addr, bgp.Rank) error { return nil }
func (*sessions) Withdraw(netip.Addr, bgp.Rank) error { return nil }

func TestAServerWithoutABGPSessionServesNoAddress(t *testing.T) {
	routers := &sessions{}
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeBGP}, Gate: openGate(), Routers: routers, Log: slog.Default()})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "drawn", func() bool { return mover.Drawn(service) })
	for _, down := range []bool{true, false} {
		if routers.down.Store(down); (mover.Fault(service) != nil) != down || (mover.Unfit() != nil) != down {
			t.Errorf("down: %t; fault: %v; unfit: %v", down, mover.Fault(service), mover.Unfit())
		}
	}
}

func TestAnAddressIsLetGoOnlyOnceItsHeirHasIt(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l, released := newLAN(t), filepath.Join(t.TempDir(), "release")
	var drawnAway atomic.Bool
	mover, err := New(Config{
		Addresses: config.Addresses{Mode: config.ModeHook, Interface: "near", MoveTime: time.Millisecond, Hook: []string{"sh", "-c", `touch "$0/$1"`, filepath.Dir(released)}},
		Link:      l.link, Gate: openGate(), Giving: func(netip.Addr) bool { return !drawnAway.Load() }, Log: slog.Default(),
	})
	nettest.Must(t, err)
	defer mover.Close()
	hookRan := func() bool { _, err := os.Stat(released); return err == nil }
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "drawn", func() bool { return mover.Drawn(service) })
	mover.Release(service)
	if time.Sleep((lifetime + 1) * time.Second); !l.has(service.String()) || hookRan() {
		t.Fatalf("on the interface: %t; release has run: %t", l.has(service.String()), hookRan())
	}
	drawnAway.Store(true)
	eventually(t, "let go", func() bool { return !l.has(service.String()) && hookRan() })
}

func TestAHookThatItsLeashEndsForALapseHasNotFailed(t *testing.T) {
	var runs atomic.Int32
	mover, err := New(Config{
		Addresses: config.Addresses{Mode: config.ModeHook, MoveTime: time.Millisecond, Hook: []string{"sh", "-c", "exit 0"}}, Gate: openGate(), Log: slog.New(slog.DiscardHandler),
		Leash: func(command *exec.Cmd) { runs.Add(1); command.Args[2] = fmt.Sprint("exit ", LeashLapsed) },
	})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 1))
	if eventually(t, "second run", func() bool { return runs.Load() > 1 }); mover.Fault(service) != nil || mover.Drawn(service) {
		t.Errorf("fault: %v; drawn: %t", mover.Fault(service), mover.Drawn(service))
	}
}
