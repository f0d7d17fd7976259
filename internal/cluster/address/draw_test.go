package address

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mdlayher/packet"
	"golang.org/x/sys/unix"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
)

// cloud is a hook that accepts each request at once, and a router that delivers packets when the test says.
type cloud struct {
	lan
	*floating
	requests string
	router   *packet.Conn
}

func newCloud(t *testing.T, moveTime time.Duration) cloud {
	c := cloud{lan: newLAN(t), requests: filepath.Join(t.TempDir(), "requests")}
	mover, err := New(Config{
		Addresses: config.Addresses{Mode: config.ModeHook, Interface: "near", MoveTime: moveTime, Hook: []string{"sh", "-c", `echo "$1" >>"$0"; test ! -e "$0.denied"`, c.requests}},
		Link:      c.link, Gate: openGate(), Log: slog.Default(),
	})
	nettest.Must(t, err)
	t.Cleanup(mover.Close)
	far, err := net.InterfaceByName("far")
	nettest.Must(t, err)
	c.floating = mover.(*floating)
	c.router, err = packet.Listen(far, packet.Datagram, unix.ETH_P_IP, nil)
	nettest.Must(t, err)
	return c
}

func (c cloud) holds() int {
	text, _ := os.ReadFile(c.requests)
	return strings.Count(string(text), "hold")
}

func (c cloud) deliver(to netip.Addr) {
	_, err := c.router.WriteTo(append(make([]byte, 16), to.AsSlice()...), &packet.Addr{HardwareAddr: c.near.Attrs().HardwareAddr})
	nettest.Must(c, err)
}

func TestOnlyAPacketShowsThatAHookHasMovedAnAddress(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := newCloud(t, time.Minute)
	nettest.Must(t, c.Hold(service, 2))
	eventually(t, "request", func() bool { return c.holds() == 1 })
	for range 20 {
		c.deliver(neighbour)
		if time.Sleep(10 * time.Millisecond); c.Drawn(service) || c.Yield(service) {
			t.Fatal("the address counts as drawn, or may be passed on, before it has come")
		}
	}
	eventually(t, "drawn", func() bool { c.deliver(service); return c.Drawn(service) })
}

func TestAnAddressThatWasDrawnAheadIsNotAskedForAgain(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := newCloud(t, time.Minute)
	eventually(t, "request", func() bool { return c.Draw(service, 2) == cluster.Travelling && c.holds() == 1 })
	if eventually(t, "arrival", func() bool { c.deliver(service); return c.Draw(service, 2) == cluster.Arrived }); c.has(service.String()) {
		t.Error("the machine has an address that it does not hold")
	}
	nettest.Must(t, c.Hold(service, 2))
	c.Abandon(service)
	if eventually(t, "address added", func() bool { return c.has(service.String()) }); !c.Drawn(service) || c.holds() != 1 {
		t.Errorf("drawn: %t, after %d requests", c.Drawn(service), c.holds())
	}
}

func TestAYieldedAddressIsAskedForAgainWhenItIsReclaimed(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := newCloud(t, 200*time.Millisecond)
	nettest.Must(t, c.Hold(service, 1))
	eventually(t, "yield", func() bool { return c.Yield(service) })
	eventually(t, "idleness", func() bool { return c.Idle(service) })
	eventually(t, "a packet noticed", func() bool { c.deliver(service); return !c.Idle(service) })
	before := c.holds()
	c.Reclaim(service, false)
	eventually(t, "another request", func() bool { return c.holds() > before && c.has(service.String()) })
}

// reclaimInOutage returns a cloud that has begun to refuse every request while the address was yielded.
func reclaimInOutage(t *testing.T, refused bool) cloud {
	c := newCloud(t, 200*time.Millisecond)
	nettest.Must(t, c.Hold(service, 1))
	eventually(t, "yield", func() bool { return c.Yield(service) })
	nettest.Must(t, os.WriteFile(c.requests+".denied", nil, 0o600))
	c.Reclaim(service, refused)
	eventually(t, "a failed request", func() bool { return c.Unfit() != nil })
	return c
}

func (c cloud) fallIdle() { c.tenures[service].heardAt.Store(new(time.Now().Add(-idleAfter))) }

func TestAnAddressThatItsHeirCouldNotDrawStaysInServiceWithoutTheHook(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := reclaimInOutage(t, true)
	c.fallIdle()
	if err := c.Fault(service); err != nil || !c.Drawn(service) || !c.Yield(service) {
		t.Errorf("the address is not drawn, or cannot be offered to the next heir; its fault: %v", err)
	}
}

func TestAnAddressWhoseHeirWasLostNeedsTheHookOnlyIfNothingArrives(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := reclaimInOutage(t, false)
	if c.fallIdle(); c.Fault(service) == nil {
		t.Error("an address that may be with a lost server has no fault")
	}
	eventually(t, "service", func() bool { c.deliver(service); return c.Fault(service) == nil })
}

func TestAHookMayRunForLongerThanAMoveTakes(t *testing.T) {
	for setting, move := range map[time.Duration]time.Duration{0: 20 * time.Second, time.Minute: time.Minute} {
		if timeout := hookTimeout(config.Addresses{Mode: config.ModeHook, MoveTime: setting}.Move()); timeout < 2*move {
			t.Errorf("with a move_time of %v, the hook is killed after %v", setting, timeout)
		}
	}
}

func TestAnAddressThatAFailedRequestHasBroughtIsServedWithoutTheHook(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	c := newCloud(t, time.Minute)
	var seen atomic.Bool
	c.onArrived = func(netip.Addr) { seen.Store(true) }
	nettest.Must(t, os.WriteFile(c.requests+".denied", nil, 0o600))
	c.Watch(service) // Close ends it.
	eventually(t, "arrival", func() bool { c.deliver(service); return seen.Load() })
	nettest.Must(t, c.Hold(service, 2))
	eventually(t, "a failed request", func() bool { return c.Unclaimed(service) })
	if err := c.Fault(service); err != nil || !c.Drawn(service) {
		t.Errorf("the address is not drawn; its fault: %v", err)
	}
}
