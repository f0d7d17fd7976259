package gate

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

// generation counts the transactions of nftables in this namespace.
func generation(t *testing.T) uint32 {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	nettest.Must(t, err)
	defer conn.Close()
	answers, err := conn.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETGEN, Flags: netlink.Request}, Data: make([]byte, 4),
	})
	nettest.Must(t, err)
	attributes, err := netlink.UnmarshalAttributes(answers[0].Data[4:])
	nettest.Must(t, err)
	return binary.BigEndian.Uint32(attributes[0].Data)
}

func TestRenewalsLoansAndInspectionsCommitNothing(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	e, before := NewExtender(k.Key(), "", new(atomic.Int64)), generation(t)
	for span := time.Millisecond; span <= long; span += time.Millisecond {
		_, err := e.Extend(clock.BootNow().Add(span))
		nettest.Must(t, err)
		for _, ip := range []string{"192.0.2.9", "2001:db8::9"} {
			_, err = k.Borrow(netip.MustParseAddr(ip), clock.BootNow().Add(span))
			nettest.Must(t, err)
		}
	}
	time.Sleep(inspectEvery + quietFor)
	if commits := generation(t) - before; commits != 0 {
		t.Errorf("%d transactions", commits)
	}
	nettest.NFT(t, "list ruleset")
	openFor(k, long)
	marked(t, k).expect(true, "after the renewals")
}

func TestTheGateOpensBehindAFirewallThatDropsEverythingElse(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	nettest.NFT(t, "table inet host { chain out { type filter hook output priority -400; policy drop; meta mark != 0 accept; }; }",
		"table netdev host { chain out { type filter hook egress device lo priority -400; policy drop; meta protocol ip accept; }; }")
	k := newKeeper(t)
	openFor(k, long)
	marked(t, k).expect(true, "under the lease")
}

func TestTheGateNeedsNoRawSockets(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	s, e := marked(t, k), NewExtender(k.Key(), "", new(atomic.Int64))
	runtime.LockOSThread()
	onlyAdmin := [2]unix.CapUserData{{Effective: 1 << unix.CAP_NET_ADMIN, Permitted: 1 << unix.CAP_NET_ADMIN}}
	nettest.Must(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &onlyAdmin[0]))
	for _, flushed := range []bool{false, true, false} {
		if flushed {
			flushFirewall(t)
		}
		until := clock.BootNow().Add(time.Second)
		if done, err := e.Extend(until); err != nil || done.Remade != flushed {
			t.Fatalf("%+v, %v; flushed: %v", done, err, flushed)
		}
		s.expect(true, "under the lease")
		sleepUntil(until)
		s.expect(false, "at the deadline")
	}
}

func TestAnOrdinaryProgramCannotRenew(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	ours, other := marked(t, k), newSender(t, net.Dialer{})
	now := time.Duration(time.Now().UnixNano()) &^ (slot - 1)
	for start := now; start < now+time.Second; start += slot {
		_, err := other.from.Write(renewal(markBytes(k.mark), start, timeoutWithin(long))[kindAt:])
		nettest.Must(t, err)
	}
	ours.expect(false, "after notices without their priority")
}

func TestAGateThatCannotBeRenewedIsUnavailable(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	setLoopbackDown(t)
	if k := New(Config{}); k.Unavailable() == nil {
		t.Error("available without the loopback interface")
	}
}

func TestTimeoutsFallShortByNoMoreThanIsAllowedFor(t *testing.T) {
	for span := tick; span <= furthest+tick; span += 100 * time.Microsecond {
		if given := timeoutWithin(span).Truncate(tick); given > span || span-given >= coarseness(span) {
			t.Fatalf("a timeout of %v for %v", given, span)
		}
	}
}

func TestANetlinkErrorIsNoFlush(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKernel(newMark(), "")
	nettest.Must(t, k.reinstall())
	nettest.Must(t, k.socket.Close())
	if mended, err := k.cover(k.links); mended || err == nil {
		t.Errorf("with a broken socket: mended %v, error %v", mended, err)
	}
	flushFirewall(t)
	if mended, err := k.cover(k.links); !mended || err != nil {
		t.Errorf("after a flush: mended %v, error %v", mended, err)
	}
}

func TestARenewalReopensAGateWhoseTableAnotherProcessHasMended(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKeeper(t)
	s, e := marked(t, k), NewExtender(k.Key(), "", new(atomic.Int64))
	for range 2 {
		_, err := e.Extend(clock.BootNow().Add(furthest))
		nettest.Must(t, err)
		s.expect(true, "after a renewal")
		flushFirewall(t)
		nettest.Must(t, newKernel(newMark(), "").reinstall())
	}
}

func TestASingleRuleThatIsRemovedOrAddedIsMended(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	k := newKernel(newMark(), "")
	nettest.Must(t, k.reinstall())
	rules, err := k.conn.GetRules(k.table, &nftables.Chain{Name: gateChain})
	nettest.Must(t, err)
	for _, change := range []string{
		fmt.Sprint("delete rule netdev stayline gate handle ", rules[len(rules)-1].Handle), "insert rule netdev stayline gate accept",
	} {
		nettest.NFT(t, change)
		for _, want := range []bool{true, false} {
			if mended, err := k.cover(k.links); mended != want || err != nil {
				t.Errorf("after %q: mended %v, want %v; error %v", change, mended, want, err)
			}
		}
	}
}
